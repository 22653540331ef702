+++
status = "open"
severity = "low"
breaks = ["B16", "D49"]
harm = "refusal"
summary = "After a failover, one VIP's or tenant's flood can keep the others' new UDP flows refused for the whole quarantine."
when = "An instance has died within the last UDP timeout, and one VIP or tenant has a flood of new UDP flows."
effect = "Other clients in its slots are not admitted when they try again, until the quarantine ends."
remedy = "Limit the flood upstream."
mechanism = "Ports, lookups and their quarantine"
+++
# shared-refusal-notes: one flood can use up a successor's notes of whom it has refused

## How it showed
It was [known when early admission was designed](../decisions/refuse-once.md), for VIPs. An independent reading at 2c715550 found the same for tenants.
On real processes with eight slots, after 60,000 clients of one VIP had been refused, 0 of another VIP's 100 were admitted in three tries. After 600, all were. Tenants have not been tried.

## Cause
A successor admits a client that it has refused before, and keeps a note of each. All VIPs and tenants share a slot's notes, and no quota applies before them.

## A fix to try
Give each VIP and tenant its share of the notes.

## Tests
- Expected to fail: the case `refusals:beside-a-flood` in `tools/promises/cases/refusals.py`
