+++
status = "mended"
+++

# lapsed-drain: a drain that did not fit was admitted beside a dead switch

## How it showed
An independent test killed a switch, so that two instances with room for 2,000 flows each kept 2,600 that had timed out. A drain was admitted, filled its destination, and was rolled back after 30 s. Meanwhile 99 of 200 new TCP connections were refused. 1f2b04bf refused the drain instead.

## Cause
The fix of [dead-switch-quota](dead-switch-quota.md) left all timed-out flows out of a slot's load. But they move with the slot, and cannot give way until the router has left the switch and one more timeout has passed.

## Fix
A slot's load leaves out only those that it would give up if room ran short, by the same test as it then uses.

## Cost
Such a drain is refused, and a SIGTERM waits, until then: 39 s after the switch's death for DNS, and 166 s for other UDP. The autoscaler may grow meanwhile.
Once the router has left a silent switch, a slot reads its timed-out records again for each report, twice a second.

## Tests
- `a_drain_needs_room_for_timed_out_flows_until_they_may_give_way` in `crates/sim/tests/races/size/destinations.rs`
