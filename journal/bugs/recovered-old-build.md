+++
status = "open"
severity = "medium"
breaks = ["B12", "D43"]
harm = "wrong answer"
summary = "An upgrade can be finalized over a switch that runs the old build."
when = "A switch crashes, and starts on the old build in a moment with no leader. The upgrade is then finalized."
effect = "The command says that every node speaks the new format. That switch takes no further table, and with most switches so, nothing fails over."
remedy = "Restart that switch with the new build."
+++

# recovered-old-build: an upgrade is finalized over a switch that runs the old build

## How it showed
In an independent test a switch was rolled back in a second with no leader. `ferry upgrade finalize` then succeeded, and the switch took no further table. With two such switches of three, a dead instance got no successor.

## Cause
A recovered switch took over its predecessor's entry in the table, formats included. And a node stopped in silence at a format that it lacked.

## What was tried
A build that lacked the newest format in its entry did not recover, and a node that met a format which it lacked said so and exited. The race below passed; it was not run on real processes. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).
It sends nothing new, and could be taken back by itself.

## Tests
- Expected to fail: `a_build_that_was_rolled_back_does_not_take_the_place_of_the_newer_one` in `crates/sim/tests/races/old_copies.rs`
