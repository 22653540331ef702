+++
status = "mended"
+++

# forget-ends-quarantine: to forget a dead switch let a dead owner's flows be remapped

## How it showed
In an independent test a switch and an instance died, the switch was forgotten after 6 s, and the router left it after 18 s. All 100 DNS sockets got another port with no error. With no `ferry forget` all were refused, as promised.

## Cause
A forgotten switch counted as having had no packet for ever, so the successor's quarantine ended at once. A worker that started after the `forget` did not know of the switch at all.

## Fix
The time until the router must have left the switch is [a loss](../decisions/idle-time.md), which a quarantine waits out. The table's change says that the switch was silent, and the other switches pass that on to newer workers.

## Cost
After `ferry forget`, a successor refuses new UDP flows for as long as it would have without it. An instance that starts within the hold time of the `forget` counts from that.

## Tests
- `to_forget_a_switch_ends_no_quarantine_early` in `crates/sim/tests/races/lost_packets.rs`
