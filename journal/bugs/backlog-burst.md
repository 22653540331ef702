+++
status = "open"
severity = "low"
breaks = ["D53"]
when = "An instance wakes from a freeze."
effect = "It may send a quarter of a second's traffic in one burst, which a shallow queue may drop."
remedy = "Give the way to the next hops deep queues."
+++

# backlog-burst: a frozen worker sent what had piled up in one burst, if its switch had been idle

Part of it is mended. 

## How it showed
A worker is frozen for 400 ms, and 100 packets come 100 ms into that. They all left within a millisecond of its waking, where the race allows 40.
The race had been made to pass (cc59746) by giving every switch traffic at the start of the freeze.

## Cause
A waking worker left only those bundles to their switch that the switch had flagged, and a switch flagged only what it sent well into a silence. One that had sent nothing had heard no silence.

## Fix
The worker judges for itself. Each bundle has the time of its sending, and the worker knows each switch's clock from its leases. It leaves to the switch whatever was surely sent
during its stall, and well into it: 68 ms with three switches. The flag is gone from the wire, and the race has its first workload back.

What was sent in the first 68 ms still leaves at once, as [before](../decisions/backlogs.md#a-worker-that-wakes). Without that, a worker that stalled again and again would process nothing.

The pace is still the switch's, which goes by the silence that it has seen. If it was idle until the last 250 ms of the freeze, it does not spill its ring, and all of that leaves at once.
On UDP with 200 switches, so did what came 100 ms before the end. Nothing was tried for those.

## Cost
One kind of datagram fewer. By reasoning, a bundle costs the same one comparison unless the worker has just woken. Nothing was measured.

## Tests
`what_piled_up_in_a_frozen_workers_socket_is_spread_out_though_its_switch_had_been_idle` in `crates/sim/tests/races/backlogs.rs` is the first reproduction, and passes.
So does `what_piled_up_in_a_frozen_workers_socket_is_spread_out_too` in `crates/sim/tests/races/packets.rs`, as it was before cc59746.
`what_piled_up_in_a_ring_late_in_a_freeze_is_spread_out` in `crates/sim/tests/races/backlogs.rs` is expected to fail.

## Known issue
An instance that wakes from a freeze may send up to a quarter of a second's traffic in one burst, where a longer backlog is spread out. Ferry loses none of it, but a shallow queue on the way to the next hop may.

## Review
An independent review had the packets come at six points of the freeze, with 3, 50 and 200 switches on both transports, and so found what is left.

## The conditions in full
An instance that wakes from a freeze may send up to a quarter of a second's traffic in one burst, where a longer backlog is spread out. Ferry loses none of it, but a shallow queue on the way to the next hop may.
