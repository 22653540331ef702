+++
status = "mended"
+++

# init-takes-cut-file: `ferry init` founds a tier from a file that is empty or cut short

## How it showed
In an independent test at 2c715550. `ferry config > live.toml` leaves an empty file once the log is lost. `ferry init` founded a tier from that, with the default pool and `slots`, which then refused the real file.

## Cause
Only `ferry config --set` checked that a file is whole.

## Fix
`ferry init` refuses a file that is blank, or that `ferry config` wrote and that lacks its last line. A script that gave it an empty file on purpose must name no file.

## Tests
- `no_tier_is_founded_from_a_file_that_is_empty_or_cut_short` in `crates/node/src/config_file.rs`
