+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "In one simulated run, a switch of a lost log dropped an accepted packet after SIGTERM."
when = "The log has been replaced, and a switch that still follows the old one gets SIGTERM."
effect = "A packet that it had accepted is lost."
remedy = "None is needed: replacing the log ends those connections anyway."
mechanism = "Switches that come and go"
+++
# foreign-switch-drops: a switch of a lost log dropped a packet as it left

## How it showed
Simulated seed 55250002094207178 did so at 2c715550, once in 44,686 fresh seeds. The switch had had SIGTERM, and the leader took it for foreign.

## Cause
Not known.

## Tests
None. It has not been traced, so no test can aim at it.
