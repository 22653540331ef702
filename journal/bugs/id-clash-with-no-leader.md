+++
status = "open"
severity = "low"
breaks = []
harm = "delay"
summary = "While no coordinator leads, two instances with one id keep displacing each other's connections to the coordinators."
when = "A second process starts with a serving instance's id while no coordinator leads."
effect = "Each displaces the other's connections to the coordinators. The clash is reported only after the next election."
remedy = "Give each instance an id of its own, or use automatic ids."
mechanism = "Commands, the API and upkeep"
+++
# id-clash-with-no-leader: two instances with one id displace each other while no coordinator leads

## How it showed
It was [known when automatic ids were designed](../decisions/instance-ids.md), and has not been run since.

## Cause
Only a leader reports a clash. Until then, each process's connection to a coordinator takes the place of the other's.

## Tests
None has been written yet.
