# IPv6 VIPs and backends

**Problem.** Ferry carried only IPv4, and every peer balances IPv6. A flow's record is 63 bytes, fills a cache line, and has four bytes for each of three addresses. IPv6 needs 36 more, and
an IPv4 flow was to get no larger, and its packets at most 10% slower.

## Options

Only the last was built. The others were judged by reading the code, so they have no measurements.

| option | why not |
| --- | --- |
| One record with 16-byte addresses | 99 bytes, so two cache lines for every IPv4 flow. |
| A second record type and table, with the slot generic over the family | Probably the fastest for IPv6. But every function of a slot becomes generic, and the limits, shares, expiry, sweeps, walks and patches must each cover two tables. |
| A 32-bit hash in the record, and a refusal when two collide | A million clients with one source port, as in NTP, would have one in 4,000 refused. |
| **An alias from 224.0.0.0/4, unique in its slot** | Chosen. The record, the table and TCP tracking are unchanged. IPv6 pays with cache misses in a second table. |

An alias may go to another address once its flows have ended. My first plan hashed aliases into the notes of lost UDP flows. A displaced address would then have missed its note, and
been remapped in silence. So the notes use real addresses.

A move needs no list of aliases. Every removal is exported before any record, so an alias is free in the copy before it comes again with another address.

## Other choices

- **Barrier pings go to `ff02::1`**, in a frame for the route's MAC. A next hop's IPv6 address is in no setting, and a tier without IPv4 addresses cannot ping in IPv4. Linux answers.
- **A reassembled packet keeps its Fragment header** between switch and worker, which marks it as one that may be cut again. It leaves in pieces of 1,280 bytes, since its sender could not lower any size that the tier chose.
- **Addresses in format 7 carry their family.** That adds four bytes to each in messages. The readers of formats 1 to 6 convert.

## Measurements

`cargo run --release -p ferry-flows --example cost`, old and new in turn on one core of a busy EPYC. Times are medians in ns, with the range. The ratio is the median over the pairs.
This covers the slots alone: no whole switch or worker was timed.

| IPv4 | 300,000 flows, 11 pairs: before | after | ratio | 2,000 flows, 20 pairs: before | after | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes a flow | 95.8 | 95.7 | | | | |
| Fast path | 100 (87–105) | 108 (81–111) | 1.07 | 64 (56–67) | 70 (58–72) | 1.08 |
| Slow path | 615 (543–656) | 663 (545–678) | 1.04 | 113 (90–118) | 122 (94–126) | 1.08 |
| Opening | 1,272 (891–1,412) | 1,262 (942–1,332) | 0.98 | 641 (510–731) | 636 (581–741) | 1.02 |
| Steering | 33 (27–34) | 31 (25–32) | 0.94 | 33 (30–35) | 31 (28–32) | 0.94 |
| Import | 107 (90–115) | 112 (81–115) | 1.00 | 90 (79–108) | 94 (73–135) | 1.01 |

So an IPv4 packet does cost 6 to 8 ns more here, though I had expected nothing measurable. A profile shows most of it in the lookup of a VIP, which now takes either family. The benchmark repeats
each segment, so every packet to a VIP looks retransmitted and asks whether its backend drains. Traffic in order does not ask, and was not timed.

| step | effect on the fast path |
| --- | --- |
| An IPv6 fast path | IPv6: 960–1,730 ns by the slow path, 520–970 by this |
| Looking aliases up for a whole batch first | IPv6: 350–570 ns |
| VIPs keyed by two integers | IPv4 ratio at 2,000 flows: about 1.11 to 1.09, within the noise |
| `#[cold]` on the IPv6 calls | IPv4 ratio: 1.09 to 1.08, and 1.10 to 1.07 at 300,000, within the noise. IPv6: 597 ns in one run. |

An IPv6 flow takes 126 bytes, and 111 in a move. Its packet costs about five times an IPv4 one in a large table. If most traffic becomes IPv6, build the second record type.

## What went wrong

- A tenant on its own VNI got no answer to a solicitation from a link-local address, to which no route leads. Its MAC address now names the tenant. `ipv6-narrow-route` fails without that.
- The fuzzer found, after 289,000 inputs, that later fragments were dropped if an extension header followed the Fragment header. It also found an IPv4 patch whose slot had given up on a future moment, which is now refused.
- `ipv6-too-big` at first drew no Packet Too Big, because a switch cuts offloaded segments to 1,280 bytes. The case now turns offloads off.

The simulator's IPv6 seeds have no fragments, extension headers or alias collisions. Slot tests, fuzzing and `tools/balancer-cases` have those. `ferry-lab` sends no IPv6.

## Review

A review read every place that pins, counts or resolves an alias, and found no way for a packet to reach another client. An IPv4 packet with a multicast address is dropped at the switch. An IPv4
error can quote one, but an IPv6 key has two. Formats 1 to 6 convert every address whose type changed, and the NAT log and the API are text, which is the same. It found four faults.

- **A tier with no IPv6 answered neighbour solicitations for any address**, and so would have drawn a shared segment's IPv6 traffic to itself on an upgrade. It now answers only on a side, or for a
  tenant, that has an IPv6 route or lists the address.
- **Such a tier also steered IPv6 to its workers**, and counted it under other reasons than the released `not_ipv4`. Its switches drop it again.
- **Validation accepted tables that no frame could carry**, about 30 MB by arithmetic, even with no IPv6 route. No node could then have joined. Counting IPv6 twice gave way to one limit of 9 MiB
  on the encoded configuration, which takes 131,072 plain routes and lets three copies fit one write to the log. The table also lists all that the latest change removed, so that is now bounded too, and a removed
  tenant loses `::/0` in place of each IPv6 route. A frame grew to 32 MiB, since slots, members and removals at their limits pass 16 MiB by themselves. The size is checked only where a
  configuration is asked for: if nodes checked it, a table one byte over would be refused by all of them.
- **IPv4's fast path had lost its time in one question**, whether a retransmission's backend still serves. A set of all IPv4 candidates answers it in one lookup.

The same benchmark, with the builds in turn on a busy machine. Each figure is the median of the ratios to the build before IPv6. The times of one build ranged by half, so the last column, with its few rounds, is rough.

| build | fast path, 2,000 flows, 25 rounds | slow path, the same | fast path, 300,000 flows, 9 rounds |
| --- | --- | --- | --- |
| As reviewed | 1.11 | 1.10 | 1.04 |
| A branch on the family, with the same lookup (dropped) | 1.09 | 1.09 | not run |
| The set of candidates | 1.00 | 1.01 | 0.93 |
