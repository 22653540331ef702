+++
status = "open"
severity = "medium"
breaks = ["B8"]
harm = "lost packets"
summary = "An instance that gets slots in its first seconds loses large packets on a narrow path that sends no ICMP."
when = "A link to a next hop is narrower than the instance's own and sends no ICMP, and slots move to an instance that started under five seconds ago."
effect = "The moved flows lose their large packets for some seconds, and no counter shows it."
remedy = "Set the route's `mtu`, or let routers send ICMP."
+++

# moved-mtu: a new instance does not know the MTU that the tier has found

## How it showed
In an independent test, `ferry scale 2` followed an instance's start at once. About half of the flows lost their 2,000-byte datagrams for 3.5 s.

## Cause
A worker may get slots once each next hop has answered. Its search for the MTU starts from the host's figure, and takes five seconds.

## Fix
A move's offer could carry the MTUs that the source has found, for the destination to use until its own probes confirm more.

## Tests
Expected to fail: `a_new_destination_starts_from_the_mtu_that_its_source_has_found` in `crates/protocol/tests/rules/next_hops.rs`.
