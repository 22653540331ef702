+++
status = "mended"
+++

# moved-overload: packets wait over 250 ms when an overload moves to another worker

## How it showed
Seed 1000001900000157 at c47f5ba0 delayed a packet by 280 ms, with no fault to excuse it. Five slots moved within about 50 ms, at twice what a worker carries.
Which seed meets this changes with any change to the protocol, so `every_overloads_queue_is_short` can fail by it.

## Cause
This is from that seed's transcript.

| at, ms | what happened |
| --- | --- |
| 0 | The switch read the packet. |
| 125 | Its slot flipped. The switch's link to the destination had been idle, and now sent only empty probes. |
| 177, 209 | The destination answered. It acknowledges a datagram only when its turn comes, and the probes were queued among 555 packets that the source had forwarded, which no window of the destination limits. |
| 209 | The link sent 14 KB, and then only probes again. |
| 280 | The packet's turn came, after a further wait in the destination's queue. |

The bound counts one wait in the switch and one in a worker. This packet's link waited for the destination's queue three times, and a numbered packet cannot be shed.

Seeds 1947310847 and 1000001941000885 at 7c1b21b0 showed the larger part. The idle destination had room for bursts, so the fresh packets of the first slots to arrive built a queue of up to 120 ms there.
The next slots' packets, which had already waited for 140 ms, then stood behind that queue.

## Fix
A link that is handed the waiting packets of an overloaded worker has no room for bursts for the next 250 ms. Fresh packets wait in the switch instead, where older ones are merged in ahead of them.
Forwarded packets also [pass newer ones](move-into-overload.md). The two changes were measured together, by the longest unexcused delay in each seed from 1942000000 on, on both transports.

| | seeds | 180 ms or more | 200 or more | 220 or more |
| --- | --- | --- | --- | --- |
| before | 1,382 | 81 | 25 | 4 |
| after | 1,288 | 13 | 1 | 0 |

To answer a probe at once, if nothing else of that switch is queued, was tried earlier and changed nothing.

## Cost
For those 250 ms, a burst for the destination waits in the switch, and is shed sooner if the destination becomes overloaded.
A destination that already has a burst of its own when the slots arrive keeps it, so the bound is not kept by construction.

## Tests
`a_drain_of_an_overloaded_worker_into_an_idle_one_delays_no_packet_by_over_250_ms` in `crates/sim/tests/races/overload/bounds.rs`. Five of its 16 moments used to take 293 to 299 ms.
