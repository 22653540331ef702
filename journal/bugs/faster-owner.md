+++
status = "mended"
+++

# faster-owner: a UDP flow that moves to a slower clock while its packet waits is remapped

## How it showed
In the [wider seeds](../decisions/simulator.md#wider-seeds), a switch was frozen for 10 to 20 s while slots moved, with nothing short. A UDP flow whose packet had arrived in time came back on another port or backend, and nobody was told.
Of 2,000 seeds with long faults and queries, 5 remapped a flow and 9 refused a reply, and passed once the lag had a tenth added.

## Cause
A slot's clock runs at the rate of whichever worker has it, and the watermark's lag was timed by the last one alone. After a faster owner, the slot took the watermark to be later than it was.
The simulator's clocks differ by 8%. With ordinary ones, only a packet that came in the last moments of its flow's timeout was at risk.

## Fix
The part of the lag that came before a slot last moved in counts a tenth more, which is what a lease allows for.

To add a tenth to all of the lag was tried first. It made quarantines last up to a round of leases longer, and `a_slow_answer_to_a_request_for_a_lease_does_not_lengthen_a_quarantine` failed.

## Cost
In a worker that has just been given a slot, idle flows and quarantines may end later by a tenth of the lag, or by one round of leases (reasoned).

## Tests
`a_flow_lives_on_though_it_moves_to_a_slower_clock_while_its_packet_waits` in `crates/sim/tests/races/drift.rs`, and its mutant.

## Review
An independent review read the fix, saw its test fail without it, and found no fault. A slot's moving in is never dated too early, so the tenth covers any number of earlier owners. The patience for a TCP flow whose port is wanted gets no tenth.
The age of a packet had [the same flaw](drifting-ages.md).
