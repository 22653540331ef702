+++
status = "open"
severity = "medium"
breaks = ["D63"]
harm = "refusal"
summary = "One tenant's firewall that ignores the spares keeps the autoscaler from growing the tier."
when = "One next hop answers the serving instances and not the spares, and the load rises."
effect = "The tier does not grow, so all tenants can be refused or shed. `ferry status` names that next hop."
remedy = "Mend the firewall, or force a scale."
mechanism = "Sizing and the planner"
+++
# firewall-stops-autoscaler: one tenant's firewall can keep the whole tier from growing

## How it showed
It is a known cost of [the check that an instance is ready](../../docs/design/operations.md), and was found again by reading.
On real processes, with `--min 3` and one tenant's next hop that ignored the spare, two instances still served after 20 s. Three did when it answered.

## Cause
The tier fills no instance that a next hop ignores, since every instance serves every tenant and that tenant's flows would be cut off. So one tenant's next hop decides for all.

## Tests
- Expected to fail: the case `autoscaler:firewall` in `tools/promises/cases/autoscaling.py`
