+++
status = "open"
severity = "medium"
breaks = ["D45"]
harm = "outage"
summary = "An instance that is cut off twice for 1.5 s can lose its flows."
when = "An instance's link is down for 1.5 s, up for about 0.3 s, and down for 1.5 s."
effect = "It is failed over in about three tries of ten, and its connections are reset."
remedy = "None: clients connect again."
+++

# second-blip: two cuts of 1.5 s in a row cost an instance its flows

## How it showed
An independent test cut an instance off twice for 1.5 s, 0.3 s apart. It was failed over in 20 of 68 tries.

## Cause
TCP's back-off kept the leader from hearing the worker in the gap, so its 2.2 s counted from the first cut. The switches' own wait ended 1.75 s after they last renewed it, while that lease still held.

## What was tried
If the switches lost the worker clearly later than the leader did, the leader counted the 2.2 s from when they did. It was then failed over in 0 of 17 tries on real processes.
That rule also put a failover off beyond five seconds when a switch restarted every 1.7 s, so it was not applied if a switch had joined meanwhile. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).

## Tests
- Expected to fail: `an_instance_that_is_cut_off_twice_for_a_second_and_a_half_keeps_its_flows` in `crates/sim/tests/races/outages.rs`
