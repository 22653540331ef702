+++
status = "mended"
+++

# half-forgotten: after a restore, `ferry forget` succeeds and leaves a dead switch listed

## How it showed

Seed 7200002295 failed with `NotRefused`, at 6604b81c, c72b5e2b and 950b9b53. The log was restored, switch 1 asked to join the new history and was listed, and it exited before it had heard so.
The operator forgot it, and the slots were dealt out. Two seconds later an heir still refused UDP, whose timeout was one second. Every worker that had a slot was still waiting for a first word from switch 1.

## Cause

`forget`, in `coordinator/requests.rs`, did one of two things. If a takeover waited for the switch it logged `Stopped`, which ends only that wait. Otherwise it logged `Forgot`, which takes the switch out of the table.
A switch that is listed and has never spoken from its new life needs both, and got the first. So it held the watermark back as [any dead switch does](kept-udp.md). Every first owner is an heir, so no slot's quarantine ended.
That broke D55: once a dead switch is forgotten, nothing waits for it. It only refused: no flow was remapped, and no port was given twice.

## Fix

If the awaited switch is listed too, and is not reachable, `Forgot` is logged in the same batch as `Stopped`. No record changes.
`Forgot` alone will not do, since it vouches only for the address that is listed, and the takeover may wait for another. A switch that is heard at a new address stays listed when its old one is vouched for.
One that has only just been listed, and has not spoken, counts as reachable. The request is then refused, as for any switch that may be running, and is not carried out by half.

## Cost

That refusal, for half a lease from the listing. And the operator's word now covers both addresses of a switch that has moved, unless the new one is heard.

## Tests

In `crates/sim/tests/races/histories.rs`:

- `nothing_waits_for_a_forgotten_switch_that_a_restored_history_has_listed_and_never_heard` and `such_a_switch_is_not_forgotten_by_half_a_moment_after_it_was_listed` fail without the fix.
- `nothing_waits_for_such_a_switch_once_it_is_forgotten_twice` shows that a second request does no harm.

`a_switch_that_runs_at_a_new_address_stays_listed_when_its_old_one_is_forgotten` is in `crates/protocol/src/coordinator/leader/changes.rs`. It has not been run on the shipped program.

## Review

A second reader found no fault, by reading, and wrote no race. One case is new. A switch runs at a new address, the operator forgets it for the sake of its old one, and just then the leader has not
heard it for half a lease. It is then taken out though it runs, and joins again when it learns of that. No slot has been dealt out at that point, so no table that it has names an owner.
The runbook asks for `ferry forget` only of a switch that is surely not running.
