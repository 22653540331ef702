+++
status = "open"
severity = "medium"
breaks = ["B1", "D61"]
harm = "lost packets"
summary = "While a next hop is briefly down, a spare that it ignores can be filled."
when = "A next hop ignores a spare, and then answers nobody for a second or two, while the tier wants to grow."
effect = "The flows that move there stay cut off from that next hop."
remedy = "Mend the firewall, or drain the instance."
+++

# ignored-filled: a next hop's outage hides that it ignores a spare

## How it showed
In an independent test a next hop was down for 2 s, or all switches froze. The autoscaler then filled a spare that this next hop ignored.

## Cause
A next hop counts as ignoring an instance only while it is answering another.

## Fix
Not yet in. One that passed the test below has `Echoes` keep since when each next hop has been silent, and counts it as ignoring a worker that found it silent 5 s before it last answered one that serves.

## Cost
None is expected.

## Tests
- `a_next_hops_outage_does_not_hide_that_it_ignores_a_spare` in `crates/sim/tests/races/size/destinations.rs`
