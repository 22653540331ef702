+++
status = "mended"
+++

# cordon: a cordoned instance is filled when another has SIGTERM, or dies

## How it showed

The runbook says that a drained instance stays empty, so an operator may switch it off. It was given the slots of another that had SIGTERM, though a third had room. It was also made an heir while other spares stood by.

## Cause

Only the autoscaler's own goals kept off it.

## Fix

So do the operation that follows a SIGTERM, and the choice of heirs. Both still use it if no other instance can serve at all, since the flows would otherwise die or have no owner.

## Cost

The tier may be an instance short while one restarts. If the others have no room for its flows, the one that is leaving says so and waits: fill the cordoned one.

## Tests

- `a_cordoned_instance_stays_empty_when_another_has_sigterm` in `crates/sim/tests/races/departures.rs`
- `a_cordoned_instance_inherits_nothing_while_there_is_another_spare` in `crates/sim/tests/races/departures.rs`
- `a_cordoned_instance_inherits_if_the_only_other_is_cut_off_and_has_missed_a_configuration` in `crates/sim/tests/races/departures.rs`

The first is the first reproduction, and passes.

## Review

The fix at first preferred an heir that was cut off and lacked the configuration, which left the slots with no owner while a cordoned instance stood by. The last test shows that, and it is mended.
One that is heard and cannot hear is still preferred: that is a case of [late-heirs](late-heirs.md).
