+++
status = "open"
severity = "medium"
breaks = ["D41", "P21"]
harm = "lost packets"
summary = "Emptying an instance that has long been cut off delays other instances' flows by seconds."
when = "An instance is cut off from a switch for 10 s or more under heavy traffic, and its slots are then moved."
effect = "Other flows wait up to 7 s, and the switch's socket may overflow."
remedy = "Kill an instance that is cut off, if its own flows matter less than the others' delay."
+++

# cut-store: a cut-off instance's backlog delays the sound instances' flows

## How it showed
In an independent test one of three instances was cut off from the switch at 600,000 packets a second. The tier emptied it after 30 s, with 287 MB stored. The other instances' flows waited up to 6.7 s, and in one run of two the edge socket overflowed.

## Cause
This is inferred. Each flip walks the source's whole queue in one turn, and copies the packets of the slots that leave. The destination link's own packets are then over 50 ms old, so it gives the backlog no side queue.

## Fix
None has been tried. [A dead owner's queue](death-stalls-switches.md) is now dropped a little at a time, but these packets must be passed on. They should stay in the source's queue, and the destination's link should draw on that.

## Tests
It has none, since the simulator charges a switch nothing for its work, and the real case needs a store of hundreds of megabytes.
