+++
status = "open"
severity = "high"
breaks = ["B4", "D102"]
harm = "wrong answer"
summary = "If the switches' hosts are restored from snapshots, a slot can have two owners."
when = "All switches start from copies of their directories that predate a failover or a join, while the instances run on and no coordinator leads."
effect = "A fenced instance serves beside its successors, and resets live connections. A newer instance gets no packets. Every switch says that it is ready."
remedy = "Empty a switch's state directory when you restore its host."
+++

# rewound-hosts: switches that start from snapshots give a slot two owners

## How it showed
An independent test put the three hosts of the log, the coordinators and the switches back to snapshots, while the instances ran on. A fenced instance served its 214 dead connections again beside its successors, and reset 206 live ones.
After a growth instead of a failover, the new instance's connections passed nothing, and every switch said that it was ready.

## Cause
A switch trusted its own file. All three files lacked the fence, so all three voted for the fenced worker, though they heard workers with later tables. [old-copy](old-copy.md) and [forgotten-switch](forgotten-switch.md) have the same cause.

## What was tried
Commits 0701819d and 21b84d01 have a fix, with its races and its pages. With it, this bug in both forms, old-copy and forgotten-switch no longer showed on real processes.

- A recovered switch asks each worker how far its table has come, and fetches the newest. The datagrams are sealed for no particular incarnation, since an old file may be wrong about both ends.
- It is not ready, and revives no lease, until all workers have answered. After 2.2 s most instances will do, or one that held a lease. It renews a lease that still holds after 0.5 s.
- If a late answer shows that it has renewed a fenced worker, it revives nobody until that lease has run out.

Stricter rules failed. With no vote at all before most instances had answered, the last owner of a tier lost its lease for good. So it did in seed 1900000664, when a lease that lapsed during the wait did not count.
To remove recovery would stop all traffic after a rewind, since that log has no leader.

### Why it was undone
The simulator has one stream of chance, so the new datagrams give other faults to every seed that sends one. Two seeds that must pass then broke the bound on time: 1910004360 took 299 ms, and 1910001291 took 644 ms.
That looks like [stall-sheds](stall-sheds.md), but was not traced. The seed of [parked-heavy-sender](parked-heavy-sender.md) stopped showing its bug. The largest samples were not run to their end with the last form of the fix.
To deliver those datagrams without drawing on chance made the two pass, and two other tests fail. It was rejected, since it would only hide the breaches.

Two parts had been narrowed before that. A switch no longer took a newer configuration from the workers, because in seed 2334 it then carried a repeated SYN that was reset. Its backend's return had probably not been stored by the witnesses.
The other is in [replaced-recovery](replaced-recovery.md).

### What to try next
Mend stall-sheds, or send nothing in an ordinary recovery. Each request for a lease already has the worker's version, and could also name the process that the worker knows for that incarnation.
The switch would then query only workers that are silent or ahead. A worker would write unasked only after half a minute without a leader. This has not been built.

## Tests
- Expected to fail: `switches_that_are_all_put_back_learn_of_a_failover_from_the_workers` in `crates/sim/tests/races/old_copies.rs`
