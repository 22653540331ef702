# A worker that the leader can neither reach nor fence

The switches keep a worker leased when it is cut off from the coordinators. That is on purpose, but the [audit](../../audit/README.md)
found two things that such a worker needed to hear, and could not, and mending them showed a third. Each is now a scripted race, which failed before its fix.

## The question that closes a move

If a move's source dies, only the destination knows whether it serves, so heirs waited for the cut to end. The mirror image had the
same hole: a stranded source that has released to a destination that then dies. The options were only reasoned about.

- *Fence the stranded party.* That ends all its flows, to give another's a reset sooner.
- *Let the destination rule the move out when a switch tells it of the fence.* It does nothing for the mirror image, and a
  switch would have to know who is in a move, or tell every worker of every fence.
- *Tunnel all orders through the switches.* A table does not fit a datagram, and whoever has the fabric secret could then
  rewrite a worker's configuration.
- **Have the switches carry the one question, and its answer.** No rule of safety changes: the model already let a question arrive at
  any time, with no table before it. A switch remembers nothing, since the leader asks every 200 ms anyway.

Every switch is used, because the leader cannot know which of them reach the worker. That is done only once the other party is
fenced. Doing it for any late answer would multiply the leader's messages by the number of switches just when it is slow.
In the simulator the move's slots have their heir 0.2 s after the fence, with the dead owner's others.

## A switch's new life

Datagrams are sealed for one life of their receiver, and a worker took that from its table. So a stranded worker asked a restarted
switch in vain, and with one more switch frozen its lease lapsed. Now the new life greets it until it asks. Safety does not depend
on whom a worker asks: renewals and fences are counted for each switch, whatever its life. Learning from bundles alone would
have cost no message, but a spare, or the owner of quiet slots, gets none.

A switch that restarts while *it* has no leader still renews nobody, and one that comes back at a new address is not found.

## An inheritance

The leader names only heirs that it has heard within a second. One that was cut off within that second was named all the same, and
its share went unserved until the cut ended. No audit had drawn that. A request for a lease now has the version of the worker's table,
and a switch that has since seen it inherit answers with those slots' epochs and halves. That is what the table would have told it, and the
model already let a worker have any slot's placement at any time.

Having the leader send this through every switch was rejected unmeasured: in a large tier every worker is an heir, and a leader that is
slow to read their reports would take them all for stranded. An heir that has also missed a change of configuration is not told, since it
might refuse UDP for less time than the dead owner's flows can live.

## Getting back in touch

The worker in the audit served again 1.1 s after its cut ended. On a bare TCP connection behind a dropping rule, the retries came after
0.42, 0.85 and 1.7 s, and our limit of 2.5 s closed it only after 2.95 s, since the kernel counts from the first retry. A
dial that was lost then waited a second for the next. A connection to a coordinator is now given up after 0.93 s, and an unanswered dial after 0.4 s.
From the end of a cut until the leader had heard every node of `ferry up`, one run each on a busy machine:

| cut, s | 1.3 | 1.8 | 2.2 | 2.2 | 2.6 | 3.2 | 4.2 | 5.6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.61 | 1.37 | 0.90 | 0.78 | 0.57 | 0.94 | 0.90 | 1.00 |
| after | 0.27 | 0.46 | 0.53 | 0.44 | 0.42 | 0.48 | 0.37 | 0.47 |

The price is that a round trip between nodes must be under 0.4 s, and that four losses in a row cost a handshake. Connections between
workers keep the longer limit: only a move waits on them, and they do fill their windows.

## A worker that is too new for a switch

Of 100,000 seeds with chores, 1000029768 and 1000088913 fenced an heir that was alive, with no fault between it and any switch. In each,
one of two switches was cut off from the coordinators when the heir joined, and so refused it a lease. When the heir lost the leader
too, it had none. The simulator was right: we promise that faults of the coordinators alone end no flow. The options were only reasoned about.

- *Name no such heir.* A dead owner's slots would have nobody for as long as one switch of two is cut off.
- *Do not fence it.* Its flows would stand still until a cut healed, which breaks the same promise.
- **Let the switch renew it.** What a switch must refuse is a life that it knows to be fenced. It had also been refusing those that it
  had not yet heard of. An incarnation is the version that first lists it, so the table tells them apart. The request now says where to answer.

That is safe because an expiry counts only switches that have the fence. A table with the fence is newer than the life, so such a
switch renews it no more. It dates its last renewal no sooner than when it first listed the worker, or, if it never did, at its report
of the fence. Both come after every renewal that it gave unlisted. The model's switch has always renewed until it had the fence: the code was stricter, to no purpose.

The switch keeps no record for such a worker, so a long cut costs it no memory. But it must not vouch for one that told it of a spill, on the
word of an earlier request that arrives late. One number covers that: the newest life that said "spilling" while unlisted. At worst an heir rests
both halves where it might have rested one.

The leader used to keep moves and heirs waiting until most switches knew a newcomer, unless no worker had such a majority. The exception was
this hole, and the rule is now gone. A worker must still know the switches, and a switch that has never joined renews nobody.
