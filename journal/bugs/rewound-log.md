+++
status = "mended"
+++

# rewound-log: a log whose disks were all put back gives a slot two owners

It is mended by [the witnesses](../decisions/witnesses.md): some of the voters keep the log's position on their own disks, and nothing takes effect until a majority
has stored it. That is the "fourth disk" which the argument below calls for. The sections on the fix and its cost describe the earlier attempts, whose code is gone.

## How it showed

All three disks were put back to a copy from before a drain, and the nodes went unheard for the coordinators' first second. After two restarts, two workers
served one slot, with 40 connections on its 31 ports. Disks that lost only a move's plan and grant got a drain called `complete` while the instance still served.

## Cause

A coordinator compared its log with the nodes only before an election, and only by the table's version. A move changes no version until its flip, and each
join carries a rewound log a version further, until it has passed the survivors.

## Earlier fixes

Each node reports **landmarks**: its table's version and a running digest of its changes, and a worker its latest epoch and a digest of each move that it does not know to be closed. Its [roster](kept-udp.md#fix) has since been added.
No coordinator takes over, or goes on leading, a log that does not account for them all (`coordinator/rewind.rs`). A member is sent no table before it has
been heard, since a whole table would take the proof from it. A worker that the leader has not answered for three eighths of a lease shows its landmarks to each switch
that it asks for a lease, and the switches pass them on in the reports by which leases expire.

A leader also renews leases by itself, and so revived an old owner that had missed its fence. It now renews a lease that has **lapsed** only while it hears enough switches: so many that every majority of the voters includes one.
An heir has its lease from such a majority, so one of those switches knows more than the log, or passes on the heir's landmarks. A lease that holds is renewed as before, since its worker can have no heir yet.
So is a spare's, unless it is a move's destination or some slot waits for an owner: it can come by slots only from a worker that has a lease.

A switch that started again and joined the rewound log forgot the fence, and made a majority both for the old owner and for the heir. Each request for a lease now says whether the lease has lapsed, and names
one slot of the asker's latest lineage (`switch/revivals.rs`, and [the rules](../../docs/design/failover.md#leases)). A restarted voter revives no lease until it has waited out its
earlier life's renewals, since they may keep an heir leased that the copy does not even list. Nor does it while some worker has a slot in a later lineage than its table's. The switch that two majorities share may instead be one that never had the fence. So any switch tells
an owner of the heirs that it has heard, and that owner gives up its lease, its votes, and the renewals that are on their way. No switch revives an heir until its last vote for the old owner has run out. The leader does not count a switch that has such doubts.
It answers a doubted worker that it may not renew with a refusal, so that a deaf worker is found out as soon as ever. Landmarks were not enough: a switch that
has joined with a whole table has no earlier digests to compare them with, and they say nothing of which worker has an heir.

**What is left of that race** looks, to those who would have to refuse, like a run with a sound log:

- *A switch that never had the fence votes for the old owner, and hears the heir just afterwards.* It must go on voting for an heir whose lease holds, or a sound tier would stop. The vote that it has given can then revive the old owner,
  until that next asks this switch, within half a second. If it can no longer reach this switch, the leader keeps its lease going for as long as that lasts.
- *The heir is frozen until the old owner has been revived*, and then hears only a majority of switches that have not heard of the rewound log, and that no longer hear the old owner. That part sees a tier whose coordinators are down. The other sees
  a tier in which that part has died, where the leader alone keeps a lease going. Both must serve, for as long as they are apart.

By reading, an heir that has yet to learn of its slots names none, and one that has inherited twice names only the later slot, so a switch that never had either fence learns of one.

**The rest cannot be mended, but at the cost of a sound log.** Take the nodes that know more than the copy, and let none of them reach a coordinator, or a switch that does. Compare that run with one in which the log
is sound and truly ends at the copy, and in which those nodes have died, or never existed. The coordinators and all that they hear have the same disks and get the same messages in both. In the second they must name
heirs (promise 4), so they do in the first. The cut-off part cannot tell its run from one in which the coordinators are merely down, so it must go on serving, if it has a majority of the voters. For an heir, that takes a set of voters which the copy does not
know of: a majority of a set that it does know includes a switch that the expiry waits for.
Only a memory that is not put back with the disks could tell the two apart, and that would be a fourth disk.
Likewise, until a party to a lost move is heard, the leader says what its log says.

One limit is chosen. The ledger keeps 8,192 versions and 1,024 moves, so that a snapshot fits a write. A survivor that is further behind when first heard counts as merely late, and obeys the table that it is sent.

Two neighbours are mended too:

- **Two live logs of one tier** sent each other's nodes away in turn. A node now takes no order from a history that it was told is outlasted, until its process ends. While both logs run,
  nodes may stay divided between them: each leader then names the other's, and [holds its slots back](../../docs/design/log.md#foreign-nodes). Two logs that hear nothing of each other's nodes are the case above.
- **A foreign node that only a follower heard** held back no first owner. The head now says whether the leader hears one, and until the slots are dealt out a follower that alone does takes over, after 300 ms.
  If such a leader dies, the followers that hear the node too have the first turns.

Each restore of one backup still prefers the same share of the ports: see [late-dns](late-dns.md).

## Their cost

The formats of reports, requests for leases, the table, the head and the snapshot changed. A snapshot is up to 40 KB larger, and each node hashes each change once (reasoned). A member that a new leader
has never heard gets no tables, though it might have received them. A worker that has heard of the closing of none of its last 1,024 moves takes part in no more.

While more than half of the switches are dead or out of the leader's reach, an owner whose lease lapses stays stopped, and cannot be drained. A freeze of 1.7 s is enough. An outage of the log of two seconds then stops the whole tier, where it used to resume.
If a slot is also waiting for an heir, an instance that starts gets no lease either, and so takes no flows.
It serves again within a second of `ferry forget`, or 2.5 s of a switch's restart, and is not fenced meanwhile. With just half of them dead nothing changes, so the races of [slow-log-fence](slow-log-fence.md) and [far-worker](far-worker.md) pass as they were.
A lapsed lease that needs a restarted switch's vote returns 2.2 to 2.5 s after the switch's process started, and is not fenced meanwhile.
So after an outage of both the log and most switches, the instances stay stopped for about 2 s longer than they did.
The other switches wait with it. So a worker that lives, and hears too few of them for a lease, has its heir later if one restarts just then: by 3.4 s at worst in the simulator. See [late-heirs](late-heirs.md).
The switch used to stop waiting once it had heard every worker that it lists, which gave a second owner for 2 s beside an heir that it did not list.
Four races in `crates/sim/tests/races/leases.rs` demanded that short cut. Each now demands that nothing is revived for 2.2 s, and then gives the revival as long as it did before.
It also waits for word of an heir to reach that switch. So if such a switch loses the leader between its join and an inheritance, the lease stays lapsed until it has one again (reasoned). A lease that holds never waits.
An heir whose lease has lapsed, and that needs the vote of a switch which has missed the fence and still hears the old owner, waits for up to 2.2 s from when that first hears it.
A switch that has missed both a move and the death of its destination takes the source for the heir's predecessor. Until it has the table it does not count for the leader in reviving the source (reasoned).
Requests for leases, their answers and the switches' reports each gained a field, and the leader has one more order. A late switch's answer names up to 32 heirs.
A leader that hears a foreign node before the first slots are dealt out is replaced 0.7 s later, if no follower hears one.

One node is believed against the whole log, as the last survivor must be. So a single false report, from a broken node or a stolen key, now deposes the leader, where it used only to stop the next election.
Nobody then leads until that node is stopped and the coordinators are restarted (reasoned).

## Tests

All of `crates/sim/tests/races/rewinds.rs`. These four were expected to fail until then:

- `a_rewound_log_gives_no_second_owner_beside_a_part_of_the_tier_that_it_never_knew` in `crates/sim/tests/races/rewinds.rs`
- `a_switch_that_has_just_voted_for_an_owner_and_loses_it_gives_no_second_one` in `crates/sim/tests/races/rewinds.rs`
- `a_rewound_log_gives_no_second_owner_if_the_successor_wakes_among_switches_that_it_has_lost` in `crates/sim/tests/races/rewinds.rs`
- `a_rewound_log_hides_no_switch_that_alone_remembers_its_join` in `crates/sim/tests/races/rewinds.rs`

## Review

Reading found no false alarm from an honest node, however stale, nor after a snapshot or a restore. A false report does stop every coordinator: see the cost.
A second review read the landmarks of moves and their way through the switches, and found no false alarm: only a logged move is ever begun, a move never changes, and a switch cannot open a datagram of another history. It did not attack the two neighbours.
It broke the claim that a second owner takes a change of the voters, with an owner that missed its fence. The rule for lapsed leases answers that.
It trusts a request and a switch's report for as long as they are fresh, so it may not cover disks that are put back within a lease of an heir's start (reasoned).

A third review attacked the neighbours. When a leader that heard a foreign worker died, a follower that did not took over, and dealt out the worker's slot. That is mended.
A follower still holds back only first owners, and not heirs. A log that returns after it was outlasted gave no second owner, as far as the simulator's checker can follow it, which is until that log names an heir.
A node that was sent away by a log which then stops will not go back to the first, and says nothing of why, until it is restarted (by reading).

A fourth review attacked the rule for lapsed leases, and the followers' turns, in a tier whose log is sound. A tier of one, two or three switches came back from a power loss with up to half of them dead. No worker was fenced for want of a lease,
with slow writes or after a spell of deafness. The tests of both rules fail without them, and the revival test looks at every instant that it did before.
But with most switches dead a new spare got no lease, so an instance that was told to leave could not be emptied, and its flows would have died with it. That is mended, and a second reader has only checked the mend against its description.
With writes of up to 0.9 s `ferry forget` did not get into the log, so a stopped tier then waits for a switch. With six coordinators or more, the last one's turn comes after that of a first which hears no foreign node (by reading).

A fifth review attacked the switches' rules, chiefly in a sound tier. It compared 144 scripted outages, with one, two, three and five switches, before and after them. No healthy worker was fenced, and no dead one's heir came more than 50 ms later. It found three faults, each now with a test:

- A move that was released and not flipped counted as unexplained. Restarted switches that then lost the leader revived nobody, for good. Only a later lineage counts now.
- A deaf owner never learns of a switch's new life, so it was doubted, and was sent no renewals by which to find it deaf. Its heir came after 5.25 s. Refusals now count too.
- A switch that had just voted for the old owner revived its heir, and an owner that was told of its heir kept the votes that it had. Both could then serve for as long as the partition lasted. What is left of that is above.

Those two rules replace one by which no heir was revived beside an owner that showed a lease. In a sound tier that could refuse an heir for as long as a switch was late. It also covered an old owner that the switch hears and cannot answer, which is now open.

A sixth review attacked those three mends, and how they meet [a source's redirects](late-switch-loss.md). In a sound tier it found no fault. By reading, only a fenced worker can have a slot in an earlier lineage than an heir's, so no healthy one
gives up its lease, and refusals count only against a worker that none of them reaches. A race shows that a source which is told of its destination's heir goes on serving. With a rewound log it found two ways to two owners, each now mended, with a test that failed before:

- An owner that had given up its lease took it back from a renewal that was on its way, and the leader then kept it going. With messages up to 240 ms late it served beside its heir. Renewals that it asked for earlier are now void.
- A switch named only the first heir that it had heard. If it had also missed a move, that could be the heir of a slot which the owner had passed on, or the owner itself, and the owner was never told of its own. It now names the latest 32.

Two gaps were found by reading, and are left. A switch does not note a vote that it gives while it names some heir, since in a sound tier that heir would wait for as long as the source lives. So if the worker's own heir is heard only afterwards,
both can serve until the worker next asks that switch. And 32 later heirs of slots that it has passed on would still hide its own.
A second reader found the sixth review's two mends sound, by reading only.

A seventh review attacked the wait of a whole lease. The four races were wrong: in each, most switches are dead or have restarted, and their earlier lives alone could have leased an heir that nobody hears.
A switch keeps nothing on disk, so it cannot know for how long it was down. Each race leaves as little time after the wait as it did before.
But the wait got a sound worker fenced. That had its lease from two switches alone, and one of them restarted. The other saw it go without a lease, and with the third that was enough.
Now a switch that sees another voter's new life waits too, once in each lapse of a worker's lease.

An eighth review attacked that. A switch looked only at the latest life, so a new switch that joined in the same write hid the voter's, and the sound worker was fenced after all. That is mended.
With one of three switches restarting every 0.3 to 2.9 s, a dead or mute owner's heir came within 2.2 s and a deaf one's within 4.7, as with no restart. Only an owner that some switch still answers waits longer.
With two of three, each living under a second, no heir comes: most switches are then as good as dead.
