+++
status = "open"
severity = "medium"
breaks = ["D61"]
harm = "lost packets"
summary = "The tier can refill a restarted instance before it learns that a next hop ignores it."
when = "An instance joins behind a firewall that blocks one next hop, while the tier is short and fills it by itself, and most serving workers are under 5 s old."
effect = "The flows that move there in its first half second are cut off from that next hop."
remedy = "Mend the firewall, or drain the instance. `ferry roll` and other commands are not affected."
+++

# unchecked-fill: a restarted instance is filled before it has reported that a next hop ignores it

## How it showed
In an independent test an instance came back from `ferry roll` behind a firewall that dropped its packets to one tenant's next hop. The roll filled it and exited with 0, and that tenant's connections there were cut off. [blind-fill](blind-fill.md) was the same mistake about the switches.

## Cause
A missing report of next hops counted against a worker only while half of the serving workers had been answered for 5 s. In a small tier's roll they are younger than that.

## Fix
An instance is not ready, and a command's moves to it wait, until each of its workers has reported, and a serving worker has too if any next hop is silent. A forced operation does not wait. Flows that would die with a leaving instance wait 5 s at most. The rule is in `plan/eligibility.rs`, with the others on who may take slots.

**The tier's own operations, `keep` and `autoscale`, do not wait yet.** Making them wait is one line in `awaits_check`, and passed every race. But it delays each refill by a few milliseconds, which sends the simulator's seeds down other paths: the seed of [parked-heavy-sender](parked-heavy-sender.md) then no longer shows that bug. That bug needs a race of its own first.

## Other options
Ranking such a spare after the others was tried. It made the instances of a new tier depend on which had reported first, and gained nothing.

## Cost
A new instance is ready half a second later if some next hop is silent. After all the coordinators restart, moves wait for up to a second.

## Tests
- `a_restarted_instance_is_not_filled_before_it_is_known_that_its_next_hops_answer` in `crates/sim/tests/races/size/destinations.rs`
- Expected to fail: `the_tier_does_not_refill_a_restarted_instance_before_it_is_known_that_its_next_hops_answer` in `crates/sim/tests/races/size/destinations.rs`
