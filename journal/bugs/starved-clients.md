+++
status = "open"
severity = "high"
breaks = ["D39"]
harm = "outage"
summary = "When backends' answers overload the tier, a VIP's clients or a named tenant can lose every packet."
when = "Backends' answers overload the workers, and three quarters of the other packets are for one address or from one named tenant."
effect = "Those light senders are taken for a flood, and none of their packets pass until the overload ends."
remedy = "Scale up."
+++

# starved-clients: the lightest senders lost every packet in an overload of backends' answers

## How it showed
In an independent test backends sent 900,000 packets a second to a VIP's clients, who sent 2,000. From the third second on none of the clients' packets passed, though about half of all packets did. The same befell an unrelated named tenant.

## Cause
The vote for a flood left the backends' packets out, so the clients won it, and any shedding then made the winner a flood. A flood's lane is served only when the other is empty, which it never was.

## Fix
A party should be a flood only if the others fit the link without it.

## A fix that is not merged
Commit 1855e7c2 mends this, by single runs on six cores. It has not passed the simulator's seeds or the main job. It also has a switch that is behind shed all senders alike, which changes D39.

## Tests
It has none yet.
