# slow-to-drop: a link that has just become full queues for a second before it drops

**Open.** The fix of [egress-drops](bug-egress-drops.md) brought it.

## How it showed
From outside, in the case `full-link:queue`. A link of 100 Mbit/s to a next hop was offered 200. Packets waited for up to 394 ms, and only later for 30. Row D36 of [the promises](../docs/promises.md) says that a full link drops after 20 ms.

It can take longer. At 950b9b53 `full-link:drain`, which offers a fifth too much for 3 s, had so few drops that it took its link for never full, and gave no verdict on order.
In six more runs beside builds, with that condition taken out, packets waited for 400 to 480 ms. Three had dropped none after 3 s, and all six kept their order. The sender fell up to 4% behind there, and each pause of it may let the queue shrink at a look (reasoned).
Without builds, eight runs at 950b9b53 had dropped 555 to 749 by then, and eight at 6604b81c 221 to 796.

## Cause
A path drops only once its queue has not shrunk at four looks running, 250 ms apart. Until then a worker cannot tell too much traffic from the burst that ends a hold or a stall, which it must not drop.

## Fix
None was tried. To drop after 20 ms again would bring back the older bug, and accepted packets rank above time. A worker might allow a longer queue only for as much as it knows to have been held up, since packets carry their ages.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_link_that_has_just_become_full_keeps_a_short_queue_too` in `crates/node/src/driver/egress/tests.rs`.

## Known issue
When traffic first exceeds the link from an instance to a next hop, packets for that next hop queue for about a second before any is dropped, or for three or more if the excess is slight and uneven, so they can be delayed by several hundred milliseconds instead of 20. Other next hops' packets do not wait. Give those links room for the peak.

## Review
Found by the check from outside. Nobody else has looked at it.
