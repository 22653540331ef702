+++
status = "open"
severity = "low"
breaks = ["D49", "P52"]
harm = "refusal"
summary = "A successor's quarantine lasts for as long as the witnesses' disks stall, if a switch is leaving."
when = "An instance has died within the last timeout, a switch has SIGTERM, and the disks of most witnesses stall."
effect = "Each new UDP flow in the dead owner's slots is refused for a second, until the disks work again."
remedy = "Mend the disks."
+++

# quarantine-behind-stalled-disks: a quarantine outlasts its timeout while a switch leaves and the witnesses' disks stall

## How it showed
In seed 250500000001729 at 0c27ffd5. Two of three switches were resigning, and the third one's disk stalled for a second. A successor refused a new flow 0.8 s after its quarantine should have ended.

## Cause
A quarantine ends by the watermark, and that advances only while the worker knows that [no switch has joined unseen](unknown-switch.md). Either a leader says so, or all the switches do.
A resigning switch [no longer vouches](forgotten-resignation.md), and the leader sent no lease while it waited for the disk. So the watermark stood still. The refusal is safe, but the disk should not have mattered to traffic.

## Fix
None yet.

## Tests
- `a_quarantine_ends_though_a_switch_is_leaving_and_the_witnesses_disks_stall` in `crates/sim/tests/races/successors.rs`, expected to fail
