+++
status = "mended"
+++

# surge-tail: the last packets of a steep overload were late in a large tier

## How it showed
`a_step_to_twenty_times_what_a_worker_carries_delays_no_packet_by_over_200_ms` failed at c375add7, with 239 ms and 200 switches, and then passed or failed with each change that redrew it.
At 53ae5e08, with the step put off by up to 47 ms, four runs of eight took 234 to 245 ms and the others 162 to 168.

## Cause
A switch tells a worker of its queue only with a packet. As the overload ended, many links shed all that they had left, so they sent no packet, and their claims to the worker's time stood for 100 ms more.
Half of the windows went to those empty links, and the others had a window of one or two. The worker ran out of packets, and said that it had time to spare. So what still waited was no longer shed, and left at one packet for each acknowledgement.

It was first put down to links that take one acknowledgement of an idle worker for a rest of 20 ms. Counting the rest from that acknowledgement changed none of the eight runs.

## Fix
- A link with nothing outstanding does not shed its last packet. That packet tells the worker that the queue is gone.
- A worker with time to spare drops a claim that is over 30 ms old. That covers links which had packets outstanding.

| with 200 switches | the first race | the worst of the second race's first twelve moments |
| --- | --- | --- |
| the second rule alone | 169 ms | 225 ms |
| both, where any link with room keeps one packet | not measured | 176 ms |
| both, where it keeps all that its window has room for | not measured | 176 ms |

The rule that landed is the narrowest, and passes at all 24 moments. A link with packets outstanding may have room in its window and none for a flood, whose last packet could then be neither sent nor shed.
The first rule was not tried alone.

## Tests
`a_step_to_twenty_times_what_a_worker_carries_delays_no_packet_by_over_200_ms` and `nor_does_one_that_begins_at_another_moment` in `crates/sim/tests/races/overload/bounds.rs`.
