# The flow table

A slot has about 730 flows and 1,500 ports, but may have 10 flows or 100,000. The aims were 70 bytes a flow, 45 ns
a packet at 300,000 flows, no stall while growing, and a hand-over whose cost follows the changes alone. The memory
aim is met. The time was about twice the aim, and a [short way](shortcut.md) for the common packet came later.

## What was built

A record is 48 bytes and covers both directions. Records lie in chunks of 32, so growth copies none. One index finds
them. Its buckets are a cache line each, with 15 one-byte tags that are compared at once. A balanced flow has one
entry, under the client's address and port, which also reveals a client that reaches one backend through two VIPs. A
translated flow has a second, under its public port. A larger index is filled 256 records at a time, while the old
one answers for the rest. Each chunk knows its earliest deadline, so a slot with nothing due costs one comparison.

A slot moves as a series of *patches*, each with the flows that have been added, changed or removed since the last. Deadlines are
readings of the slot's own clock, which travels in every patch. Patches name flows by their keys and never by their places in the
table, and every removal goes before any record. So a copy never holds a port or a key twice, and can refuse a patch that would
make it do so.

## Measured

`cargo run --release -p ferry-flows --example cost`, on a 2.3 GHz Xeon VM. Packets are drawn evenly over the flows,
and times are those of the median bundle of 64. **Other work kept the machine busy throughout** (load 13 to 90 on 32
cores), and whole runs differ by a factor of two, so each figure is the range over all runs.

| what | figure |
| --- | --- |
| memory, 730 flows a slot / 100,000 in one / 10 a slot | 64–65 / 62 / 225 bytes a flow |
| classify and process, 300,000 flows, two prefetch passes | 87–173 ns |
| the same with huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 79–165 ns |
| the same with no prefetch | 317–505 ns |
| 3,000 flows, all in the cache / 3 million flows (one run) | 50–101 / 310 ns |
| finding a packet's slot, as a switch does | 32–55 ns |
| a flow's first packet: median / worst while one slot grows to 100,000 | 0.4–1.8 µs / 0.7 ms |
| a record in a patch: size / export / import | 35 bytes / 70–190 ns / 190–430 ns |

Real sequence numbers take more room in a patch than the example's small ones: up to 16 bytes more.

At best, then, 50 ns are instructions and 40 are waiting for memory. Tried against that:

- **Prefetching records 4 or 8 packets ahead**, so that the wait hides behind other work. We expected this to win. Taking
  turns in one process, it lost to two whole passes every time: 184 ns against 152, and 96 against 88.
- **One flat array of records**, with no pointer to a chunk. In one process it took 87–138 ns against 95–153, but 86
  bytes a flow against 64, since arrays that grow leave holes in the heap. It also copies as it grows. Not taken.
- **Chunk pointers apart from the chunks' other fields**: 1–3% faster. Not worth a second list.
- **Summing checksums in memory order, and one update for the addresses and the TTL**: 52 to 50 or 51 ns, which is
  within the noise. Kept, since it takes no more code.
- **Moving one chunk a step into a larger index** was a mistake. A slot that stopped growing kept its old index, which
  is not prefetched, and that took an eighth of the profile. A step is now eight chunks.

## Only reasoned about

- `hashbrown` cannot be prefetched and rehashes all at once. An array from port to record costs by the port and not by
  the flow, and depends on positions in the pool.
- Each slot has a bitmap of its ports in use. Without it, each SYN to a full pool would search the whole index.
- The bitmap is only a guide: a chosen port is checked against the index. So a destination can take flows on an address
  that it has not heard of. Recording blocks of ports ahead of use would only narrow the range that is drawn from.
- A closed flow keeps its whole record. A smaller one would need a second table and a second search on every miss.
- A half-open connection counts as a flow and is never evicted. A SYN flood is therefore bounded by the flow limit, and
  can hold the table or the pool full for `tcp_transitory`. Closed flows count only beyond 4,096 a slot and 8 for each
  open one, which bounds a flood of SYNs and resets in the same way.
- A table does not shrink. It is packed afresh whenever its slot moves.

## TCP windows

A segment must lie between one window before what the other end has acknowledged, and one window after what its own
end has sent. Only a reset at exactly the expected number closes a flow; another in the window passes, and shortens the
timeout until an end speaks again.

We tried this on Linux's own TCP, through TUN devices and a throwaway relay that lost 1% of packets, doubled 1%, delayed
5%, and moved a slot on every turn. A run had 1,200 connections, translated and balanced, with aborts, keep-alives and
readers that stall. Every transfer was right in every run, but our guess that one window back is enough was wrong: 192
of 230,000 packets were late copies from further back, and were discarded. TCP did not mind, but a promise of no loss
does. Such stragglers now pass from up to 16 MiB back, and change nothing. So do the resets that answer them, of which
a later run discarded 12. Three runs since then discarded nothing, and left as many connections open in the table as
at the servers (3, 2 and 8), as a lost reset would.

## A late SYN at an heir

Until the server had answered, every segment passed, since there was no window to check. That let a connection be remapped in
silence. In the simulator's seed 2865 a SYN waits in a frozen switch, its second copy opens the connection through another, and
the owner dies. The switch thaws, the first copy opens a flow at the heir, and the client's data behind it leaves from a new port.
Had the server answered that SYN, the data would mostly have been dropped as outside the window, and the client left waiting for
`tcp_transitory`.

A client in a handshake can acknowledge only the server's SYN, so anything else but a SYN or a reset now gets a reset, as from a
real end (RFC 9293, section 3.10.7.4). The record stays, since the segment may be forged. Refusing all SYNs for a while would
close the hole too, but an heir would then take no new TCP (only reasoned about).

The simulator had been drawing this all along, and excused whatever a reopened flow did. It now asks that a client's data pass only
after the server's SYN has, with no death of the owner in between. That failed 1 of 5,000 seeds before the change, and none after it.
