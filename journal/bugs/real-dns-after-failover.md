+++
status = "mended"
+++
# After a failover, some real DNS and NTP is refused for as long as other UDP

Found by an independent test. It is new since 1f2b04bf, which passes the same case.

## How it showed

15 s after a death, about half of 100 new messages of each kind were refused: DNS NOTIFY, UPDATE and CHAOS queries, and symmetric NTP. Plain queries passed, and without a death all did.

## Cause

`is_dns` and `Id::of` in `crates/flows/src/queries.rs` did not recognize these messages, so they got the quarantine of other UDP.

## Fix

DNS now includes the opcodes NOTIFY and UPDATE, every assigned class, an update's answer that is only a header, and a request for a cookie, which has no question.

Symmetric NTP is still refused for `timeouts.udp`, and rightly. To count it as queries [was tried](ntp-modes.md), and ended live associations. Since those last as long as other UDP, a successor that took them sooner would remap them.
NTP's control messages stay ordinary UDP: their header says too little to tell them from a tunnel's packets.

## Cost

These flows end `timeouts.dns_ntp` after their answers, as they did in 1f2b04bf. By arithmetic, random bytes pass for DNS 15 times as often as before, which is still under once in a billion packets.

## Tests

In `crates/flows/tests/slot/queries.rs`:

- `a_successor_takes_notify_update_and_chaos_as_soon_as_plain_queries`
- `so_it_does_the_other_exchanges_of_dns_and_they_end_as_soon`
