+++
status = "open"
severity = "low"
breaks = ["D28", "P91"]
harm = "lost packets"
summary = "Beside a flood at one VIP, some requests of other tenants take over 50 ms, and once a few got no answer."
when = "A VIP is flooded at twice what its worker carries, and its slots move, or a switch or the worker stalls."
effect = "During a drain, 7 to 19% of other tenants' requests take over 50 ms, where most take 14 otherwise. Some take half a second. In one run of 21 the longest took 1.4 s, and 5 of 4,479 got no answer, for a reason that is not known."
remedy = "Limit the flood upstream."
mechanism = "Overload and floods"
+++

# flood-delays: beside a flood at one VIP, some requests of other tenants take over 50 ms

## How it showed
`tools/promises/run 'flooded-vip:*'` allows a request of four packets 50 ms. [The decision](../decisions/floods.md#on-real-processes) has the first figures, and [a later run](../runs/floods-and-customers.md) those of the release build.

## Cause
A flood may use a tenth of its link's window, and that doubles whenever the worker runs out of packets. A stall of a switch, a move's hold and a destination that has few slots yet all leave the worker idle for a moment.
The larger part then lasts for some tenths of a second, and other packets wait behind it at the worker. A trace of the switches showed that. Each move also has every switch copy the flood's queue, which takes a few milliseconds.

## Fix
None yet. The worker knows how long its queue is, and could say so with each acknowledgement. The switches would then not have to guess.

With a flood that came and went amid rescales on one crowded core, [other tenants lost 1,376 of 50,000 packets](../runs/check-of-early-admission.md). That was not traced, or repeated on idle cores.

## Tests
Only those cases show it.
