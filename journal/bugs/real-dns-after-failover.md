+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "After a failover, some real DNS and NTP is refused for as long as other UDP."
when = "An instance dies, and a tenant then sends a new DNS NOTIFY, UPDATE or CHAOS query, or symmetric NTP."
effect = "The dead instance's slots refuse them for `timeouts.udp`, where plain queries pass after `timeouts.dns_ntp`."
remedy = "Retry after `timeouts.udp`."
+++
# After a failover, some real DNS and NTP is refused for as long as other UDP

Found by an independent test. It is new since 1f2b04bf, which passes the same case.

## How it showed

15 s after a death, about half of 100 new messages of each kind were refused: DNS NOTIFY, UPDATE and CHAOS queries, and symmetric NTP. Plain queries passed, and without a death all did.

## Cause

This is from a reading of the code. `is_dns` and `Id::of` in `crates/flows/src/queries.rs` do not recognize these messages, so they get the quarantine of other UDP.

## A fix to try

None has been tried. Recognize those opcodes and classes, and NTP's symmetric modes, without taking other UDP at ports 53 and 123 for queries. The test covers only DNS.

## Tests

`a_successor_takes_notify_update_and_chaos_as_soon_as_plain_queries` in `crates/flows/tests/slot/queries.rs` is expected to fail.
