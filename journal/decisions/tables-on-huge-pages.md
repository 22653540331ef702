# Flow tables on huge pages

## The problem

A worker spent a fifth of its time in loops that only prefetch, and most of that on the one instruction that asks for a record or a bucket. A prefetch waits for its page walk. Huge pages had been tried three times, by
giving the whole heap to them. Each time they gained 20 to 35 ns, and each time they were dropped: they doubled a flow's bytes, or never gave memory back.

## Options

Timed [within one run](a-workers-packet.md#method) of `harborline` at rest, in ns a packet of user code. The first four rows are one run, with an allocator that was preloaded and never freed.

| on huge pages | ns | prefetching | MiB an instance |
| --- | --- | --- | --- |
| nothing | 286 | 68 | 35 |
| records and indexes | 277 | 51 | 113 |
| those and the slots themselves | 256 | 44 | 119 |
| the whole heap | 254 | 44 | 113 |
| **packed and compacted, as built** | 267, against 282 with it off | 46 against 60 | 36 in its last form |

So three kinds of block have all of the gain, and they are the ones that are aligned to a cache line. The allocator knows them by that, and the crates that have no system calls need no allocator as a parameter.

Only reasoned about:

- *One table for a whole worker* needs no allocator, but a slot would no longer be a value that can be copied, dropped or tested alone.
- *Blocks of one size* never fragment, but add a dependent load to each lookup, and still leave holes when slots go.
- *Punching holes* where a slot has left splits the huge page. A scale-out takes three slots in eight, and so would split all of them.

## What it took

**Another thread faults pages in.** The first experiment faulted them in the worker, and shed 1,492 packets as the tier filled. We did not trace that, but an earlier measurement had 4.5 ms for one page that the hypervisor had taken back.

**Blocks grow by an eighth,** and not threefold, since spare room is now resident. A table of over 4,096 records keeps the old rule and stays on small pages: at the end of a huge page it would waste too much, and it is dear to move.

**The worker moves blocks out of the emptiest pages.** In a scale-out an instance went from 14 huge pages to 9, and back to 15.

**What finds no room must not go to glibc.** At first it did, and with turns of 8 ms the fill left 5 MiB of holes in each instance's heap: 169 bytes a flow at rest, and 198 at the peak of the evening. With mappings of its own
for the overflow, and a page asked for at once, two runs at rest took 139 and 143. Before any of this it was 146 at rest, with short turns, and 207 at the peak. Smaller rings have since brought the peak to 177 without huge pages, and it is 180 with them, in three runs each.

## What is left

Cursors, hold-downs and the list of all slots are on small pages. By the fourth row, moving them would gain nothing. A kernel before Linux 6.18 on which huge pages are `always` gives the tables none,
since it could not be kept from making the sparse blocks resident too. That fallback was not run on such a kernel.
