# An instance's memory

Two problems, with different causes. All figures are from a busy machine, which matters little to them.

## It crept

**The problem.** Under the audit an instance grew by 1 to 6 MiB in a long life, and once by more than the audit allows.

**The cause.** We read `smaps` and `mallinfo` every ten seconds, and ran `heaptrack` on a second tier. The program's pages, the
stacks and the descriptors stood still, and no allocation grew with lives, epochs or links: nothing leaked. Buffers had grown to
fit the worst burst so far, and kept that size. After a freeze, one `recvmmsg` can fill all 2 MiB of a worker's inbox. The buffers
for what it sends and forwards then grow to carry that, and were 1.3 and 2.0 MiB of the two heaps that we profiled. A burst that
is worse than all before it comes ever more rarely, which looks like a slow leak. [Earlier](switch-memory.md) we had taken workers
to be flat.

**Measured**, in audits of 18 to 20 minutes on seed 629705. MiB, the median of the last third of each instance's longest life:

| | |
| --- | --- |
| before | 18.5 to 21.7, from 14 to 15 at the start |
| buffers let go of what 3 s have not needed | 16.1 to 18.4. One heap had 3.3 MiB free after five minutes |
| and glibc's `mmap` threshold is fixed at 128 KiB | 16.4 to 16.7 |
| or at 32 KiB | 15.4 to 16.5 |

Left to itself, glibc raises that threshold whenever a mapped block is freed, so from then on the bursts went to the heap, and stayed there.

The longest life in each of three runs on that seed, as the median RSS of each two minutes. The last also has the changes of [the
next section](#it-was-too-large).

| | MiB |
| --- | --- |
| before | 15.2, 16.0, 17.6, 17.6, 18.3, 18.2, 18.3, 18.5, 18.6, 19.3 |
| the third row | 15.4, 15.9, 16.2, 16.2, 16.2, 16.2, 16.3, 16.4, 16.4 |
| as it is now | 10.6, 11.3, 11.6, 11.8, 11.9, 12.0, 12.2, 12.2, 12.1, 12.2 |

It is not level at once. Small blocks still leave their mark on the heap, which took up to twelve minutes to settle, at about 1.2 MiB
a worker. The worst that we saw, on seed 534268, was 11.4, 11.8, 11.9, 12.1, 12.5, 12.6, 12.3, while what was in use did not rise.

**Chosen:** the third row. At 32 KiB each part of a move would be mapped and faulted in. Only reasoned about:

- *Trimming the heap*, as a switch does. It holds the allocator's lock for a millisecond every few MiB, and a worker that has
  given away half of ten million flows would wait longer than a move may pause. So a drained worker still keeps that room.
- *Taking only 96 KiB of a batch in a turn.* That bounds all but the inbox, and costs the packet path a cursor and a second inbox.
- *Touching everything at the start.* Flat, and some 6 MiB more for every worker.

## It was too large

**The problem.** `harborline-5mpps` took 199 bytes a flow, and may take 160. That is 7 MiB too much in each of 64 instances.
A full one had 25 MiB of its own, nearly all flows, and 13 MiB of the program and the C library.

Those 13 MiB are shared, so a host pays for them once, and what follows mostly makes RSS tell the truth about an instance.
An instance runs 1.4 MB of the program's 11.7 MB of code, and 0.9 once it has started. But the kernel maps 64 KiB around each fault, and
that code lay everywhere.

**Measured**, on a small tier. Each figure is the KiB of the program and its libraries that one instance has mapped, with the
program as the linker wrote it:

| | as it is | start-up's pages unmapped | cost |
| --- | --- | --- | --- |
| before | 11,300 | 8,890 | |
| fat LTO, one codegen unit | 10,050 | 7,250 | 22 minutes to build on a full machine, against 8½ |
| and dependencies built for size | 8,880 | 6,340 | 25 minutes |
| a hand-written list of the crates that an instance never runs | | 7,050 | |
| the same, with v0 symbol names | | 6,750 | a compiler flag for every build |
| a recorded list of the functions that it does run | | 5,380 | 4 s of linking, and a generated file |
| and no logarithm from the C library | | 5,200 | a small crate |

**Chosen:** the last. `crates/ferry/code-order.ld` puts those functions side by side, and an instance unmaps the program once its
threads are running. `harborline-5mpps` took 155 and 158 bytes a flow with the list, then 155 and 153 with the last row,
and 156 twice at `5ba30d4`, whose list lacks the latest changes.
No code is compiled differently: on `eighth` a packet cost 1,050 ns before and 1,056 after, in one run each.
`tools/code-order/write` records the list again. It goes stale slowly, since inlining changes which functions exist, and each
function that it lacks costs up to 64 KiB. One batch of changes to the protocol cost 0.8 MiB, before the list took our own modules whole.

GNU ld had not finished with the list after three minutes, so only x86-64, where Rust links with lld, uses it.

The choice of a backend was all that a running instance needed of libm. It now takes a logarithm only for a backend that could win,
which made the same million choices among 16 in 190 to 210 ns each, against 310 to 320, in a copy of the loop.

**Left in the heap.** A full instance has 1.8 MiB of holes after the fill, and grows by up to 0.9 when its slots come back. That is
some 9 bytes a flow. We suspect the indexes that the slots outgrow together.

Not tried: linking statically would save perhaps 0.5 MiB and lose the host's resolver, and a fixed address would save 0.4 MiB
and lose ASLR. Stacks are 0.2 MiB, and the keys and windows for 200 switches 0.3.

**A wrong guess** was that the list would be as small as the code. Symbol names hide a generic function's types, so every B-tree
comes along, which doubles it.

**A copy of the program** counts for more than the linker's file, for as long as it stays in the page cache. `cp` leaves it there in
large folios, and this kernel maps those whole. One run took 158 bytes a flow, between the 155 and the 153.

## The list is gone

All of the section above served one figure: the sum of the instances' RSS, which counts the program's shared pages once for each
instance. The host holds them once. With the unmapping turned off an idle instance's RSS was 12.4 MB against 7.9, and its private
memory was 1.7 MB either way. So no operator ever saved a byte, and the price was 1,700 lines, some `unsafe`, and a generated file
that five later commits had to touch. Splitting the program in two would have made it stale again.

The figure was the mistake: a flow's cost is private memory. The list, its tool and the unmapping are deleted, and `b04e135` is the
last commit that has them. The `libm` crate stays, for a better reason than it came for: every host must choose the same backend, and
two C libraries need not round a logarithm alike. That is reasoned, and was not seen to happen.
