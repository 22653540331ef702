+++
status = "mended"
+++
# Tenants' lookups at a DNS VIP are refused if another VIP shares its backend

Found by an independent test. It is new since 1f2b04bf, which passes the same case.

## How it showed

At 512 slots a tenant made 400 hairpinned lookups a second. In two runs 1,527 and 1,630 of 24,000 were refused. With a backend for each VIP the case passed.

## Cause

Since 14056f7a each lookup's client and backend are noted for two minutes, so many later lookups need another source port. `renumber` in `crates/flows/src/slot/backends.rs` gives a client from the pool only ports 1024 to 1535, about one for each slot.

## Fix

The note of a lookup now has its identifiers, and differs from that of a stream. A query from the pool that has a new identifier keeps its port. Its flow passes only answers to its own queries for as long as the notes last, as on a public port that is [used again early](../decisions/queries.md).
Once a pair of client and backend has served two VIPs, that holds for both.

## Cost

A query that repeats an identifier from the same public port within two minutes still needs one of the few other ports. The NAT [avoids that](late-answer-failover.md) until its own ports run short.

## Tests

In `crates/flows/tests/slot/queries.rs`:

- `two_dns_vips_that_share_a_backend_take_every_hairpinned_lookup`
- `a_public_port_that_asks_two_vips_in_turn_gets_nothing_of_the_other_ones`
