+++
status = "open"
severity = "low"
breaks = ["D41"]
harm = "delay"
summary = "In a large tier, the last packets of a steep overload can take 250 ms."
when = "A worker with hundreds of switches is offered many times what it carries, and that traffic stops at once."
effect = "The last packets that still wait take 230 to 251 ms, where the others took 165. They are delivered."
remedy = "None is needed."
+++

# surge-tail: the last packets of a steep overload are late in a large tier

## How it showed
`a_step_to_twenty_times_what_a_worker_carries_delays_no_packet_by_over_200_ms` failed at c375add7, with 239 ms and 200 switches, and has since passed or failed with each change that redrew it.
At 53ae5e08, with the step put off by up to 47 ms, four runs of eight took 234 to 245 ms and the others 162 to 168. So that race passes only by its timing.
It is older than the [gradual windows](../decisions/rescue.md): without those, four runs took 185, 199, 200 and 231 ms.

## Cause
A link sheds only on an acknowledgement, and here it has one each 30 ms. So as the overload ends, each link may be left with up to 30 packets that are about to pass their deadline.
The worker has by then run out of packets once, and says that it has time to spare, so those are no longer shed. Together they are over 100 ms of its work.
In the trace of one link, 18 packets waited behind a window of one, and left one each 16 ms until the window grew.

## Fix
None. To shed them would lose packets for a worker that has time for them.

It was first put down to links that take one acknowledgement of an idle worker for a rest of 20 ms, and so forget the overload. Counting the rest from that acknowledgement changed none of the eight runs.

## Tests
Expected to fail: `nor_does_one_that_begins_at_another_moment` in `crates/sim/tests/races/overload/bounds.rs`.
