+++
status = "mended"
+++

# backlog-burst: a frozen worker sent what had piled up in one burst, if its switch had been idle

## How it showed
A worker is frozen for 400 ms, and 100 packets come 100 ms into that. They all left within a millisecond of its waking, where the race allows 40.
The race had been made to pass (cc59746) by giving every switch traffic at the start of the freeze.

## Cause
A waking worker left only those bundles to their switch that the switch had flagged, and a switch flagged only what it sent well into a silence. One that had sent nothing had heard no silence.

## Fix
The first fix had the worker judge by the time of each bundle's sending which ones to leave to their switch. But the pace was still the switch's, which goes by the silence that it has seen.
An independent review had the packets come at six points of the freeze, with 3, 50 and 200 switches on both transports. What came in the last 250 ms on rings, or the last 100 ms on UDP with 200 switches, still left at once. So did the first 68 ms.

The worker now paces its own backlog, by the rule that a switch uses (`worker/waking.rs`). It knows how long it stood still, and how much its socket and its rings hold. It leaves nothing to the switches.

## Cost
Nothing is sent twice any more. Fresh packets wait behind the backlog for a twelfth of the stall, and 42 ms at most. A worker that has not stalled makes one comparison for each datagram, as before. Real processes were not measured.

## Tests
- `what_piled_up_in_a_frozen_workers_socket_is_spread_out_though_its_switch_had_been_idle` in `crates/sim/tests/races/backlogs.rs`
- `what_piled_up_in_a_ring_late_in_a_freeze_is_spread_out` in `crates/sim/tests/races/backlogs.rs`
- `what_piled_up_at_any_moment_of_a_freeze_is_spread_out` in `crates/sim/tests/races/backlogs.rs`
- `what_piled_up_in_a_frozen_workers_socket_is_spread_out_too` in `crates/sim/tests/races/packets.rs`
