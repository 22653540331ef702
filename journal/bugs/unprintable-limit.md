+++
status = "mended"
+++

# unprintable-limit: a VIP's limit could be too large for the configuration file

## How it showed
An independent test ran `ferry vip set --max-flows 18446744073709551615`. What `ferry config` then printed could not be set again.

## Cause
TOML's integers have a sign, and the limit has none.

## Fix
A change that sets a limit of over 2^63 - 1 is refused.

## Cost
None.

## Tests
- `a_limit_that_no_file_could_hold_is_refused` in `crates/wire/tests/config_change.rs`
