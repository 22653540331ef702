# Ports need not rest for everyone

**The problem.** A closed flow kept its record and its port for two minutes, and an heir rested whatever ports a dead owner might have had.
Scenarios hid the cost with a rest of 2 s. At the default, Harborline's tier needed 30 million ports of its 24.6, and kept four ended flows for each
live one. [Halves](port-blocks.md) let an heir take NAT TCP only below a third of the pool, and were the hardest part of the protocol.

**The idea.** Ferry passes a reply only from its flow's own remote end. So an ended flow can be confused only with a new one to the *same* remote end,
and TCP's numbers can tell even those apart.

- A closed record lasts 2 s. After it there are nine bytes: a digest of port and remote end, and a deadline.
- An heir hands out any port at once, and [checks TCP's numbers](../../docs/design/failover.md#tcp). Halves, spilling and vouching are deleted (336128c).

## Against the old design

The old one is b04e135. Every packet was checked, and no run had a violation. Only the full size ran on an idle machine, of 32 cores.

| `harborline-aged` | refused | bytes a flow | settled in | runs |
| --- | --- | --- | --- | --- |
| full size, old (measured earlier, on another machine, with a `linger` of 16 ms) | 5.8 million | 449 | 3.2 s | 1 |
| full size, new, at 0ed1804 | **0** | 164 to 165 | 1.6 to 4.6 s | 5 |
| the same with a `linger` of 16 ms | **0** | 163, 164 | 1.4 to 1.7 s | 2 |
| a sixteenth, on 3 → 5 instances, old | 359,290 | 472 | 1.0, 1.2 s | 1 |
| new, with digests in a hash map (9c8d07a) | 0 | 193, 191 | 0.9 to 1.2 s | 2 |
| new, with digests in a sorted block (3158e5a) | 0 | 169 | 1.2 s | 1 |
| the same, with an index that grows by a quarter and not a half (1be2807, taken out) | 0 | 168 | 0.6, 1.4 s | 1 |

The old figures for memory add up each instance's own peak, with the program's pages in each, so they are not quite the same measure.

**The aims of 160 bytes and of settling in 1 s are missed, and the scenario fails.** All five runs at the default `linger` broke `max_pause`, with pauses of 61 to 76 ms and
packets held up for 104 to 204 ms. With 16 ms one run passed, and the other had a packet held up for 84 ms. The 264 processes use 27 of the 32 cores
on average at the default, and `harborline-5mpps`, which has no aged tables, fails there too. A move still carries 1.4 records for each live flow,
since a silent UDP flow keeps its port for its whole timeout.

| an owner killed, 70% of the pool in use, 61% of it towards one remote end | refused | SYNs that met an old connection |
| --- | --- | --- |
| one of three, old | 21,960 | |
| one of three, new, six seeds | 0, 4, 28, 0, 3, 1; none by an heir | 1,159 to 1,352 |
| one of six, new, three seeds | 0, 0, 10; none by an heir | about 1,300 |
| one of seven, old | 6,270 | |
| one of seven, new, five fresh seeds | **0** | 558 to 643 |

**Two wrong guesses.** We wrote that scenario with three instances, and it passed once and then failed on four fresh seeds of five. The heirs refused nothing. But the
dead owner's clients connect again with new source ports, and so in every slot, which takes the *survivors* from 70% to 93%. Slots begin to
fill at 88%, and a slot cannot borrow a port. So that is a limit of ports that belong to slots, and it is kept in `make limits`. Six instances failed too. As far as we can tell from the code, that
is the same case: slots are dealt out in turn, so all the dead ones were in one of the runner's two shards, and a client connects again within its shard. The scenario now has seven.

## What an heir cannot check

UDP has no numbers. An heir refuses it for a timeout, and [watches for streams](orphans.md), but a frozen owner may wake later still and send one
query from a port that is by then another's. With DNS taken again after 5 s, that is no longer far-fetched. So each heir prefers another quarter of the
ports towards each remote end. It needs only a count of deaths in the table, and it is only a preference: a hard rule would leave one remote end a
quarter of the pool. It fails if a quarter was exhausted towards that remote end, or after four deaths, or by chance after a restore, which may not know the count.

## Eighths, in opposite orders

Quarters had two faults. An owner that had worn out its own spilled at random into its heir's, so slow DNS answers reached other tenants. And a refusal towards a worn-out remote end
tried 288 ports, twice, so one tenant could stop a worker. One search mends both (1fc8ac9): it takes the parts in an order, and tries twelve ports of each. Single runs, on four cores:

| | before | after |
| --- | --- | --- |
| 24,000 queries on one address, a kill, 24,000 more; late answers that reach another tenant | 3,202 | 0 |
| 150,000 refused queries a second: the worker is busy | 100% | 60% and 67% |
| meanwhile, of 10,000 new flows to a VIP | 3,614 pass | all pass |

The same queries at a slot that is merely full kept the worker 40% busy. So this only raises the price of the attack. It takes a quota to end it.

The orders were only reasoned about. Quarters in a cycle, with the next heir's last, meet as soon as the heir needs a second one. Quarters in plain opposite orders make a second heir begin just
where the first owner did, and two deaths at once are common. With eighths, the last two can be swapped: neighbours still share nothing up to three quarters, and four owners each begin elsewhere. What
is lost is that those four now keep apart for an eighth each, where it was a quarter.

An heir now so seldom picks a dead owner's port that the runs with three instances met two old connections at most (`challenged_syns`). The checks of TCP's numbers rest on their unit tests.

**Three instances and a full pool**, as `survivors-of-a-full-pool`, is in `make faults` again, and does not always pass. Of three batches of fresh seeds, 5 of 5, 4 of 5 and 5 of 6 passed. Seed 978307693 refused one connection, and 938305732 three.
The first we looked into: it was a survivor's, for want of a port.
In a model of one slot of 1,000 ports, with this traffic, the first refusal comes at 987 ports in use, and an exhaustive search does no better. Giving the latest freed ports to other remote ends first would make it 999.
That is half a standard deviation of a slot's load, so it would make failures rarer and not end them, and it would undo the order above. It was not built. The cure is for a slot to borrow ports.

### Larger slots

No port was being wasted: the refusals were chance. A slot with a mean of 900 flows has a standard deviation of 30, and the fullest of 85 is some 2.5 of those above the mean. That spread shrinks
with the square root of a slot's size. A model of the scenario's arrivals and departures, with no packets, counted
the runs of 4,000 in which some slot passed a limit:

| ports in a slot | over 98.7%, where refusals begin | over 99.9%, with the best choice of ports | over 100.9%, if closed flows also gave up theirs at once |
| --- | --- | --- | --- |
| 1,000 | 1,752 | 621 | 238 |
| 1,506 | 352 | 78 | 17 |
| 2,000 | 63 | 9 | 1 |

The model is too gloomy, since 2 real runs of 16 failed and not 7. But size does more than both of the other changes, and needs no code. So the default now leaves each slot 1,500 ports. That is the most that
still gives Harborline's 384 addresses 16,384 slots. The number of slots is a power of two, so this scenario's get 2,000, and it passed on five fresh seeds of five. Five runs prove little, since the old
default would have passed them half of the time: the evidence is the model, and a test of real slots that fails with 1,000 ports each.

It makes refusals some 30 times rarer here, and does not end them. A pool of 3, 6 or 12 addresses had 1,500 ports in a slot already, and gains nothing. A pool of 2, 4, 8 and so on has half as many slots
to balance with, and so has its scenario, unless that leaves a worker under 16. Figures from before this change were taken with the old numbers.

## Where the bytes go

A record grew from 48 bytes to 52: two for [its timeout](orphans.md#timeouts-that-change) and three left for a VNI, less one saved on window scales. It has a fixed
width and no padding, and moves as it lies. In `examples/cost`, on a busy machine, alternately:

| | before | after |
| --- | --- | --- |
| export and import of a record | 59 + 117 ns, 83 + 144 ns | 7 + 80 ns, 8 + 84 ns |
| bytes on the wire | 35 | 52 |
| a plain packet | 56, 63, 102, 116 ns | 61, 70, 138, 118 ns |
| opening a flow | 480, 621, 781, 871 ns | 471, 591, 1,212, 1,061 ns |
| memory for a live flow, in slots of 730 | 65 bytes | 81 bytes |

The later two of each four had the sorted block and the slower-growing index, and a much busier machine. The last row is a real cost to a tier with no
ended flows: four bytes of record, and the rest in part-used pages and the holes that small blocks leave.

**Memory had to go back to the kernel.** A source kept the heap that its slots had left, so a tier that grew from 40 to 64 held 1.4 times its
tables. Chunks of 32 records lay mixed in the heap, where no page comes free.

- *One block a slot, in the heap* (9d237ad) was worse: 103 bytes a record against 65, since blocks that grow in step leave holes that none fits.
- *A lower `mmap` threshold* gave 85 at 16 KiB and 73 at 8, but would map and fault every buffer of that size too.
- **Chosen:** a block of more than a page reserves 128 KiB, which glibc maps by itself. What is not touched costs nothing, and instances turn huge pages off to keep it so.
- *A hash map of digests* takes 15 bytes an entry here, up to 23 just after it doubles, and cannot be given pages that way. The sorted block takes ten, is
  found by interpolation, and is appended to by a move.
- *Trimming the heap*, *Bloom filters* and *a few digests for each port* were only reasoned about. The first takes the allocator's lock for too long. The others
  must be sized for a rate, and refuse connections when it is wrong.

## Room for what comes next

Every record enters by `Slot::insert` and leaves by `end_flow` or a patch, so a count for each host can be rebuilt by a move and need not travel. A port is chosen
from a list of preferences and a test of each candidate, so "this host's address first" is one more preference.

## What it costs

- One remote end can still be reached only about 500 times a second for each public address.
- A search gives up after 288 free ports that are held down, so a refusal towards a worn-out remote end can come a little early.
- Late packets of a closed connection pass for 2 s, and not two minutes.
- `ferry who` must name two flows for a while after a death, and for another remote end a port may change hands within seconds.

**The simulator found one defect**, in one seed of 48,000. After a late copy of the client's SYN, any SYN-ACK passed, on the theory that the client had begun again.
One that was nine seconds late, and another client's, did. A copy is now told from a new SYN, and the answer to a new one must match a byte of its number.
There is no room for more, so one stray SYN-ACK in 255 would still pass during a true restart. ([It has the whole number now.](../bugs/stray-syn-ack.md))

**The audit found another.** Before the server's SYN we dropped, in silence, any segment that acknowledged the client's SYN and was no SYN itself. After a late
copy of a SYN, that is just what the backend of an idle connection sends, and it got no answer. Such a segment is that client's own, and now passes.
