+++
status = "mended"
+++

# mute-leader: a leader that nobody hears names heirs, and they never serve

## How it showed
In 4 of 1,500 [wider seeds](../decisions/simulator.md#wider-seeds) that time the heirs. Just after the switches had a dead owner's fence, the leader's messages stopped arriving, though it still heard everyone and reached the log.
It logged the heirs. Five seconds after the death the slots had no server, with two healthy followers standing by.

## Cause
A leader gave way only if it heard too few switches, or if a fence did not reach them. Nothing checked that word of the heirs got out.

## Fix
A leader also calls itself deaf if no switch knows of the latest heirs half a lease after it saw them in the log. One switch is enough, since a switch tells an heir, and an heir tells the switches.

Every coordinator reads the latest heirs from its table, so the rule holds for a successor too. That has 250 ms of its own term, as for a stuck fence, so the third has its turn before the first has another.

## Cost
The leader changes if every switch is a second late just after an inheritance (reasoned).
While no switch can hear any coordinator and none has a table with the heirs, the lead goes round, as it does for a stuck fence, and a command may have to ask again. It stops once one switch has that table, and not when the heirs have told the switches themselves.

## Tests
`successors_serve_within_five_seconds_though_nobody_hears_the_leader_after_the_fence` in `crates/sim/tests/races/successors.rs`, and its mutant.

In the same file:

- `successors_serve_within_five_seconds_though_nobody_hears_the_leader_or_its_successor_after_the_fence`
- `successors_serve_soon_after_any_one_of_three_mute_coordinators_is_heard_again`
- `coordinators_that_take_turns_at_deaf_switches_fence_nobody_and_then_settle`

## Review
An independent review looked for leaders that depose each other, in races of a minute. With every switch dead or frozen the leader stayed, and with every coordinator mute it changed once. Thirty restarts of all switches after an inheritance changed none.
Only a coordinator that had named heirs itself then applied the rule, so a mute successor stayed, and no heir served in that minute. The review opened the bug again for that. Every coordinator now applies it.

A second review ran two mute coordinators with leases of 1 to 8 s, far switches and a slow log. Heirs served in all 48 runs, and the lead then stayed. With writes of up to 0.8 s that took up to 12 s from the fence.
With every switch deaf to every coordinator, the lead changed twice a second for as long as that lasted, though the heirs served. A scale still completed at the first asking.
A worker that only the leader renews was then without a lease for up to 7% of the time, if writes took up to 0.6 s, and was not fenced. Restarts of all switches, with no death, changed no leader.
