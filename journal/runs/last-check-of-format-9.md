# The last independent check of format 9

This was made by models that wrote none of the code. Every judgement here is model-labelled, and the results come from the programs.

Most of the last pass ran on **c4185edd**, which was then the final commit. It proved too slow at Harborline's size, so the cutting of segments to a small MSS was taken out and the profile was trained again.
The final commit is **c2aeeec7**, and only the second table below ran on it.

**No run of either gave a wrong answer that a listed issue does not cover, as far as the failures were traced.** Some were not, and each is named. Other work had 100 to 400 threads runnable on the machine's 32 cores, so no verdict on time here is sound.

## At c4185edd

The programs were the release builds, except for the simulator and `cargo install`.

| check | result |
| --- | --- |
| The upgrade from the real ad4df48b, rolled back and done again, under curl, iperf3 and ping | Passed, with no reset. All 9,745 pings came back. |
| `make promises`, in pieces | 282 of 296 cases ran, and 256 held. |
| `make real-apps` | 74 of 74 through a tier, and 62 of 62 through the kernel. |
| The 112 cases of earlier bugs, with `ferry confirm` added after restores | 101 held, 6 were broken, and 5 had no scene. Twelve were first stopped for time, and run again. |
| `cargo install --git`, on Debian's etcd 3.4.23 | It carried the README's first connection through a scale and a drain. |
| The runbook on the Debian package, with Ferry's log and with Debian's etcd | Both passed. A first run of the former lost sight of its leader in `ferry scale`, on four cores that it shared with twelve other tiers. |
| The README's first connection, from its own blocks | Passed. |
| 30,000 fresh seeds, from 82,000,000 within each kind. A third mix several kinds. | Eight failed, besides those of format 8 below. |

### The cases that did not hold

| cases | cause |
| --- | --- |
| `switches`, `switches:late-hop`, `switches:small-buffer` | [order-across-switches](../bugs/order-across-switches.md) |
| `kept-udp`, `empty-tier-refuses` | [router-hold](../bugs/router-hold.md) and [udp-after-death](../bugs/udp-after-death.md) |
| `full-link:queue`, with 498 ms | [slow-to-drop](../bugs/slow-to-drop.md) |
| `slow-hop:just-late`, `router:busy` | [late-answer](../bugs/late-answer.md), as before |
| The three audits: 753 packets were paused too long, 170 were refused late, 3 met a late heir, and 16 were lost. | The delays are [core-wait](../bugs/core-wait.md), by the examples that the audits print. The three losses that were printed were UDP for VIPs, like [lost-at-vip](../bugs/lost-at-vip.md). They were not traced. |
| `flood:syns`, in which at worst none of 200 open connections passed in time, and `flood:scan`, with 143 | The switches shed over 5 million packets in the first, so it was overloaded. That is put down to crowding, and **was not repeated on idle cores**. |
| `full-link`, `full-link:drain`, `router:late`, `slow-hop:uneven`, `many-tenants`, `quarantine:amid-scales`, `nat-log:stuck-disk-no-wait` | Each missed a limit on time, had a move aborted, or lacked packets. All but `many-tenants` ran again below, where two failed on idle cores too. |
| `evening`, `flood:udp`, `heir-streams:crowded` | No verdict, since their traffic could not be sent fast enough. |
| `accounts:traces`: 2 of 309 traces said that a VIP's flow was in quarantine. | Inferred to be the case's fault. It takes a flow for open throughout if it has the same backend after its owner's death. |
| `accounts:predictions`: 1 of 290 packets was refused, where its trace said that it would pass. | **Not traced.** Its tenant had a limit of three ports, and the packet was sent some time after the trace. |
| `fleet:dead-switch`: 42 of 1.2 million flows had an error that the case does not excuse. | **Not traced.** All were short UDP flows or pings, while the switch was dead. 201,913 more were excused, as flows that had timed out and [were given up](../bugs/router-hold.md). |

Of the earlier bugs' cases, `no-revival`, `largest-datagram` and `over-limit` are open under those names. `one-tenant-wears-out-server` is [worn-out-server](../bugs/worn-out-server.md), and `affinity` is a changed promise.
`young-successor` is [fourth-death](../bugs/fourth-death.md). It failed twice, and with ad4df48b too. Four cases need other programs, and `former-vip-address` removes a VIP that the confirmed configuration lacks.

### The seeds that failed

137 failed since they had a NAT log in format 8, where [a move does not wait for it](../../docs/nat-log.md).

| seed | cause |
| --- | --- |
| 10240000001982006401 | Unfair shedding: [overload-by-chance](../bugs/overload-by-chance.md), by its symptom. |
| 8000003082008378, 324000001982011294 | A switch became unready. That is the symptom of [stretched-round](../bugs/stretched-round.md), but they were not traced. |
| 10252750500082005648 | The checker's fault. A flow had rightly opened again on its old port, and its server's packet left while the first waited for the NAT log. |
| 10311000003082004471 | A flow had been idle for its timeout, and was told so just as its next packets opened it again. The checker counts those packets as its own. |
| 15405500000082018064, 10304500001082018246 | **Not traced.** New flows were refused for too long after faults. |
| 2082026514 | **Not traced.** A switch did not exit after SIGTERM. |

## At c2aeeec7

| check | result |
| --- | --- |
| The upgrade from the real ad4df48b, as above | Passed, with no reset. All 10,817 pings came back. |
| The README's first connection | Passed. |
| 34 cases: most of `medley:*`, `random:small*`, `sizes:*`, `pieces:*`, `former-backend:*`, `fragments`, and three of `untold:*` | 29 held, at twice the usual crowding. `pieces:small-mss` shows [small-mss](../bugs/small-mss.md), and nothing else. |
| `untold:forger`, `host`, `full-socket` and `restart` | They held. |
| `medley:short` and `short-with-a-death`, of which one had too little traffic and one lost 84 packets late in a failover | They held in a second run. |
| `sizes:backlog`, in which 1,545 of one round's 5,000 packets came out | That was not traced. In a second run its sender was so slow that the frozen instance was failed over. It then held four times of four on idle cores. |
| `medley:upgrade-with-stalls`, which had refusals outside its stalls | It failed again, while `big-log` was writing to the same disk. It then held on idle cores. |
| `full-link:drain`, `slow-hop:uneven`, `quarantine:amid-scales` and `nat-log:stuck-disk-no-wait`, on idle cores | They held. |
| `router:late`, on idle cores | A packet took 127 ms, where it allows 100. With ad4df48b one took 118 ms. This is [late-answer](../bugs/late-answer.md). |
| `full-link`, on idle cores | A backlog left in 466 ms, where it allows 450, and had taken 452 ms above. That fits [slow-backlog](../bugs/slow-backlog.md). In one run each, ad4df48b took 444 ms and the source of 42d318dc took 434, so the case is close to its limit on all three. |

## Not run

- **On c2aeeec7:** the rest of `make promises`, `make real-apps`, the cases of earlier bugs, fresh seeds, `cargo install` and the Debian package.
- **On either:** `make links`, and `flooded-vip:*`, which the author of those changes ran. `big-log` was stopped after 14 minutes, with no verdict.
- Fresh seeds of plain overload are in [overload-by-chance](../bugs/overload-by-chance.md). They were run by the author of that code.

The aim was at most 50 open bugs. There are 72, besides 7 limits and 7 requirements.

## What the last hour found

These ran on the test profile's builds, on eight cores of a machine with 100 to 300 runnable threads. So they show function and not delay.

| wrong answer at fa01eda0 | what the clients saw | now |
| --- | --- | --- |
| A switch is restarted a second after a freeze in which its socket overflowed. | 100 of 120 DNS sockets got another port with no error, twice. With no restart, none did. | Mended, as [forgotten-too-soon](../bugs/forgotten-too-soon.md). |
| A switch and a spare die for 14 s, and slots move to that spare. | 37 of 120 | The same. |
| A switch is dead for 14 s, and is forgotten. | 120 of 120 | The same. |
| An owner dies, and a forger in its clients' network sends about 8,000 datagrams a second. | 73 clients of a VIP got another backend, and 64 of them had had no error. At eff67514, before the limit on a successor's answers, all had. | Mended by taking that limit off UDP, so [heir-reflects](../bugs/heir-reflects.md) is open again. |

All four cases held at c4185edd. The first three had the default timeouts. The last had a UDP timeout of 10 s and small tables. Its first two forms held, since their forger filled the VIP or had not spent the free answers.

| change | cases | result |
| --- | --- | --- |
| A switch that was down for a timeout (64b32a10) | `untold:restart`, `restart-by-udp`, `no-leader`, `upgraded` | Held at fa01eda0, and `restart` fails at eff67514. `upgraded` first failed by the case's own fault: the old tier had kept its DNS timeout of 5 s, which the changelog says to raise. |
| Short datagrams on the fast path (790ca5f9) | `sizes:short`, `short-by-udp` | Held at fa01eda0. |
| Halved rings (8e6ba330), and a ring that is written over | `sizes:backlog`, `ring-nonsense:*` | Held at fa01eda0. |
| A moved slot's waiting packets (8ec11b9f) | `flood-lane:*` | Held at fa01eda0. |
| Staggered writes of the table (5d651cbc) | `random:large-deaths`, `large-deaths-by-udp`, `large-restore`, `host:deaths` | Held at fa01eda0. No case cuts the power within those 100 ms. |
| A lost tier's table on a switch's disk (467873c6) | `former-backend:*` | Held at fa01eda0, and both fail at eff67514. |
| Fragments' sizes and a small MSS (ad3ce076, 8bc5b07c) | `pieces:*` | Held on two builds from before they landed, and at c4185edd. They try no hairpin. |
| The side queue, the NAT log's shorter queue, and the fixes above | Six of `untold:*`, `random:small-deaths*`, `flood-lane:faults*`, `accounts:stalled-nat-log`, `nat-log:stuck-disk*` | On the source of 42d318dc, three did not hold at two and a half times the usual crowding. |

Of those three, both `nat-log:stuck-disk` cases lacked packets, and held with cores of their own. `flood-lane:faults-by-udp` had one refused flow that began 6 s before a death. Flows there last up to 6 s, so the successor probably refused it, but that was not shown.

`traceroute` once had no answer from its last hop during rescales. It passed 18 of 18 runs on the branch of the fragments, six at a time on that crowded machine.

### Fresh seeds at fa01eda0

21,770 ran, from 80,000,000 within each kind. 106 with a NAT log in format 8 sent a moved flow's packet before its line, which [is documented](../../docs/nat-log.md). Six others failed.

| seed | cause |
| --- | --- |
| 10275000003080006572 | A stream reached another tenant, after the router had sent it to a stopped switch for 15 timeouts: [stopped-switch-routed](../bugs/stopped-switch-routed.md), which is new. |
| 5167000500080003663, 10248250003080004809 | A first SYN waited in one switch until its retry, through another, had opened and closed the connection: [order-across-switches](../bugs/order-across-switches.md). The closed client then got a reset. |
| 1980002365 | A packet was shed beside a partly idle worker: [overload-by-chance](../bugs/overload-by-chance.md), by its symptom. |
| 10300500500080013084 | A switch was unready for a moment, after switches had joined: [stretched-round](../bugs/stretched-round.md), by its symptom. |
| 1000003080018794 | Three of four witnesses lost their disks, and the operator forgot only one. No switch could then join or leave. This is [witness-majority](../bugs/witness-majority.md), by inference. |

## The first pass, at 0c27ffd5

The machine had 100 to 480 runnable threads. This is from the notes that were made then, and the logs were not kept.

| check | result |
| --- | --- |
| `make real-apps` | 74 of 74 passed. |
| The cases of earlier bugs | Six were broken by open bugs and `affinity` by a changed promise. One was too slow, and three need other builds. The rest held, with `ferry confirm` added after restores. |
| `cargo install`, and the runbook on the Debian package | Both passed. `make deb-test` did not run the runbook's new commands, and was mended. |
| Cases of `make promises` | `ring-nonsense:switch` failed in three tries of four, and was mended (16feabb4). The notes do not say which others ran. |
| `accounts:stalled-nat-log`, a little earlier | A tenant was billed for packets that never left. That was mended (eff67514). |
| Some thousands of fresh seeds | They found [lost-at-dead-switch](../bugs/lost-at-dead-switch.md), and showed [overwritten-former-table](../bugs/overwritten-former-table.md) and [stall-sheds](../bugs/stall-sheds.md). Seed 15384250500072000431 still fails at c4185edd: a tier of one instance does not grow to the two that it wants. That was **not traced**. |

## The arguments for limits and requirements

| entry | verdict |
| --- | --- |
| [forgotten-too-soon](../bugs/forgotten-too-soon.md) | It did not hold as a requirement, since a router that keeps to the default hold time met it. It has been mended. |
| [slow-router-remap](../bugs/slow-router-remap.md) | It holds, and so does its case of an early `ferry forget`, which is the operator's word. A third case, of a successor that is newer than the switch's death, did not. That has been mended (96a0901f). |
| [stopped-switch-routed](../bugs/stopped-switch-routed.md) | It holds for a router that follows `/readyz`. But a nearly idle switch stops after one quiet second, which is less than the router's 30, and Ferry does not say when the requirement is not met. |
| [missing-in-upgrade](../bugs/missing-in-upgrade.md) | It holds. An ordinary disk meets it, the flows are refused openly, and Ferry reports the stall. |
| [router-hold](../bugs/router-hold.md) | It holds. |
| [woken-owner](../bugs/woken-owner.md) | It holds for the stale packets. It does not cover the exceptions in that file's text, which its header leaves out: an owner that was fenced in format 8 or in a lost log, and a backend with two VIPs. There a port or an answer can still pass for another flow's. |
| [drifting-ages](../bugs/drifting-ages.md) | It holds for a port that has had an earlier client. Ferry also refuses at other ports, by choice. |

## Changed tests

These were checked by reading, and accepted.

| change | verdict |
| --- | --- |
| A flow is kept in use while a restore waits (0b39f6f6). | Stricter. |
| A race that counts datagrams returns at once on rings (7569ecbf). | Unchanged by datagrams. On rings it now passes and asserts nothing. |
| A case waits until a switch is ready (27a52f5a). | As strict from then on. |
| A successor answers all UDP at a VIP (4414eac4, ef018831). | Stricter for the client, and weaker about reflection, which has a test that is expected to fail. |
| The check of an MSS moved from `pieces:upgrade` to `pieces:small-mss`, once that bug was open again. | The same checks, in two cases. Another reader found it as strict. |
| The case `fragments`, the rules of tenants, and the runner's hash of a named tenant's flow | As strict, or stricter. |
| The side queue's races need a backlog of 300 packets, where their first form wanted 3,000. | That only shows that the scene was set. Their limits are the promises'. |
| After a switch's return, the cap on a quarantine counts from the last worker that joined meanwhile (96a0901f). | Weaker on time. It excuses refusals and never a remap, for one timeout after the return at most. |
