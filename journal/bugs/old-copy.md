+++
status = "open"
severity = "medium"
breaks = ["B8", "D32"]
harm = "lost packets"
summary = "A switch that starts from an old disk with no leader can say that it is ready, and lose its packets."
when = "With no leader, a switch that has recovered once starts from an earlier copy of its directory, before its link is up."
effect = "Workers drop its packets as duplicates, for about as long as its last life lasted."
remedy = "Empty a switch's state directory when you restore its host."
+++

# old-copy: a switch takes the same incarnation twice, and its packets vanish

## How it showed
In an independent test a switch started from an earlier copy of its directory, with no leader, 2 s before its link came up. Workers took up to 4,020 of its packets for duplicates.

## Cause
It listened for 0.6 s, and took silence to show that the incarnation was unused.

## What was tried
A recovered switch named its process's random number to the workers, and took the next incarnation if they knew this one from another process. No packet was then lost on real processes. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).

## Tests
- Expected to fail: `an_incarnation_is_not_used_twice_though_the_link_comes_up_late` in `crates/sim/tests/races/old_copies.rs`
