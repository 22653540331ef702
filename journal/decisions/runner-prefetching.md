# The runner's cache misses and page faults

## The problem

On EPYC family 25 the runner took 278 to 304 ns a packet in `harborline`, or 7 of the 32 cores that it shares with the tier. Its 12 shards were each 50 to 70% busy, so one that lost its core was slow to catch up.
[The earlier work](runner-cost.md) had cut its instructions. The workload, the next hops, the checks and the counting of delay had to stay as they were, and they have.

A profile by instruction showed two things.

- **17% of its time was on the first read of a flow that it had prefetched** 16 to 32 packets before.
- Its shards took about 5,200 page faults in five seconds of a run. A lane (a shard's packets for another to send) grew in a burst, the socket's buffers were touched for the first time, and every 20 ms had a new histogram.
  A trace of turns found 18,000 more in the first half second, with turns of 20 to 30 ms.

## The roofline

A small C program did 18 ns of work on each of many random lines in 83 MB, as a shard does with its flows. The table was on huge pages. These are the nanoseconds that a miss added, on two cores, with the rest of the machine compiling.

| how the line is asked for | ns more |
| --- | --- |
| `prefetcht0`, in bursts of 16, one burst ahead: what the runner did | 18, 11 |
| `prefetcht0`, one between each two pieces of work | 29, 15 |
| `prefetcht0`, in bursts of 64, and of 256 | 38, 41; 47, 53 |
| plain loads, in bursts of 256 | 20, 14 |
| `prefetcht2`, in bursts of 256 | 16, 11 |
| **the same, and `prefetcht0` eight items ahead** | **12, 7** |

So long bursts into the nearest cache seem to be dropped, and those into the second level are not. `prefetcht1` was like `prefetcht2`.
Chasing one line in each of 16,384 small pages took 65 ns a step, and in 65,536 of them 197 ns, though they lay on huge pages. We infer that the host maps this machine's memory in small pages, so that each miss has a page walk too.

The runner now takes about 1,100 instructions a packet, which is 110 to 130 ns here. Two fetches of a flow add 22 ns, and the kernel 50 to 65. The floor of 110 ns in all was worked out for family 26 and 700 instructions, and **is far from met**.

## What was changed

| change | by itself |
| --- | --- |
| A whole batch of flows is fetched into the second level, and each into the nearest cache six packets ahead. So are seats, ledger entries, the index of ports, and lanes. A reset's keep-alives are noted 32 at a time. | 44 and 45 ns less against a stand-in for the tier (176 to 132, and 194 to 149), with both versions sharing one core. Less in a real run: see below. |
| Lanes, the sort's room, the socket's buffers and the histograms are resident before the fill. A lane is handed over when it is half full, so that it need not grow. | About 550 faults in 8 s, from 5,200 in 5 s. It takes about 15 MB more for each of Harborline's shards. |
| Each seat is looked up once, and each delay's bucket once. | 28 instructions, and 2 to 3 ns against the stand-in. |
| A turn begins no further read after 1.2 ms. It could read for about 3 ms. | Reasoned, and not measured alone. |
| At a tick of 4 ms, a shard offers 1.6 ms and sends 1 ms before the switches' turns, as at 8 ms. It had half of that, which is just what the work takes. At 2 ms it has 0.8 and 0.5 ms. | Likewise. |

One run at full size gave two shards to each of six ways of fetching. It had 1 s stolen, and passed. The runner was built without a profile.

| ns a packet | offering | judging |
| --- | --- | --- |
| `prefetcht0` in bursts of 16, nearly as before | 47.1 | 46.5 |
| **`prefetcht1` for the whole batch** | **42.8** | **38.1** |
| `prefetcht1` in bursts of 16, 32 ahead | 44.8 | 40.2 |
| in bursts of 4 | 47.1 | 42.6 |
| one at a time, 24 ahead | 49.9 | 45.2 |
| plain loads for the whole batch | 48.9 | 45.2 |

In the same run, sorting the lanes took 9.1 ns as before, 7.8 with `prefetcht1`, 7.5 with that spread over the sort, and 10.0 with no prefetch.

## The whole runs

All are `harborline` cut to 11 s, but for the first. The host's speed drifts, so the last column compares the runner with the tier in the same run.

| runner | tier | stolen, s | verdict | ns in the runner | in instance and switch | ratio | longest delay at rest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2421a3bb, at full length | the same | 19 | fail | 292 | 716 | 0.41 | 110 |
| 2421a3bb | the same | 1 | pass | 278 | 678 | 0.41 | 57 |
| the new fetching, with no profile or link-time optimization | 2421a3bb | 26 with the next run | fail | 283 | 772 | 0.37 | 43 |
| six variants, built likewise | 2421a3bb | 1 | pass | 237 | 596 | 0.40 | 33 |
| 7a204869, with a stale profile | the same | 95 | fail | 276 | 847 | 0.33 | 51 |
| b5758d7b, with a stale profile and a cheaper tier | the same | 2 | fail | 250 | 686 | 0.36 | 29 |

**So in real runs the gain is a tenth to a fifth,** with the changed functions' profile still missing. In the last run the runner sent its packets 9 ms late at worst, against 29 in the second.
The scheduler had changed too, so that is not all the runner's doing.
The builds with no profile lose about 15 ns in reading packets, whose code did not change. Each failure was for delay or for a slow scale.

## Mixed sizes and named tenants

With the sizes of `eighth`, 12 Mpps took 580 ns a packet in a profile, of which 269 were the kernel's. Two copies took 59 ns, and `post_alloc_hook` 44. The rest of the kernel's part is spread over the trips of 9,000-byte datagrams.
A bundle that leaves more than a sixteenth unused is not padded, and ends its run. Padding all of them, or filling them with other flows' packets, would save trips. Either would change what the switches receive, so neither was done.

Named tenants only lengthen the hash by which a new flow finds its slot. That was read from the code, and not measured.

## Wrong guesses

- **"`post_alloc_hook` is page faults."** It took 9 ns a packet with the faults and 7 to 15 without, and it grows with the bytes that are sent. By all signs this kernel clears each page that it gives to a datagram.
- **"Stores hold up later loads."** A loop with late store addresses took 2.7 ns against 2.5, so on this family too they do not.
- **Reordering the checker's short way,** so that the compiler need not load its fields again, saved 3 instructions and no time. It was not kept.

## What stands in the way

- No step has slack of its own: 250 instructions to offer a packet, 160 to write it, 220 to read it, 240 to judge it, and 65 to count its delay. Halving those would take a second, vectorized checker.
- Each flow is still fetched twice, for 11 ns each time.
- Opening and closing flows is about 25 ns of each packet, and no function has more than 5 of those.
- A shard still takes about five page faults a second. They are probably from the index's overflow, which is a tree.
