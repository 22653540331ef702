# The NAT log on a host with many instances: its lines are cheap now, and its syncs are not

## The problem

With the NAT log on, `harborline` failed and shed packets. [An earlier entry](nat-log-cost.md) had left the large tier as it was.
All figures are from 32 virtual cores of one busy machine, whose disk is a virtio device with one queue, and has ext4 with no journal. The runs are of `harborline` cut to 4 to 11 s.
Costs are ns for each of 25 million packets a second, so 40 ns are a core. The machine's speed varied by a quarter between runs, and the new builds had lost most of the compiler's profile.
So whole runs of different builds say little. The figures are sums of functions in a profile, or come from instances with different settings **in one run**.

## The roofline

The tier writes 400,000 lines a second. At 1 µs for each, to make it and copy it to the spool and the file, that is 16 ns.

A new flow cannot leave before a sync, and a worker opens flows in every tick. So 40 workers need 5,000 syncs a second at a tick of 8 ms, and 64 need 8,000.
A loop in C, with 40 threads that each appended 16 KB every 8 ms on the otherwise idle machine, gave these. The µs are the thread's own, without interrupts and the kernel's threads.

| | requests to the disk | sleeps | µs a sync | ms until it returns |
| --- | --- | --- | --- | --- |
| `write` and `fdatasync` | 4 | 5.9 | 159, 173 | 0.41, 0.42 |
| the same after one large `fallocate` | 3 | 4.9 | 149, 132 | 0.34, 0.30 |
| `O_DIRECT`, in whole blocks | 4 | 4.9 | 120 | 0.29 |
| both | 3 | 4.0 | 90, 87 | 0.21, 0.20 |

With compilers running beside it, to overwrite blocks that had been written before still took three requests, with `O_DSYNC` too: this kernel writes the inode in any case. `RWF_DONTCACHE` took six, and `POSIX_FADV_DONTNEED` changed nothing.
The disk took at most 13,000 plain syncs a second from 64 threads. So the floor for ordinary appends is about 35 ns with 40 workers, and 55 with 64.

## What each change gains by itself

| change | ns a packet | kept? |
| --- | --- | --- |
| Lines about IPv4 flows are put together without serde, and the clocks are read once for a batch. | The log's thread in user code: 24 to 10. The worker's formatting: 13.5 to 5. | yes |
| A filter of 512 bytes stands before the map of waiting ports, and the waiting flows are a queue and not a tree. | 19 to 5, and the allocator 15 to 10 | yes |
| A packet that the filter rules out stays on the inlined way out. | The two calls that it saves were 4 and 6. That was not timed afterwards. | yes |
| A waiting flow keeps its tenant's number, which was looked up by name among all tenants. | Not timed by itself. | yes |
| The wake-up brings the sync's time with it. Before, the worker heard of it after its poll, and took a second turn. | Not timed by itself. A turn is about 18, by the last row. | yes |
| The worker asks for a sync when it has read its rings, and not in each turn. The ends of flows ask for none. | Nothing at rest, where a pass is one turn. In an overload there were 13% fewer syncs, and the threads took 12% less. | yes |
| A busy file takes its next megabyte with `fallocate`. | **None:** its ten threads took 18.0, and ten others 18.7. Both slept as often. | no |
| All the logs' threads are pinned to the core of the disk's interrupt, or to three cores. | They took 40% less, but waited 1.4 or 0.15 ms for a core at each wake-up. The host had no more idle time. | no |
| A sync does not wake a worker whose tick comes anyway. | 18 less. But the longest delay of each half second was about 33 ms, against 28 with the wake-up. | no |

Commit 622be39f has those of the last four that are code, behind switches. The pinning was done from outside.

Two options were not built.

- **`O_DIRECT`** would save about a quarter of a sync. But a file must stay plain lines that only grow, so each sync would have to pad its last line. To a sector that is 2% more bytes, but a program that copies the open file could then read zeros from a page that it had cached during the write.
  To a page it is 12 to 20% more bytes.
- **One sync for the whole host,** of a shared file that is written ahead of the workers' own, would save nearly all that is left. It needs a further process, and a rule for when that is frozen. After a power cut, some lines would be in no worker's file.
  It would serve only hosts with dozens of workers on one disk.

## What is left

The logs' threads take about 55 ns, of which 45 are in the kernel, and the kernel's own threads take 8. The worker pays about 20 for lines and waiting packets, 18 for the turn after a sync, and about 20 for being interrupted.
That is about 120 ns or three cores, of which 90 go with the number of syncs and not of lines. A sync costs a busy host about three times what it costs the loop, since its six wake-ups cross cores, and each of those leaves the virtual machine.
When the host has time for a shorter tick, the workers sync more often, up to 250 times a second each.

At rest, at 20 Mpps, the longest delay of each half second is about 28 ms with the log on.

## Why packets were shed as a run began

It is not the fill, as we had thought. Five fills of the old build with the log on shed nothing. Two fills of the new one shed, one with the log and one without, and both while the hypervisor was taking time.
Those were not traced further.

A run's first half second is its dearest, with the log or without: the runner, the workers and the rings all touch fresh pages, at about 8 µs each here. That leaves a backlog.
With the log on, the host was at 28 of its 30 busy cores, so the backlog stood at over 100 ms until the switches shed, 1.6 s into the run.
[The runs with a carrier's settings](../runs/real-settings.md) show how the rings then make it worse.

## Wrong guesses

- That the host's tick had shortened during the fill, while all waited for the disk. The profile shows a full host throughout the fill.
- That `fallocate` would save a request, as it does in the loop. The loop takes one extent. A file that takes many beside 63 others has a tree of extents, which we suppose is written in place of the bitmap.
- That to allocate the page cache was dear. It is 1 to 4 ns.
- That each line had to be formatted only once. Once formatting was quick, the second time cost 4 ns, and the spool's format could stay as it is.
