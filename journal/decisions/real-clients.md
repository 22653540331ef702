# Judging real clients by a capture

[The test with real clients](../../docs/real-clients.md) sends the kernel's own TCP through a tier. TCP hides loss and reordering, so
matching hashes prove little. The test therefore compares captures: each flow's packets, less the fields that translation changes,
must leave the tier in just the sequence in which they entered.

The difficulty is to keep the kernel's own faults out of it. These were reasoned about in advance, and the test was
not run without the precautions.

- A veth queues a packet on the sender's CPU, and TCP sends from several, so the link itself can reorder. The captures
  are taken at the tier's end of each link, and GRO is on there, which gives the link a single queue. The capture's
  order is then the order in the switch's socket.
- Without root a switch may get a small socket buffer. Receive windows are capped at 32 KiB so that no burst exceeds it.
- tcpdump can miss packets itself. The test fails if it did.

The route to the far host has an MTU of 1280 that neither end knows, so every bulk transfer depends on an ICMP error
getting through the NAT or the balancer.

**Measured.** Six runs passed, of about 85,000 packets each: as root, under `unshare -Urn`, as `nobody`, and pinned
to two cores and to one, mostly on a machine with more runnable threads than cores. Two earlier runs without root
failed before any traffic. We had assumed that `tcpdump -Z root` changes nothing; as uid 0 it always sets its groups,
which a user namespace does not allow. The script now takes another uid there, and keeps its capabilities.

## One packet missed

`make test` once failed because tcpdump had counted 33,667 packets and written 33,666. That capture was not kept. We
found two ways to get such a count, and neither involves the tier.

- **At the start.** tcpdump counts what arrives before its filter is set, and then leaves it out. A link that has just
  come up carries IPv6 neighbour discovery. With no tier and no clients, 4 of 600 captures were short in this way.
- **At the end.** tcpdump was killed two seconds after the clients, and takes packets once a second. Each host's third
  IPv6 router solicitation comes 11 to 13 s into the clients' 12 to 14. With the kill aimed at that moment, 9 of 30
  captures were one short, and a second capture showed the solicitation in all three that it watched.

So a capture now begins before its link has a carrier. At the end the hosts' devices go down, then the tier, and then
a last packet is sent on each link and awaited in the file. None of 1,200 captures begun and ended in that way was short.

## Clients that ended first

On a swamped machine the upkeep outlasted the clients, which ran for twelve seconds, and the test failed for that alone. They now run until the tier has settled
and ping has had its 2,400 answers. nginx follows each file with more until then, and iperf3 and ping are interrupted. An interrupted iperf3 exchanges no results,
so its server must have heard of the end instead, on the same idle connection. The TCP server is stopped meanwhile: in 2 runs of 8 it met its streams' resets first, and gave up. With 21 s added to the upkeep, the old script failed and the new one passed.
