+++
status = "mended"
+++

# forgotten-too-soon: flows that lost their packets at a switch ended when it was forgotten, or their slots moved

## How it showed
The fix of [lost-at-dead-switch](lost-at-dead-switch.md) left three ways to the same remap. They had been called a requirement, wrongly, since a router that keeps to the default hold time meets all three.
An independent test on real processes had 120 DNS sockets, and a router that kept to one switch for 14 s. No socket had an error.

| case | sockets that got another port |
| --- | --- |
| The dead switch is forgotten. | 120 |
| It restarts, and slots move to an instance that started after its death. | 37 |
| It was frozen until [its socket was full](full-socket.md), wakes, and is restarted a second later. | 100 |

## Cause
A worker held its watermark only if it had itself heard one life of a switch and then the next, and only for the time between the two.

## Fix
When a life of a switch ends in any way, a worker holds the watermark where that life last put it. That includes a loss which the switch had reported itself. A move's offer carries the hold, and says since when a dead switch has been silent.

Nothing may wait for a switch that is forgotten (D55). So for one that is no longer listed the hold is lenient, as for [a switch that the router has left](router-hold.md): a slot that needs the ports or the room ends its idle flows, and tells both ends.
If the switch was silent, that lasts until the router's hold time and a timeout have passed since it was last heard.

A worker that never heard the life which ended counts from its own start, or from a source's word.

A dead owner's flows cannot be told. After a `forget` their successor lets new flows in at once, and counts those that are in doubt, as in [slow-router-remap](slow-router-remap.md).

## What failed
- A status warning for an early `forget` was built first. It told the operator of a remap and did not prevent it, so it was dropped.
- A firm hold after `forget`, for the shortest timeout, failed the race that has a successor take UDP a second later.
- The first form took the time at which a worker's table listed a switch for the end of a gap, even if that switch had never restarted. A worker that had just rejoined then passed on a hold for nothing, and seed 4000000000000282 had a quarantine that was too long.
- To a worker that never heard the dead switch, the death can seem more recent than it was, since each move takes a tenth off the known silence, for drift. Seeds 5120250500000000004 and 5120250500000000081 then had longer quarantines than the checker allowed. A lenient hold there passed them, but let a successor remap a dead owner's flow. So the hold is firm, and the checker counts the router's hold time from the start of the newest worker, as it does while the switch is down.

## Cost
Idle flows are kept for up to 45 s after the death of a switch that is forgotten, unless their ports or their room are needed. An offer is longer only while a hold lasts.

## Tests
- `and_those_whose_switch_is_forgotten_before_the_router_has_left_it` in `crates/sim/tests/races/dead_switch.rs`, as are the rest
- `a_dead_owners_flow_that_lost_its_packets_at_a_dead_switch_is_refused_by_a_successor_that_is_newer`
- `or_long_before_it_has`
- `such_a_flow_gives_way_to_new_ones_and_its_client_is_told`
- `and_those_that_move_to_an_instance_which_has_started_since_the_switch_died`
- `what_a_full_socket_has_dropped_counts_even_if_its_switch_then_restarts`
