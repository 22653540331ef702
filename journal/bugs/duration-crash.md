+++
status = "mended"
+++

# duration-crash: a duration that overflowed crashed the coordinator

## How it showed
An independent test sent `PUT /v1/config` with the duration `"18446744073709551615s 1000ms"`. Each coordinator that got it aborted.

## Cause
`humantime` 2.4.0 panics when the terms add up to the largest number of seconds and exactly one second more.

## Fix
`ferry_wire::duration` gives the library one term at a time, refuses a sum that overflows, and cuts any other to 200 years at most. The configuration and every command's options use that. A limit of twelve digits was considered, but 584542046090 years and some seconds reach the same sum.

## Cost
None.

## Tests
- `a_duration_that_overflows_is_an_error` in `crates/wire/tests/config_change.rs`
