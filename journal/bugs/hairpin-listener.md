+++
status = "mended"
+++

# hairpin-listener: a tenant that listened to one of the tier's own VIPs was never told of a death

## How it showed
In an independent test, about 65 of 200 such listeners got another public port with no error, and most of them another backend.

## Cause
The balancer's successor refused the stream, so the NAT's flow timed out. The client's next packet got a new port, and went to a slot that had no orphan for it.

## Fix
A successor that refuses an orphan's packet for a port of the pool also sends that port an ICMP error, in the name of each of the backend's VIPs. The NAT passes it to the tenant. If the NAT's slot has failed over too, it notes the error as an orphan's packet, and refuses the client once.
The errors stop once the balancer has refused that client itself, so they do not reach its next flow. [One case is left](renumbered-hairpin-listener.md).

## Cost
One error a second for each such stream and VIP, and one digest.

## Tests
- `so_is_a_tenant_that_listens_to_one_of_the_tiers_own_vips` in `crates/flows/tests/slot/listeners.rs`
- `a_tenant_that_has_been_refused_is_sent_no_more_errors_for_the_old_stream` in `crates/flows/tests/slot/listeners.rs`

The simulator has no router that hairpins, so it cannot draw this.
