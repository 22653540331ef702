+++
status = "open"
severity = "low"
breaks = ["D36"]
harm = "delay"
summary = "A link to a next hop that has just become full queues packets for a second or more before it drops any."
when = "Traffic first exceeds the link from an instance to a next hop."
effect = "That next hop's packets queue for a second or more before any is dropped, and for up to 5 s if the traffic comes in bursts."
remedy = "Give the link room for the peak."
+++

# slow-to-drop: a link that has just become full queues for a second before it drops

The fix of [egress-drops](egress-drops.md) brought it.

## How it showed
From outside, in the case `full-link:queue`. A link of 100 Mbit/s to a next hop was offered 200. Packets waited for up to 394 ms, and only later for 30. Row D36 of [the promises](../../tools/promises/README.md) says that a full link drops after 20 ms.

It can take longer. At 950b9b53 `full-link:drain`, which offers a fifth too much for 3 s, had so few drops that it took its link for never full, and gave no verdict on order.
In six more runs beside builds, with that condition taken out, packets waited for 400 to 480 ms. Three had dropped none after 3 s, and all six kept their order. The sender fell up to 4% behind there, and each pause of it may let the queue shrink at a look (reasoned).
Without builds, eight runs at 950b9b53 had dropped 555 to 749 by then, and eight at 6604b81c 221 to 796.

Health checks wait in that queue too, but [no longer fail for it](checks-behind-queue.md).

## Cause
A path drops only once its queue has not shrunk at four looks running, 250 ms apart. Until then a worker cannot tell too much traffic from the burst that ends a hold or a stall, which it must not drop.

## Fix
Two were tried, and each loses accepted packets, which rank above time.
- **To drop after 20 ms from the start** keeps the queue short, and fails the tests of the older bug. Packets' ages cannot save it. When another worker's backlog takes three quarters of a link for half a second,
  this worker's packets are all fresh, and it sees just what it would if the link were full. So no rule that goes by one worker's knowledge can both drop after 20 ms and lose nothing there.
- **To let a look at which the queue has shrunk take off one strike, and not all,** finds a link full though its traffic pauses. But two backlogs that come half a second apart then make four strikes, on a link that has room (worked out for the test's traffic).

Workers that share a link would have to tell each other of their backlogs, and even then other traffic could do the same. That was not tried.

## Cost
None, as nothing has changed.

## Tests
`fresh_packets_are_not_dropped_behind_another_workers_backlog` and `nor_is_a_backlog_that_comes_soon_after_another` in `crates/node/src/driver/egress/tests.rs` are what a fix must not break.

Expected to fail: `a_link_that_has_just_become_full_keeps_a_short_queue_too` and `and_so_does_one_whose_traffic_pauses_now_and_then` in `crates/node/src/driver/egress/tests.rs`.
The second has the excess of `full-link:drain`, and one pause of 50 ms in each second. That such pauses are why that case saw too few drops is not known.

## Known issue
When traffic first exceeds the link from an instance to a next hop, packets for that next hop queue for about a second before any is dropped, or for three or more if the excess is slight and uneven, so they can be delayed by several hundred milliseconds instead of 20. Other next hops' packets do not wait. Give those links room for the peak.

## Review
Found by the check from outside. Nobody else has looked at it.

## The conditions in full
When traffic first exceeds the link from an instance to a next hop, packets for that next hop queue for about a second before any is dropped, or for three or more if the excess is slight and uneven, so they can be delayed by several hundred milliseconds instead of 20. Other next hops' packets do not wait. Give those links room for the peak.
