+++
status = "open"
severity = "medium"
breaks = ["B16", "N33", "N42"]
harm = "refusal"
summary = "Tenants' lookups at a DNS VIP are refused if another VIP shares its backend."
when = "Two DNS VIPs share a backend, and tenants make hundreds of lookups a second at them through the NAT. It takes no fault."
effect = "A growing share is refused as `backend_clash`: 15% after a minute at 400 a second."
remedy = "Give each VIP a backend address or port of its own."
+++
# Tenants' lookups at a DNS VIP are refused if another VIP shares its backend

Found by an independent test. It is new since 1f2b04bf, which passes the same case.

## How it showed

At 512 slots a tenant made 400 hairpinned lookups a second. In two runs 1,527 and 1,630 of 24,000 were refused. With a backend for each VIP the case passed.

## Cause

This is from a reading of the code. Since 14056f7a each lookup's client and backend are noted for two minutes, so many later lookups need another source port. `renumber` in `crates/flows/src/slot/backends.rs` gives a client from the pool only ports 1024 to 1535, about one for each slot.

## A fix to try

None has been tried. Give such clients more ports, for example by reserving free ones of the slot's own. The notes must stay, since they keep late answers from other tenants.

## Tests

`two_dns_vips_that_share_a_backend_take_every_hairpinned_lookup` in `crates/flows/tests/slot/queries.rs` is expected to fail.
