+++
status = "open"
severity = "low"
breaks = ["D62", "D65", "N109"]
harm = "delay"
summary = "After SIGTERM, slots are still planned for an instance that the leader does not hear."
when = "An instance gets SIGTERM while another is cut off from the coordinators."
effect = "The unheard instance is given slots. If it has missed a change of configuration it refuses them, and they wait at another instance, which pauses them for each further attempt."
remedy = "Run `ferry drain` before you stop an instance."
+++

# unheard-destination: an instance that the leader does not hear is given slots

## How it showed
An independent test cut one of three instances off from the coordinators. A drain gave it 21 more slots. If it had missed a change of configuration, it refused each move, and an instance that got SIGTERM never emptied.

## Cause
An unheard instance must keep its slots, so it stayed in the plan, which then gave it a full share.

## Fix
It is only partly mended. The instance keeps what it has and gets no more, unless some instance must be emptied. Slots that it then refuses go to another instance, so the leaving one still exits. Once it is heard again, the leader checks the balance.

The same rule after SIGTERM was tried in 77c963b0, and held on real processes. It was undone, because seed 1000002112 then takes another course and refuses a UDP flow after the quarantine.
That looks like [late-orphan](late-orphan.md), but was not traced. Mend it first, and then set `unheard` to false in `propose`, but for its last resort.

## Cost
A drain is refused if the only other instance that serves is out of reach.

## Tests
- `a_drain_gives_no_slots_to_an_instance_that_is_not_heard` in `crates/sim/tests/races/size/destinations.rs`
- `an_instance_that_is_not_heard_gets_no_slots_until_it_is` in `crates/sim/tests/races/size/destinations.rs`
- `nor_does_a_sigterm_give_it_any` in `crates/sim/tests/races/size/destinations.rs`, expected to fail
- `an_instance_that_is_not_heard_is_better_than_none_for_flows_that_would_die` in `crates/sim/tests/races/size/destinations.rs`
