# Who may speak for whom

Three defects had one theme: an address was taken for what it was not.

## A peer could use any VNI

The outside router could pass for a tenant. An entry of `edge.peers` now names its side. We thought of inferring the sides from the routes'
next hops, so that old files would be bound too. But a host may send to the tier and be no next hop, and an upgrade must not drop its packets.
So a bare prefix still works, and `ferry up`, `ferry config` and `ferry status` call it out.

A host gets the sides of *all* the entries that contain it. With the longest prefix alone, to add an entry could take a side away, and the two steps of a change
could no longer just add the old list to the new.

## Replies

20,000 forged packets drew 20,000 errors of twice their size, and one for an address that was not the tier's was answered from that address.
Now the same flood, over 0.8 s, draws 359. A stock `hping3` drew 5,000 for 5,000, and now draws 1,222 from two workers.

The bucket is each worker's, because workers share nothing. One for each remote address, as Linux also has, would be state that a forger fills.

The hard part is what *not* to limit. Promise 4 owes each of a dead owner's flows its reset, and to an heir they look like strays. Its wait for
ports is two minutes, but an idle TCP connection may speak after two hours, and a large tier may have more of those than the bucket allows (reasoned about, not measured).
So an heir answers TCP without limit for `tcp_established`. The price is that for so long its slots reflect a reset for each forged segment, though
never one larger than the segment.

Errors towards tenants and backends used to come from the far end's address, which was never needed: hosts go by the quote. Resets still must.

## A VIP's address that joins the pool

Validation refused to do both in one change, and told the operator to wait until the VIP's flows had ended. Nothing checked that. In two changes it
succeeded, the VIP's packets were steered as replies to a public port, and its connections were reset. The options, of which the last was built:

- *Refuse for one timeout.* A busy connection has no timeout.
- *Refuse until the workers report no flow of it.* That is a survey which must be right across moves and late workers, and the operator waits for the
  last client.
- *Refuse for ever.* Sound, and the address is lost.
- *Leave that one port out of the pool.* It costs one port in 64,000, nobody waits, and old and new tables steer alike, so no order among the switches matters.
  A pool with no such port takes the same path as before.

The table must then remember VIPs that are gone, which replies need too. It keeps the last 16,384, and all that are in the pool. A connection that outlives
that many later removals is not protected.

We went through the other changes. A public address cannot become a VIP, since none ever leaves the pool. Backends and tenants are known by their side, and not
by their address. Two VNIs could be swapped, and late nodes would take one side for the other: that is now refused. To take away a route, a peer or a
VNI harms the flows that use it, and is sometimes just what an operator wants, so it draws a warning and is not refused.
