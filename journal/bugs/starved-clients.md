+++
status = "mended"
+++

# starved-clients: the lightest senders lost every packet in an overload of backends' answers

## How it showed
In an independent test backends sent 900,000 packets a second to a VIP's clients, who sent 2,000. From the third second on none of the clients' packets passed, though about half of all packets did. The same befell an unrelated named tenant.

## Cause
The vote for a flood left the backends' packets out, so the clients won it, and any shedding then made the winner a flood. A flood's lane is served only when the other is empty, which it never was.

## Fix
A party is no flood if the backends send over twice as many packets as it does, and ceases to be one at three times. It also loses its lane, and nobody gets one for a second, if the ordinary lane has to shed and is the longer of the two.
So a lane can now be starved only if its party has more waiting than all the others together.

In the same case all of the light senders' packets then passed, and 38% of all packets.

## Cost
A flood that is under half of the backends' traffic gets no lane. It is still shed first if it is the heaviest sender.

## A fix that is not merged
Commit 1855e7c2 mends this, by single runs on six cores. It has not passed the simulator's seeds or the main job. It also has a switch that is behind shed all senders alike, which changes D39.

## Tests
- `the_clients_of_backends_that_overload_a_link_are_no_flood` in `crates/protocol/src/overload/flood.rs`
- `a_flood_loses_its_lane_once_a_longer_queue_of_others_is_shed` in `crates/protocol/src/overload/flood.rs`
