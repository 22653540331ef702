# A member of the log that returns with an old or empty disk

## The problem

Raft assumes that a member remembers. Let A and C confirm some writes that B misses, and let A come back with
yesterday's disk while C is down. A and B are a majority, elect one of themselves, and the writes are gone. A cannot
notice: an old disk is a perfectly good disk. So every restart has to be treated as suspect, and each member runs under a *supervisor*,
`ferry log-member`, which decides when etcd may start.

The test `a_forgetful_member_and_a_lagging_one_wait_for_the_third` sets this trap. With the supervisor changed to start etcd on
whatever disk it has, as systemd would, the test failed in 1.7 s: A and B answered a linearizable read without C.

## Options

Only the last was built. The others were reasoned about.

- **Remove the member, wipe it, add it as a learner, promote it.** This is etcd's own recipe. But it takes three
  changes of membership that must each survive a kill, it passes through a log of two members, and wiping a kept disk
  spends the one lost disk that we can afford. It also needs a quorum, so a power loss needs a second mechanism,
  which must then cope with disks that disagree on who the members are.
- **`--force-new-cluster` on the best disk.** It drops entries past the commit index on that disk, which can be behind.
- **Filter votes in a proxy** until the member has caught up. That puts our code on the path of every commit, and
  Raft panics when a leader thinks that a member has entries that it lacks.
- **Never change the membership, and give the member a disk that keeps its promises.** This is the recovery
  protocol of Viewstamped Replication, with one more rule for when there is no quorum to recover from.

## The rules

They are in `crates/node/src/log/member/plan.rs`. A stopped member's supervisor asks the other two whether they run, and where
their disks' logs end. Then it does one of these, or waits.

1. **Copy**, if both others run. It has them commit one entry, then takes the leader's database and writes a Raft log
   that starts where that ends. The entry needed both others, so its term is as high as any that the member voted in,
   and it follows everything that the member acknowledged. The new disk replaces the old in one `renameat2`, so a
   kill at any point leaves one or the other.
2. **Resume** on its own disk, if its log ends no earlier than that of another *stopped* member. It then holds all the
   confirmed writes of that member, so it and the third hold all that any two disks held. The member furthest behind
   copies once the other two have elected. It resumes only in the place of one whose etcd has just failed, and only if the
   third holds all that that one does.
3. **Found** a new log, if its disk is empty and neither other member has seen an election. Two empty disks beside a
   used one wait for a person.

Before rule 2, the disks must show that they are of the same log: see [disk-from-before-restore](../bugs/disk-from-before-restore.md).

The price is that a restarted member needs both others in order to vote again, so a log with one member down does
not survive the restart of a second until the first is back, on any disk. No rule can do better: that is the trap.
The other price is some 350 lines of Go that use etcd's storage packages, and must be checked when the pin moves.

## Measured

On a 32-core machine that builds kept at a load of 30 to 70; nine trials each, eight for the first.

| what | median | worst |
| --- | --- | --- |
| three empty members, to the first write | 0.54 s | 0.66 s |
| leader killed, to the next write | 0.53 s | 0.54 s |
| leader frozen, to the next write | 0.37 s | 0.76 s |
| a member restarts (kept, old or empty), until it answers | 0.48 s | 0.66 s |
| all three restart, to the next write | 0.59 s | 1.23 s |

A commit took 1.5 ms at the median and 2.5 ms at p99 at a load near 30, and 2.4 and 10.6 ms at the higher load. Over 100 s of
writes with a 1 MiB snapshot every 200, the database levelled off at 11–13 MiB and etcd's memory under 80 MiB.
Random kills, cuts and rewinds in the middle of recovery lost nothing in 160 rounds of ten faults, on six seeds.
These tests kill processes and do not drop unsynced writes, so for a true power loss they rely on etcd's `fsync`.

## Wrong guesses

- Leaving etcd to found the log took 2.3 s. Each member asks its peers about itself before it answers anyone, with a
  timeout of a second. Writing the first disk ourselves took that away.
- The coordinator's client for etcd first asked each member once who leads. During an election two say "nobody" and the frozen third says
  nothing, so one failover in nine sat out the whole 2 s. It now keeps asking.
- That client was to use `etcd-client`, whose build needs `protoc` on the machine. Two calls did not justify that, so
  `crates/node/src/log/rpc.rs` states their fields for `tonic`.

## Two that copied from a leader with no followers

The [audit](../../audit/README.md) twice found the log down for 5.5 s after all three members were back. Two had been killed while the
third was frozen. It woke believing that it led, each of the two saw the other about to vote, and so both chose to copy from it.
That took 3 s to fail, and the next look for a leader took 2 s more. The audit had shown us this before, and we had put it down to a slow start.

Shorter timeouts would only have shortened it, and would starve a log with long round trips. Killing a copy that cannot finish would leave
a moment in which nobody knows what the disk holds. So a member now stays *stopped* until a linearizable read shows that the other two have a
quorum, and gives that read up if they come to stand otherwise. The rules of safety are as they were. In `a_majority_returns_as_the_third_wakes`,
the first write after the thaw took 5.5 s in 2 of 15 trials. It now took 0.38 s at most in 96.
