# A switch's memory after a backlog

**The problem.** The audit saw a switch grow in steps, from 13 to 28 MiB in twelve minutes, with a step at each owner that
died or stood still. Nothing leaked. Three things stayed at their high-water mark: each link's 64 spare buffers (about
1 MiB a link with jumbo frames), the buffers for outgoing datagrams, and glibc's heap, which keeps free pages that lie below one in use.

**Measured**, on the state machine alone, with 16,000 packets of 1,000 bytes kept for a dead owner:

| | anonymous memory |
| --- | --- |
| before | 0.3 MiB |
| with the backlog | 20.5 MiB |
| with all of it freed | 16.4 MiB |
| after `malloc_trim`, which took 3.7 ms | 0.4 MiB |

So freeing alone does little. The other options were only reasoned about.

- *No spares.* Every bundle would be allocated and grown again.
- *Free and trim on a timer.* A steady switch would fault its working set in again each time.
- *Another allocator.* It would not free what we hold on to, and changes every node for the sake of one.

**Chosen.** Every 3 s a link frees the spares that nothing has taken since last time, which costs the packet path one `min` a
bundle. Once a MiB has been freed, the switch shrinks its outgoing buffers and has the heap trimmed. The first version trimmed on
the packet thread. At the rate above, a few full stores would have stopped that thread for longer than a move may pause, so
trimming has a thread of its own. A packet can still wait for the allocator's lock, if it needs a new buffer just then.

**Workers** were left alone. What they hold is bounded by the move buffer, and the audit then found them flat, though [they crept
too](instance-memory.md). A drained worker's heap keeps the room of its flows, which the next fill uses.

**Coordinators** crept as well, once the audit had twelve slow readers on each: one went from 21 to 24 MiB in 13 minutes. We took it for
glibc's heap again, since each answer of `history` is a large block, but did not profile it. A coordinator now keeps large blocks out of the heap, and
trims it every 3 s. In two audits side by side with that seed, the three longest lives ended at 17.3 to 18.2 MiB with this, and at 18.6 to 20.1
without. Those lives were of only 3 to 4 minutes. In the 30-minute audits that followed, no coordinator grew.
