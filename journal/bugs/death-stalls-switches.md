+++
status = "open"
severity = "high"
breaks = ["D41"]
harm = "lost packets"
summary = "When an instance dies, very busy switches stand still, and other flows lose packets."
when = "An instance dies while one switch sends it about a million packets a second."
effect = "Other instances' packets wait half a second, and the switches' sockets overflow."
remedy = "Spread the traffic over more switches."
+++

# death-stalls-switches: an instance's death stopped every switch

## How it showed
An independent test killed one of three instances at 6 Mpps, on cores that were 30% busy. As the successors were named, nothing left the tier for 0.3 s, and the other instances' flows lost over a million packets.

## Cause
A switch keeps the dead worker's packets for the 2.2 s of a failover, which is millions. It numbered them all in the turn that brought the fence, and looked through them all again as each successor spoke.

## Fix
The dead owner's queue should be dropped a little at a time.

## A fix that is not merged
Commit 1855e7c2 mends this but for a wait of up to 91 ms, by single runs on six cores. It has not passed the simulator's seeds or the main job. It also has a switch that is behind shed all senders alike, which changes D39.

## Tests
It has none yet.
