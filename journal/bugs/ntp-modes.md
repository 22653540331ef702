+++
status = "mended"
+++
# NTP's interleaved answers were dropped at a VIP, and its peers lost their mappings

Found by an independent test of the fixes of [late-answer-failover](late-answer-failover.md) and [real-dns-after-failover](real-dns-after-failover.md), which caused them.

## How it showed

None of 20 interleaved answers passed at a VIP, if the client was a tenant or the backend was shared. And none of 20 passive peers' messages passed 16 s after an exchange, and every active peer then got another port.

## Cause

An interleaved answer repeats its query's receive timestamp, and only the transmit timestamp was an identifier. An active peer's message was taken for a query, so its flow ended 5 s after the answer.

## Fix

A query whose receive timestamp is not zero has both identifiers. Peers' messages are ordinary UDP again.

## Cost

Such a query takes two of a record's three places for identifiers. After a second one the flow passes any answer, and its port is not used again early.

## Tests

In `crates/flows/tests/slot/queries.rs`:

- `an_ntp_vip_passes_an_answer_that_repeats_either_timestamp_of_its_query`
- `an_association_of_ntp_peers_lasts_as_long_as_other_udp_and_is_not_remapped_by_a_failover`
