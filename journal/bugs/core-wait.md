+++
status = "requirement"
severity = "medium"
breaks = ["B14"]
harm = "delay"
summary = "On a machine with more busy threads than cores, a move can pause flows for over 50 ms."
when = "A machine has more busy threads than cores."
effect = "A move can pause flows for over 50 ms."
remedy = "Give each busy node its own cores with `FERRY_CORES`."
+++

# core-wait: on a machine with no core to spare, a move pauses flows for over 50 ms

## Why it is a requirement
This is not mended. A thread that is not run can keep no deadline, and its packets wait just as long when nothing moves. A core for each busy packet thread is what any software router asks of its host.
Each node shows its waits as `core_wait_seconds_total`, and the alert `FerryShortOfCores` fires when a switch or a worker waits for a quarter of its time.

## How it showed
With more busy threads than cores, and no fault, slots paused for 51 to 71 ms in 6 runs of 7. Four workers on two cores gave 51.1 ms once. `harborline-udp` delayed packets by 125 ms, with seed 1133151095.

Two audits at 069545a, on two cores each, failed with nine packets "lost" (seeds 87704 and 625989). Each of the nine was refused, but after 99 to 413 ms, while a switch's backlog was leaving. For all but 8 ms of that, the machine was stalled or
its path waited for a core. The audit takes a node's waits off the delay of a packet that passes, and not off that of a refusal.

At 950b9b53 one audit "lost" six more in that way (seed 627933). They were refused after 54 to 179 ms, of which under 1 ms was neither a stall nor a wait for a core.

## Cause
A hold may last 35 ms. Its source's timer then fires a round of the scheduler late, and the destination needs another round before it serves. The marker's answer waits for the switch's core too.

## Fix
None was tried. No rule of the protocol can bound a pause while its threads are not run: to the tier that is a freeze. Two things would leave more slack.

- A default `hold_deadline` of 20 ms gains 10, which is not enough for the runs above, and gives up order on paths that differ by 20 to 30 ms.
- A real-time priority for both parties during a hand-over would bound the wait, but needs a privilege that the nodes do not have.

## Cost
None.

## Tests
`a_pause_is_within_the_bound_though_both_parties_wait_for_a_core_at_its_end` in `crates/sim/tests/races/delays.rs` is expected to fail. The runs on a full machine were not repeated.

## Known issue
When a machine has more busy threads than cores, a move can pause flows for more than 50 ms: 71 ms has been seen, and delays of 125 ms. Nothing is lost. Give each busy switch and instance cores of its own with `FERRY_CORES`.

## Review
The race was run again, and fails as it should, with 53 ms. The rest was only read.

## The conditions in full
When a machine has more busy threads than cores, a move can pause flows for more than 50 ms: 71 ms has been seen, and delays of 125 ms. Nothing is lost. Give each busy switch and instance cores of its own with `FERRY_CORES`.
