+++
status = "mended"
+++

# dns-timeout: `timeouts.dns_ntp` is silently capped by `timeouts.udp`

## How it showed
With `udp = "3s"` and `dns_ntp = "10s"`, none of 100 answers passed after 5 s, and nothing warned of it.

## Cause
The lesser of the two was used.

## Fix
Each is used as it is written.

## Cost
A tier whose `timeouts.udp` is under 5 s now keeps queries for 5 s, and its heirs refuse them for as long, unless `dns_ntp` is lowered too.

## Tests
`dns_has_its_own_timeout_though_that_is_longer_than_other_udps` in `crates/flows/tests/slot/timeouts.rs`.

On the shipped program all 100 answers now pass.

## Review
Only read.
