+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "A folded tenant's VIP refuses connections after a switch's death, and leaves some without a reset after an instance's."
when = "A folded tenant's VIP has thousands of connections, in a tier with many slots for each worker."
effect = "New connections are refused, or lost ones hang. Without a fault its idle flows keep a worker busy."
remedy = "Give such a tenant `home_slots = 0`."
mechanism = "Tenants"
+++

# folded-limits: limits that assume equal slots were far too low in a home slot

## How it showed

An independent test showed three cases, each with a folded tenant in a tier of 16,384 slots:

- After a switch died, every new connection to its VIP was refused, with 5,800 flows in room for 16 million.
- After an instance died, 11,000 of 16,000 lost connections had no reset.
- Sixteen such VIPs with 4,000 idle flows each took an idle worker from 4% to 30% busy.

## Cause

Each limit went by the worker's room divided among its slots, though a folded tenant has all its flows in 16 of them. So each VIP also seemed near its default share, and was counted in every slot every 20 ms.

## Tests

None is written yet.
