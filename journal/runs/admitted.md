# What was admitted, and what became of it

At 2514181 the README, the documents and this journal admitted all that follows, or a run had just shown it. Each item has one of four ends:
**mended**, **open** (which includes partly mended), **not a bug**, or **not yet traced**. A bug's own page has the last word on how far it is mended.
What is not yet traced has no test, since nobody could make it happen again or say why it did. None of those runs was repeated for this list.

## Wrong answers

| what was admitted | its end |
| --- | --- |
| After a death, a late DNS answer can reach another client once three quarters of the ports are used | Mended: [late-dns](../bugs/late-dns.md) |
| An heir notes 8,192 streams a slot, and anyone can fill that | Mended: [crowded-stream](../bugs/crowded-stream.md). Open beside it: [forged-strays](../bugs/forged-strays.md) |
| A frozen worker sends its last batch on waking, after its heir serves | Open: [woken-owner](../bugs/woken-owner.md) |
| One stray SYN-ACK in 255 passes an heir's check | Mended: [stray-syn-ack](../bugs/stray-syn-ack.md) |
| A rewound log may go unnoticed | Open: [rewound-log](../bugs/rewound-log.md) |
| Two live logs of one tier would send each other's nodes away; a foreign node that only a follower hears holds nothing back | Mended with [rewound-log](../bugs/rewound-log.md#earlier-fixes) |
| Each restore of a backup prefers the same eighth of the ports | Mended with [late-dns](../bugs/late-dns.md): it still does, but translates no query or ping for a hold-down |
| A partition with a switch that the owner never heard of ends a flow | Mended: [unknown-switch](../bugs/unknown-switch.md) |
| A reply that waited over four leases is refused | Mended: [late-reply](../bugs/late-reply.md), and [silent-switch](../bugs/silent-switch.md) |
| A true restart is missed within 16 MB of sequence | Mended: [reused-port](../bugs/reused-port.md) |
| A guessed reset cuts an idle connection to four minutes | Partly mended: [blind-reset](../bugs/blind-reset.md) |
| Only its client keeps a UDP flow alive | Mended: [listener-remap](../bugs/listener-remap.md) |
| A packet's arrival is too late if the wall clock is set back | Mended: [clock-set-back](../bugs/clock-set-back.md) |
| The log's count of unconfirmed moves is not exact | Mended: [uncounted-release](../bugs/uncounted-release.md) |
| A scale at 0 s is admitted with no room, or ends out of balance; `switch-smoke` once did too | Partly mended: [stale-plan](../bugs/stale-plan.md) |
| `ferry who` trusts a damaged file | Mended: [who-damaged](../bugs/who-damaged.md) |
| `dns_ntp` is silently capped by `udp` | Mended: [dns-timeout](../bugs/dns-timeout.md) |
| A scale above `--max` stood for 661 s | Mended: [above-max](../bugs/above-max.md) |
| The audit of seed 287418 at 9109b9fe had two flows remapped and wrongly reset | Not a bug: [the audit's error](audit-results.md#since-then), which is mended. An heir opened a resent SYN afresh and reset the answer to the first, and no answer had reached the client |
| An invalid `rescue`, seed 838742231, had 10 flows remapped, a port conflict and 1,663 wrong resets. Its runner was 11 s late, and three workers were fenced | Not yet traced flow by flow, as only its summary was kept. A late runner is enough: see [below](#a-late-runner-and-a-death) |
| Schemathesis gets 400 from three endpoints | Not a bug: the requests were invalid, and 400 is documented. The schema is looser than the server |

## Loss and order

| what was admitted | its end |
| --- | --- |
| A full link drops what has waited 20 ms, and a backlog too | Mended for a link with room: [egress-drops](../bugs/egress-drops.md). A link that cannot carry its traffic still drops, and the status names it. That is not a bug: no queue can make up for it |
| A switch that dies takes its packets with it | Open: [dead-switch](../bugs/dead-switch.md) |
| A path that stalls for longer than `hold_deadline` is reordered | Partly mended: [unanswered-release](../bugs/unanswered-release.md) |
| A backlog's first 66 ms come as a burst | Open: [backlog-burst](../bugs/backlog-burst.md) |
| A backlog of over 4.8 s leaves too fast | Open: [long-backlog](../bugs/long-backlog.md) |
| `rescue` sheds in its last 30 ms | Mended in the simulator: [rescue-tail](../bugs/rescue-tail.md) |
| 78 to 174 packets were shed on a dead source's last word | Mended: in a like case the judge erred, [unreported-overload](../bugs/unreported-overload.md) |
| `eighth-vxlan` shed 4,979 packets, `eighth` 5,770 and `unattended` 79,607, with no overloaded worker | Not yet traced. The last two had time stolen, so [stall-sheds](../bugs/stall-sheds.md) or [ring-spill](../bugs/ring-spill.md) may be their cause |
| At a841be38 `harborline-half` shed 21,591 packets at rest, on a quiet host, with seed 1798915651 | Not yet traced. Delays rose to 150 ms, which fits [stall-sheds](../bugs/stall-sheds.md). See [full-rate](../bugs/full-rate.md) |
| `harborline-killed` lost 45,846 packets beyond its dead owner's | Not yet traced. It was 9 s behind, so [unlisted-queue](../bugs/unlisted-queue.md) may be the cause |
| `watch.toml` had heirs after 21 s, and lost 384,460 packets | Not yet traced. The log's disk was loaded, so [late-heirs](../bugs/late-heirs.md) or [slow-log-fence](../bugs/slow-log-fence.md) may be the cause |
| At a2a8ebea `busy-link:late-hop` saw a new owner overtake the old one | Most likely not a bug: its loopback swaps packets before they reach a switch. See [the run](promise-runs.md#every-run) |
| Seed 1920003650 failed at d9a8c00 | Not yet traced. It passed at 2514181 |
| At a841be38 two audits lost 247 and 10 packets in silence, in the same second | Not traced packet by packet. Their switches shed just then, and their paths were short of a core, which fits [stall-sheds](../bugs/stall-sheds.md). See [the runs](audit-results.md#since-then) |
| Seed 1000008700076913 lost packets at a841be38 | Mended: [stale-heir](../bugs/stale-heir.md) |

## Time

| what was admitted | its end |
| --- | --- |
| Nothing is shed for a worker that shares its core; `rescue` fails on eight cores | Partly mended: [shared-core](../bugs/shared-core.md) |
| Heirs came after 5.2 and 8.1 s while the leader heard no instance | Mended: [late-heirs](../bugs/late-heirs.md) |
| Heirs are late if most switches or old voters are dead, switches are late, the log is slow or down, or the heirs lack a configuration | Open: [late-heirs](../bugs/late-heirs.md) |
| Holds and delays of 50 to 61 ms in the simulator: a long turn, or a step in traffic during a hold | Open: [long-turn](../bugs/long-turn.md), [large-hand-over](../bugs/large-hand-over.md). A seed that passes again proves nothing, so races stand for them |
| A lost forward and a late flip, from about 40 members | Mended: [lost-forward](../bugs/lost-forward.md) |
| `harborline` and its kin pause for 51 to 351 ms | Open: [full-rate](../bugs/full-rate.md), [core-wait](../bugs/core-wait.md). The runs across machines are not yet traced |
| A step to four times capacity, or an overload that is moved onto one worker, delays packets by over 250 ms | Open: [many-switches](../bugs/many-switches.md) |
| A switch waits whole for one slow link | Open: [slow-link](../bugs/slow-link.md) |
| A lost wake-up on a ring costs 20 ms | Not a bug, by reasoning: it takes a datagram that is lost within one host, loses no packet, and is under the 50 ms |
| Under faults packets may wait over 50 ms, and a rescale may be rolled back | Not a bug on the fault's own path: promise 4 allows it. Open for other paths: [backlog-delays-others](../bugs/backlog-delays-others.md) |
| `a_move_with_many_next_hops_keeps_its_bound` of `make links` fails now and then, with 50 to 86 ms, three times on idle cores | Not yet traced in full. [A fourth cause](../bugs/many-hops.md#the-fourth-cause) was mended, and it then passed three times in three. But at 6c20f9a1 it [failed twice in nine](../bugs/many-hops.md#review), with 55 and 50 ms |
| The case `evening` took 17.3 s to scale at 3545aa52, where it had taken 1.5, and lost 176 of 52,800 packets | Not yet traced. The switches shed and their sockets overflowed, which fits [crowded-rescale](../bugs/crowded-rescale.md). See [the run](promise-runs.md#every-run) |
| In an audit of 30 minutes at 6c20f9a1, heirs came 5.5 to 5.7 s after a one-way cut of 3.5 s began | Mended: [half-deaf](../bugs/half-deaf.md) |
| In an audit with seed 435957, the log gave no reply for 11.5 s after its partitions had healed | Mended: [log-backoff](../bugs/log-backoff.md) |
| In that run a switch's backlog took 1.75 and 0.75 s to leave by a narrow path, and a burst took 58 ms with no fault on its way | Mended: [stale-pace](../bugs/stale-pace.md) |
| In the one on UDP, packets took 58 ms just after long freezes | Open: [backlog-delays-others](../bugs/backlog-delays-others.md) and [moved-backlog](../bugs/moved-backlog.md) |
| Four audits had refusals after 63 to 105 ms | Not yet traced. In the two cases that were looked into, the nodes were waiting for a core |
| `autoscaler` paused for 157 ms, `unattended-steady` for 53 and `rescue-destination-killed` for 53.7; `rescue-leader-killed` settled in 5.07 s | Not yet traced. [core-wait](../bugs/core-wait.md) would explain the pauses |
| At c11fecbb `flood` delayed a packet by 52 ms, with seed 1875630951 on UDP | Not yet traced. The cores were nearly full, which fits [core-wait](../bugs/core-wait.md) |
| Seeds 1900009102 and 1000001971000221 failed in trees that were never committed | Not yet traced. Both passed at 2514181 |
| Seeds 160000009316400715 and 9417303999 fence a dead worker after 12.7 and 5.6 s, and in 9417502216 a SYN waits 405 ms for an heir | Open: [late-heirs](../bugs/late-heirs.md), and for the refusals in the first two, [long-quarantine](../bugs/long-quarantine.md) |
| In seed 30000000000006138 a packet took 54 ms, at 527733b2 or soon after | Open: [last-voters](../bugs/last-voters.md). Both switches and every coordinator had crashed. One switch was back 52 ms before the other, and the worker had no lease until then. It passes now, on another course |
| In seeds 30000008610004654 and 70000008610004654 a packet took 3.0 and 3.4 s, at 8d7f6535 | Open: [last-voters](../bugs/last-voters.md), with [leaderless-switch](../bugs/leaderless-switch.md). The log was frozen for 13 s. One of three voters had exited after SIGTERM, since it could be spared. Then another crashed for 7 ms, and could not join again. The worker had no lease for over five seconds, and got one within a millisecond of that switch's joining. The packet passed within 10 ms of that. The checker's excuse for the crash had run out before the outage did |
| In seed 30000008610010013 a packet took 90 ms, at 8d7f6535 | The same. One of two voters crashed while the log was cut off, and the worker's lease lapsed. The leader came back, but with half of the voters silent it renewed no lapsed lease for 0.19 s, until that switch had joined again. The packet came in that time, by a third switch that had just joined, and passed 3 ms after the lease |
| In seed 8700014451 a SYN took 87 ms, at a841be38 | Open, and new: [stale-leave](../bugs/stale-leave.md) |
| In seed 1000008700085187 a SYN took 236 ms, at a841be38 | Open, and new: [unheard-leave](../bugs/unheard-leave.md) |
| In seed 9440000078 a UDP packet took 144 ms, at ec3c1677 and b65b4b5a | Open: [late-answer](../bugs/late-answer.md#two-seeds-with-a-slow-clock). It was kept back for a fenced source, and 6 s took 6.25 by a slow clock. The checker now counts by that clock |
| In seed 1000001900000736, of the overload sample, a packet took 150 ms at 037f062c | The same. It has passed since, on another course |
| At 596020bf flows left a dead next hop after just over 1.5 s | Partly mended: [dead-hop](../bugs/dead-hop.md). The simulator took up to 1.528 s. See [the run](promise-runs.md#every-run) |
| In that run `ferry scale` lost sight of its operation, beside 250 viewers and with a fifth of the time stolen | Mended: [viewer-crowds-operator](../bugs/viewer-crowds-operator.md). A leader that was slowed on purpose gave the same error |
| At a2a8ebea `full-link` delayed a packet beside the full link by 28 ms, where it allows 20 | Not yet traced. It fits [core-wait](../bugs/core-wait.md), but no waits were measured |
| At 8d7f6535, beside builds and other tests, `a_sample_of_the_fault_matrix_passes` delayed packets by 64 and 53 ms in two cells, each 0.3 s into a scale | Not yet traced, as its reports were not kept. It fits [core-wait](../bugs/core-wait.md). The first 3 s of one cell then ran 28 times on that product's successor and 28 on a2a8ebea, side by side and under load: the longest delays were 32 and 34 ms. The test is unchanged |
| On a swamped machine, at idle priority, the cell `source-freeze-granted` of the matrix lost 1,035 packets, with seed 1 | The switches shed 1,131 just then, which fits [stall-sheds](../bugs/stall-sheds.md) |
| With six copies at once on a busy machine, at idle priority, the real clients' upkeep lost 40 packets of three connections, 2 s after its last move | Not traced, since no counters were kept. The UDP flow's delay rose to 130 ms just before its 60 ms of losses, and then fell, which fits [stall-sheds](../bugs/stall-sheds.md) |
| On a swamped machine the real clients' upkeep waited for a fifth instance to serve until it was stopped. With processes stopped at random for up to 1.5 s, `ferry roll` of five instances ended well with four serving, in 7 runs of 20, and the tier stayed so | The roll is mended, and the drain and the fill are open: [short-operation](../bugs/short-operation.md) |
| A slot that fills half a store within one hold never moves | Open: [heavy-slot](../bugs/heavy-slot.md) |
| A restarted switch waits for a leader | Open: [leaderless-switch](../bugs/leaderless-switch.md) |
| An instance that reaches no switch can be filled | Mended: [blind-fill](../bugs/blind-fill.md) |

## Refusals and floods

| what was admitted | its end |
| --- | --- |
| A slow first reading of a switch's clock lengthens a quarantine | Open: [long-quarantine](../bugs/long-quarantine.md) |
| In an audit of 30 minutes at 6c20f9a1, a ping was refused after the quarantine | Open: [late-orphan](../bugs/late-orphan.md) |
| In seed 30000008610011749 a live flow's DNS answer was refused, at 8d7f6535 | Open: [drifting-ages](../bugs/drifting-ages.md), the second case of its Known issue. Clocks were true, and a switch was frozen for 15.5 s. The flow had its port just as another client's hold-down towards that server ended, and the answer came 0.15 s later. A build that printed the rule's terms gave ages of 14.53 s for the answer and 14.51 for the flow, which would pass, but a doubt of 1.35 s, which reached into that hold-down. The flow lived on, and its later answers passed |
| In seed 8700003456 an heir refused new UDP 3.0 s after it began, with a timeout of 1 s, at a841be38 | Open: [kept-udp](../bugs/kept-udp.md). A switch had closed after SIGTERM, and stayed listed for 2.4 s, since no coordinator led. The heir had renewals from the other three switches and none from that one, and a quarantine waits for every listed switch. It refused nothing once the switch was unlisted, and the client's next try passed. The leader came 2.24 s after the faults ended, where the checker allows 2 |
| In seed 8700003479 an heir refused new UDP for 5.4 s, with a timeout of 2 s, at a841be38 | Open: [kept-udp](../bugs/kept-udp.md), as a switch that is stopped as it joins. Three switches were listed in a restored log, never learnt of it, and exited after SIGTERM. The refusals ended as they were forgotten. The checker allows for a switch that is dead by the time it is listed, and these still ran |
| In seed 8700085637 an heir refused new UDP for 4.9 s, with a timeout of 0.6 s, at a841be38 | The same. One switch was listed, never learnt of it, and exited 3 s later. The refusals ended 0.2 s after it was forgotten |
| In one at a841be38, heirs refused new UDP for 0.53 s beyond the timeout | Open: [long-quarantine](../bugs/long-quarantine.md#fix). Moves bring it about, but it was not traced in the code |
| In two at a841be38, a ping was refused after the quarantine | Most likely not a bug: its server had sent to a dead flow 8.14 s before, and the audit knows no orphans among echoes. See [the runs](audit-results.md#thirty-minutes-at-a841be38) |
| In one of those, an instance's descriptors went from a median of 78 to 82 | Not yet traced. They swung between 53 and 95, and did not grow in a life twice as long on UDP |
| After a death, a share of new UDP is refused for one timeout | Open: [udp-after-death](../bugs/udp-after-death.md) |
| The survivors of a full pool refuse | Open: [full-slot](../bugs/full-slot.md) |
| The default `slots` left one address 1,000 ports a slot | Mended: [default-slots](../bugs/default-slots.md) |
| A ping to the tier, a tenant's echo reply and GRE get no answer | Mended: [unanswered-strays](../bugs/unanswered-strays.md) |
| There is no quota: one host that scans can use up the pool | Open: [port-scan](../bugs/port-scan.md) |
| A flood of refused DNS takes 60% of a core | Open, for what it does to other tenants: [worn-out-server](../bugs/worn-out-server.md) |
| Half-open flows are never evicted | Open: [syn-flood](../bugs/syn-flood.md) |
| An heir reflects resets with no limit | Open for UDP: [heir-reflects](../bugs/heir-reflects.md) |
| A neighbour on a ring can claim false demand | Open: [false-demand](../bugs/false-demand.md) |
| A flood of TLS greetings keeps new connections out, and one at a fabric port fills its socket | Not yet traced: [only reasoned](../decisions/trust.md#what-this-does-not-do) |
| Switches and instances share one secret, certificates cannot be revoked, and the edge is plain VXLAN | Not a bug: nothing else is promised |
| No endpoint-independent mapping or paired addresses, one address space, no port forwarding, no IPv6, no fragments | Not a bug: features that Ferry does not offer. Promise 2 rules out the first |

## Checks that were too kind

| what was admitted | its end |
| --- | --- |
| The simulator excused a refusal at an unknown switch, and one after four leases | Mended with [unknown-switch](../bugs/unknown-switch.md) and [late-reply](../bugs/late-reply.md) |
| A woken worker was excused any number of packets | Narrowed with [woken-owner](../bugs/woken-owner.md) |
| One fault excused every delay for the rest of a run | Narrowed in time, but not to the fault's path: [backlog-delays-others](../bugs/backlog-delays-others.md) |
| The judge excused any loss during a freeze or a cut, and let "invalid" outrank two owners | Mended: [lenient-judge](../bugs/lenient-judge.md) |
| A race of a frozen worker was given an easier workload, and others a shorter deadline | Put back: see [backlog-burst](../bugs/backlog-burst.md). The others now run with the default deadline too |
| `make mutants` fails | Mended: a full run kills all 774. [The first full run](../decisions/mutants.md#the-first-full-run-of-774) found six that did not build and 23 that survived. Many of those are hidden by a later rule, and are killed only by a test of the rule's own effect. Two mutants were killed by making them larger, and each now takes away two conditions. No test shows the need for `can_own` alone in dealing out a new tier, or for the usual age alone in keeping an old packet from the shortcut |
| `FAR` in `tools/real-clients` delayed nothing, since workers no longer send from the port that it matched | Mended: it matches all of an instance's ports. The longest holds of the scale-up went from 2 ms to between 13 and 31, and the test passed four times of four |
| The fuzzers were not run on rings | Mended: one now writes any word of a ring (558b46e). At c11fecbb, and again on format 6 at bea4dbbe, all 13 targets took a million inputs each, and none failed |
| The audit lets a quarantine last up to 8 s longer after a fault at any switch or instance | Not narrowed. It is not known to hide a bug |
| The simulator excuses a TCP flow for good once it was reopened | [Narrowed](../decisions/simulator.md#the-other-kinds-at-9109b9fe) to the packets from before its next handshake. No seed showed that it had hidden a bug |
| It excuses a swamped store, a reply to a port's next client, and 250 ms behind any past party that was busy | The first two are [narrowed](../decisions/simulator.md#the-other-kinds-at-9109b9fe), and no seed showed that they had hidden a bug. The third is not. Of 47,600 fresh seeds at 2514181, none used it below capacity |
| The judge bounds no packet's delay unless a scenario has `max_pause`, and one dropped datagram covers about 190 lost packets | Not narrowed. A slot's pause is always bounded, and such a loss makes a run invalid, never passed |
| The judge takes a flow whose SYN waited for an heir for the dead owner's, and so excuses a second grant of its port, or its reset | Mended: it dates a flow by when its mapping came out. See [late-switch-loss](../bugs/late-switch-loss.md#review) |
| The judge accepts resets by an owner that was fenced with no fault to explain it | Not narrowed. The packets that such a death loses are not excused |
| Seeds draw no more than 8 switches, no load between 41 and 119%, no shared core and no deadline of 40 ms, and do not time heirs | The [wider seeds](../decisions/simulator.md) draw all of these but the deadline, though few are clean enough to be sampled. Races stand for each: [many-switches](../bugs/many-switches.md), [stall-sheds](../bugs/stall-sheds.md), [shared-core](../bugs/shared-core.md), [deadline-40](../bugs/deadline-40.md), [late-heirs](../bugs/late-heirs.md) |
| Every simulated operation is forced, one test of heirs opens 8,000 flows where it had 16,000, and one of stalled links skips rings | Not put back. None is known to hide a bug |
| The autoscaler's test on real processes asked for causes that depend on the machine's speed | Mended: [a cause that load can hide](../decisions/sharing-a-machine.md#a-cause-that-load-can-hide) |
| Tests of real processes lean on the wall clock | Not changed. New ones that need idle cores go to `make links` and `make promises` |

## A late runner and a death

The judge dates a mapping by when the runner *reads* it. If a dead owner's packet is read after the log has named an heir, the flow is taken for the heir's. Its reset then counts as wrong, and the next grant of its port as a conflict.
The runner also sends a SYN again when it has not read the first. If an heir opens that afresh, the judge called it a remap, for which no death was an excuse. A first SYN that waited for a second in the dying worker would do the same.

That fits the invalid `rescue` above. The first finding of each kind is in a slot that was first dealt to worker 0.0, 7 to 9 s after that was fenced. The remap is of a SYN, and the runner was up to 11 s late.

It was tried on real processes, with three instances, one public address, 20,000 flows and 2,000 new ones a second. `impair` with `from = "edge"` made the runner read everything 5 s late, from 2 to 10 s. That delay is inside the runner. Each ran once.

| run | remapped | port conflicts | wrongly reset |
| --- | --- | --- | --- |
| late | 0 | 0 | 0 |
| an instance killed at 4 s | 0 | 0 | 0 |
| both | 601 | 24 | 151 |

So lateness and a death give all three, and the run shows no bug. Nor can it show that none was among them.

The judge now lets a resent SYN have another mapping, if the copy before it was *read* before an heir was named, this one was read afterwards, and the client had had no answer.
This one must also have gone in when the old owner could no longer take it: 50 ms after it was killed, or else after the heir was named.
Each change needs a death of its own, and an answer to the earlier copy that passes afterwards is a remap. See `only_a_successor_may_give_a_copy_of_a_syn_another_mapping_than_the_dead_owner_gave`,
and the three tests of `a_copy_of_a_syn` in `crates/lab/src/traffic/tests/defects.rs`. The runs above were not repeated.

A review found three remaps that the rule at first excused, and closed them. An owner remapped a copy before it died, and the runner read that late. Both copies waited for a frozen owner's heir, which remapped the second
(`a_freeze_excuses_no_copy_of_a_syn_whose_two_mappings_one_owner_may_have_given`). And a client counted as unanswered if its ACK was shed. The times now stand in for each mapping's sender.

It is narrower than the audit's, since the judge does not know who sent a packet. Dated by when it went in, a SYN that waited for the heir would count as the dead owner's, and the heir's own remap of that flow would be excused.
So a runner that reads a dead owner's packets only after the heir is named still gets all three findings. It errs by accusing, and a run like that is invalid.
