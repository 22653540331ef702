# The log is one value that every write compares

**The problem.** A leader can be deposed without knowing it, and a write that timed out can land a minute later.
Every write must therefore check the leader's term and the state of the move that it advances. There must also be
an election, and a read that proves leadership before a lease is renewed.

**Options** (reasoned about; only the last was built).

- *A key for each move and slot, each write comparing the term, the epoch and the previous step.* This is what we
  started from. Each kind of record needs its own comparisons, a group commit needs hundreds in one transaction
  (etcd allows 128 by default), and one failed comparison loses the whole group. Fences, heirs and joins each
  add a way to get the list wrong.
- *etcd's election and leases.* They say who probably leads. They cannot fence a write, so we would need the
  comparisons anyway, and the simulator could not run the election.
- *One head.* A single small value holds the term, the leader, the index of the last batch and a count of writes. Every write
  replaces the head that the writer last saw, and adds at most one batch of records.

**Why the head.** Whoever knows the head knows every batch, and so every move's step: the comparison of the term, the epoch and
the step is implied. An election is a write with a higher term. A proof of leadership is a write with no batch. A write whose
answer is lost is sent again unchanged, and a conflict that shows our own new head means that it had landed. All that we need of
etcd is one read and one write, which the simulator can stand in for, so it runs the production election.

The leader has one write out at a time and decides the next only when that is in, from committed state alone. We
expected to need a speculative copy of that state to keep moves flowing. We do not: whatever arrives during one
commit shares the next, so the group grows with the load and with the log's slowness.

**The price.** A step waits for the commit in flight and then its own, one and a half commits on average. Followers
poll, and are up to 100 ms behind, so they pass API requests to the leader.
