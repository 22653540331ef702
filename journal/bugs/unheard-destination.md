+++
status = "mended"
+++

# unheard-destination: an instance that the leader does not hear is given slots

## How it showed
An independent test cut one of three instances off from the coordinators. A drain gave it 21 more slots. If it had missed a change of configuration, it refused each move, and an instance that got SIGTERM never emptied.

## Cause
An unheard instance must keep its slots, so it stayed in the plan, which then gave it a full share.

## Fix
The instance keeps what it has and gets no more, unless it is the only place for flows that would die with a leaving instance. Once it is heard again, the leader checks the balance.

The rule was at first left out after a SIGTERM, because seed 1000002112 then took another course and refused a UDP flow after the quarantine, which looked like [late-orphan](late-orphan.md). It was traced to [stray-after-move](stray-after-move.md).

## Cost
A drain is refused if the only other instance that serves is out of reach.

## Tests
- `a_drain_gives_no_slots_to_an_instance_that_is_not_heard` in `crates/sim/tests/races/size/destinations.rs`
- `an_instance_that_is_not_heard_gets_no_slots_until_it_is` in `crates/sim/tests/races/size/destinations.rs`
- `nor_does_a_sigterm_give_it_any` in `crates/sim/tests/races/size/destinations.rs`
- `an_instance_that_is_not_heard_is_better_than_none_for_flows_that_would_die` in `crates/sim/tests/races/size/destinations.rs`
