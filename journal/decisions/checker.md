# The generator and the checker

## The problem

A run must offer up to 25 million packets a second over 12 million flows, as real TCP and UDP, and judge every one of them, on the
cores that the tier is using. It must also be right when packets take seconds, when owners die, and when the tier is overloaded,
because those are the runs that matter. The *generator* plays both ends of every flow, and the *checker* looks at what comes out.
Their work is split over threads, called *shards*.

## What was chosen

**A ledger, not counters in each flow.** Each packet carries a serial, in TCP's timestamps option so that SYNs and resets
have one too. Under that serial the shard keeps what was sent, when, and by which switch. Whatever comes out is compared
byte for byte with what that entry implies. A counter for each flow and direction would be smaller, but it cannot say
*when* a lost packet was sent, and the excuses depend on that. It also cannot tell a reroute from a reordering. In the ledger
each entry points at its predecessor, and a packet that comes out marks those that it has overtaken. (Reasoned, not measured.)

**Shards by slot.** A shard opens only flows whose slot leaves its index as remainder, and the tier picks next hops by the same
remainder. So shards share nothing, and a packet is timed by the clock that sent it. Finding such a flow costs a few hashes. Flows
are ranked by how busy they are, the ranks are dealt to the shards in turn, and each shard offers its ranks' share of the packets.
So the hottest flow is as hot as with one shard. Port conflicts between shards need no exchange: a port belongs to one slot, so
the checker reports any port from outside the flow's slot, and every other conflict is then local.

**Seats, not timers.** There is a fixed row of seats, one for each live flow, and a new flow takes the seat of one that ends. A
seat's position gives its share of packets, and its flow's chance of being the next to end. That chance varies a thousandfold and
so gives lifetimes a heavy tail. No flow has a timer, and `flows` is steady by construction.

**Delays by slot and phase, slow packets one by one.** Which slots moved is known only afterwards. A histogram for each slot,
switch and moment would be too large, so for a prompt packet we keep only its slot and its *phase*, the time between two steps. A
prompt packet through a faulted switch therefore stays in the ordinary percentiles. It cannot hide a slow one.

## What went wrong

- Overdue packets were first found by binary search. When one worker was offered 8 Mpps and fell behind, that search took 77% of
  the shards' time, and they offered 3.3 Mpps. With a bitmap and a count for each 64 serials (and huge pages, in the same change)
  they offered 7.2 Mpps. A checker must not slow down when packets are late. It still does somewhat, since late entries are out of
  the cache.
- A shard that was behind sent up to 1,024 packets for each 512 datagrams that it read, and so could overflow its own socket. It
  now reads first.
- A port's rest after a close (`port_hold_down`) was first counted when the last FIN came out. A FIN that the tier had processed
  and our socket had dropped then made a rightful reuse look like a conflict. It is now counted from when the FIN goes in.
- With a switch frozen for longer than `udp_timeout`, mappings rightly expired while their servers kept sending, and replies reached the
  port's next holder. Servers now fall silent when their clients have, and a reply that outlasts its flow counts as lost, not corrupted.
- A sudden step in `flows` sent its handshakes at once, 8% over the packets asked for in one test. They now stay within `pps`.
- Foreseen, not met: a reset sent on a flow whose owner has died can be neither delivered nor answered. So an end resets only in
  answer to a packet.

## What it costs

The aim was 150 ns a packet, out and back. It is missed. These are CPU times of the shards' threads, kernel included, each from
one short run on a machine that other work kept at a load of 30 to 220 on 32 cores; there is no figure from a quiet one yet.

| traffic | shards | cores | ns a packet |
| --- | --- | --- | --- |
| first version: 3 Mpps of 64 bytes, 300,000 flows | 2 | 1.12 | 370 |
| first version: `eighth`, 3.25 Mpps of mixed sizes | 4 | 2.51, 2.57 | 770, 790 |
| `eighth` | 4, 3, 2 | 2.40, 2.20, 1.74 | 740, 680, 540 |
| `eighth`, at a load of about 30 | 4 | 2.01 | 620 |
| `harborline-5mpps` with no steps; nearly half of its packets open or close a flow | 4 | 2.67 | 530 |
| `harborline` with no steps, 25 Mpps | 10, 12 | 7.86, 8.10 | 310, 320 |

The kernel has half of that in `eighth`, and a quarter in Harborline. The run with 10 shards passed, and the one with 12 overloaded
the machine. Twelve million flows fill in 3 to 5 s (8 and 18 s before), are swept in about 3 s, and take the runner 1.8 to 2.8 GB.

### Making it cheaper

To see the shards' own work, one was run against a stand-in for the tier, in the same thread and on a simulated clock. The same
binary varied 1.7-fold from core to core, so the two versions shared one core. These are ns a packet in the median turn.

| one shard of | before | after | its fill, before | after |
| --- | --- | --- | --- | --- |
| `throughput` | 167 | 107 | 345 | 156 |
| `eighth` | 245 | 150 | 1,106 | 247 |
| `harborline-5mpps` | 361 | 242 | 2,314 | 551 |
| `harborline` | 235 | 164 | 2,788 | 716 |

The changes were made together, so their shares are known only from profiles.

- **Opening and ending a flow** made about ten cache misses, one after another. The index of addresses is now a table of
  cache lines that can be prefetched, new flows are drawn 32 ahead, and ending and forgetting go in batches.
- **Stalls.** Single turns took up to 8 ms. The suspects were the first touch of a huge page, a rehash, and a phase's new table.
  All that memory is now taken before the fill. In `eighth` the longest measured turn went from 0.85 and 6.6 ms to 0.22 to 0.25 ms
  in three runs; a run that shared its core says nothing. Real runs of `eighth` were still 7 to 20 ms late at worst, and twice 40 and 54 ms
  with fewer shards. In a trace of 7 s no shard was off its core, or went unsampled, for a millisecond, but some did ordinary work for
  3 to 9 ms on end. Why is not known.
- **Branches** that could not be predicted (on a packet's direction, on NAT or balancing, and inside the weighted draw of a flow) are now
  conditional moves, and a draw takes one random number.
- **Fewer shards under heavy load**: Harborline has 10, not 16. `eighth` keeps 4. With 2 they are 87% busy, and the tier's cost a
  packet fell only 3%.

A wrong guess: that spreading prefetches between packets would hide the misses. The time sits on the prefetch instruction itself,
presumably for the page walk of a virtual machine. Bursts of 4 to 256 are within 6% of each other, and 8 to 16 are best.
Prefetches are still 30% of the shards' own time, and no other line has more than a few percent. Longer sleeps between turns were
only reasoned about: they add to every delay.

### Falling behind

- A packet used to be overdue 250 ms after it *should* have gone in. A generator that late sent everything down the slow path, and
  stayed late. It now counts from the sending, and overdue entries are prefetched like the rest. Delays still count from the
  schedule.
- Settled entries counted against the limit of four million overdue. In a saturated Harborline, with delays of 14 s, packets were
  therefore given up while still on their way: 9.7 million "lost" against 1.0 million that switches had dropped, and 3,509
  "corrupted", which were resets for flows that the checker had then let go. Settled entries now make room. In the next such run
  nothing was corrupted, and the 204,964 lost were exactly the 195,903 dropped and 9,061 that the tier had refused and no rule
  excused.
- Still slow: when a tier drops a third of all packets, marking the overtaken ones follows a chain through cold memory, for a
  third of the shards' time. Such a run has failed already, but it may be called invalid instead.

## Limits

- Lost data is not sent again, and a receiver acknowledges the highest byte that has reached it, holes or not. SYNs and FINs are sent again.
- A size below the headers and the serial is raised to them: 52 bytes for TCP, 36 for UDP.
- A runner that reads seconds late keeps resending a SYN that has already come out. If the owner dies meanwhile, the heir rightly
  maps a later copy afresh, and the checker calls that a remap. Such a run is invalid anyway, so this has no excuse that could
  hide a real one. With the runner starved on purpose, all 287 "remaps" were such SYNs, and each flow then shook hands through the
  heir before it sent anything else.
- A flood's SYNs are checked like any packet, but nobody answers them.
- A removed backend is still accepted, because a late table may rightly pick it.
- A packet is given up after 60 s, or, with two million or more overdue in its shard, sooner; the finding then says so. A second
  copy of anything older than that is not noticed.

Later work on its cost is in [Making the runner cheaper](runner-cost.md).
