+++
status = "open"
severity = "low"
breaks = ["D41"]
harm = "delay"
summary = "An overload that moves to another worker delays packets by 300 ms."
when = "An overloaded worker's slots move in quick succession to an idle worker, and overload that too."
effect = "Some packets wait about 300 ms."
remedy = "Scale out before draining an overloaded instance."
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

## Fix
To answer a probe at once, if nothing else of that switch is queued, changed nothing in the race below. There an idle destination is granted its first windows by a guess of 100 µs a packet, and seems to be handed far more than it carries.
`rescue` [breaks the bound too](../decisions/floods-and-crowded-hosts.md#not-mended), by up to 9 ms. A destination could grant no room for bursts while it is being handed a backlog.

## Tests
Expected to fail: `a_drain_of_an_overloaded_worker_into_an_idle_one_delays_no_packet_by_over_250_ms` in `crates/sim/tests/races/overload/bounds.rs`.

The race was found by a sweep, and its own transcript was not read. It has small rings and packets that cost 300 µs, and five of its 16 moments took 293 to 299 ms.
The worst of the sweep was 313 ms at that cost, 262 ms at 150 µs, and 232 ms at 100 µs. The few runs on UDP stayed under 200 ms.
