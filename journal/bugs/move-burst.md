+++
status = "open"
severity = "low"
breaks = ["B14", "B15"]
harm = "delay"
summary = "A move's own burst can overflow a link's queue, which delays packets by up to 100 ms."
when = "The link to an instance queues under 30 ms of a moving slot's traffic."
effect = "A move delays that slot's packets by up to 100 ms."
remedy = "Give links queues of 30 ms of the busiest slot's traffic. A megabyte covers about 270 Mbit/s."
+++

# move-burst: a move's own burst overflows a short queue between nodes

This is not mended. The queues of a megabyte that [the network must provide](../../docs/design/link.md#what-the-network-must-provide) hold 30 ms of only about 270 Mbit/s, and a slot can carry far more. The burst is Ferry's own, so it is a bug.
`ferry status` reports it only once bursts have been lost four times, each within ten seconds of the last. [The race of the transports](../decisions/transport-race.md) has the argument.

## How it showed
In 16 of 1,000 [wider seeds](../decisions/simulator.md#wider-seeds) with links of 200 Mbit/s or 1 Gbit/s and queues of 32 or 150 KB, under 100 Mbit/s of traffic and with no fault on the packets' path.
In six, packets were delayed by over 50 ms. In ten, a store of 128 KiB filled, and its switch dropped packets before it had accepted them.

## Cause
A release forwards all that was held at once, and a switch resends at once what a hold had no room for. The queue drops most of the burst, and the slot waits for resends.

## Fix
One was tried, and not kept. A loss halves the window from its limit of up to 4 MiB, so several losses pass before it binds. To halve what is in flight instead brought the test's delay from 58 ms to 49.
Of 36 variants (queues of 16 to 150 KB, 200 and 1,000 Mbit/s, six rates), 21 took 50 ms or more before, and 6 after, of which the three that took 55 to 61 ms had 16 KB. Of 500 seeds with such links 4 failed and not 5, each by a full store.
But in the model of jammed-link, 3 switches on 100 Mbit/s with a queue of 6 KB no longer caught up at 85%, though two other mixes now did.

The source could pace what it forwards, but it knows nothing of the link, and later packets wait behind those. See also [jammed-link](jammed-link.md).

## Cost
None.

## Tests
Expected to fail: `a_move_to_a_link_with_a_short_queue_delays_no_packet_by_over_50_ms` in `crates/sim/tests/races/packets.rs`. It sees 58 ms, and 38 with a queue of 1 MB.

## Known issue
If the link to an instance queues less than a moving slot carries during its pause, which is up to 30 ms of its traffic, a move can delay that slot's packets by over 50 ms: 70 to 100 ms in the simulator. No accepted packet is lost, but a very small `limits.switch_store` may fill meanwhile. Give the links between nodes queues of a megabyte or more.

## Review
Not reviewed.

## The conditions in full
If the link to an instance queues less than a moving slot carries during its pause, which is up to 30 ms of its traffic, a move can delay that slot's packets by over 50 ms: 70 to 100 ms in the simulator. No accepted packet is lost, but a very small `limits.switch_store` may fill meanwhile. Give the links between nodes queues of a megabyte or more.
