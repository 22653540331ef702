+++
status = "mended"
+++

# cut-config: a file that was cut short near its end was accepted

## How it showed
[The decision on safe configuration](../decisions/safe-configuration.md) admitted it. A cut within the last route's optional keys dropped its `mtu`, `gateway` or `health_check`, and the command exited with 0.

## Cause
A cut was noticed only by the harm of a lost route. What is left of a TOML file is often valid.

## Fix
`ferry config` writes a comment at each end. A file that has the first and lacks the last is refused without `--force`. An end marker alone had been rejected because TOML libraries drop comments, but they drop both. To print the last route's required keys last would have missed a cut that loses a whole route inside a wider one.

## Cost
An edit that deletes the last comment is refused, with the line to put back. A file that this `ferry config` did not write is guarded only by the check for harm.

## Tests
- `a_file_that_is_cut_within_its_last_routes_optional_keys_is_refused_and_one_that_is_added_to_is_not` in `crates/ferry/tests/commands/configuring.rs`
