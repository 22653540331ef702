# mute-leader: a leader that nobody hears names heirs, and they never serve

**Partly mended.** A successor that nobody hears either stays in office.

## How it showed
In 4 of 1,500 [wider seeds](simulator.md#wider-seeds) that time the heirs. Just after the switches had a dead owner's fence, the leader's messages stopped arriving, though it still heard everyone and reached the log.
It logged the heirs. Five seconds after the death the slots had no server, with two healthy followers standing by.

## Cause
A leader gave way only if it heard too few switches, or if a fence did not reach them. Nothing checked that word of the heirs got out.

## Fix
A leader also calls itself deaf if no switch knows of its heirs half a lease after it named them. One switch is enough, since a switch tells an heir, and an heir tells the switches.

## Cost
The leader changes if every switch is a second late just after an inheritance (reasoned).

## Tests
`heirs_serve_within_five_seconds_though_nobody_hears_the_leader_after_the_fence` in `crates/sim/tests/races/heirs.rs`, and its mutant.

Expected to fail: `heirs_serve_within_five_seconds_though_nobody_hears_the_leader_or_its_successor_after_the_fence` in `crates/sim/tests/races/heirs.rs`.

## Known issue
If two coordinators can receive but reach no switch or instance, from just after a dead instance is fenced, its slots may get no heir until that ends, though the third coordinator is healthy. Stop the one that leads.

## Review
An independent review looked for leaders that depose each other, in races of a minute. With every switch dead or frozen the leader stayed, and with every coordinator mute it changed once. Thirty restarts of all switches after an inheritance changed none.
Only a coordinator that named heirs itself applies the rule. So two could take turns only if each had named some that no switch knows of, and only until one does (reasoned).

For the same reason a mute successor stays, and no heir served in that minute. The review opened the bug again for that. To have every coordinator apply the rule was not tried.
