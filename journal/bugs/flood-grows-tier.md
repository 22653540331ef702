+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "A flood at a VIP with no `max_flows` makes the autoscaler grow the tier to its `max`."
when = "The autoscaler is on, and a VIP with no `max_flows` is flooded."
effect = "The tier grows to its `max`. No connection is harmed."
remedy = "Give each VIP a `max_flows`, and set `max` to what you would pay for."
mechanism = "Sizing and the planner"
+++
# flood-grows-tier: a flood makes the autoscaler grow the tier to its limit

## How it showed
It was a known cost of giving each VIP a default share of the tables.
On real processes, 5,000 SYNs a second grew a tier with room for 10,000 flows an instance from one instance to its `max` of four.

## Cause
The autoscaler grows the tier before a service meets its share, and cannot tell a flood's flows from a service's.

## Tests
- Expected to fail: the case `autoscaler:flood` in `tools/promises/cases/autoscaling.py`
