+++
status = "mended"
+++

# unchecked-fill: a restarted instance is filled before it has reported that a next hop ignores it

## How it showed
In an independent test an instance came back from `ferry roll` behind a firewall that dropped its packets to one tenant's next hop. The roll filled it and exited with 0, and that tenant's connections there were cut off. [blind-fill](blind-fill.md) was the same mistake about the switches.

## Cause
A missing report of next hops counted against a worker only while half of the serving workers had been answered for 5 s. In a small tier's roll they are younger than that.

## Fix
An instance is not ready, and moves to it wait, whether a command or the tier itself began them, until each of its workers has reported, and a serving worker has too if any next hop is silent. A forced operation does not wait. Flows that would die with a leaving instance wait 5 s at most. The rule is in `plan/eligibility.rs`, with the others on who may take slots.

## Other options
Ranking such a spare after the others was tried. It made the instances of a new tier depend on which had reported first, and gained nothing.

## Cost
A new instance is ready half a second later if some next hop is silent. After all the coordinators restart, moves wait for up to a second.

## Tests
- `a_restarted_instance_is_not_filled_before_it_is_known_that_its_next_hops_answer` in `crates/sim/tests/races/size/destinations.rs`
- `the_tier_does_not_refill_a_restarted_instance_before_it_is_known_that_its_next_hops_answer` in `crates/sim/tests/races/size/destinations.rs`
