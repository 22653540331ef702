# An independent check of folded tenants, early admission of UDP, and the older cases

This was made by a model that wrote none of the code. Every judgement here is model-labelled, and the results come from the programs.
The builds were the test profile's, with assertions. All runs but one shared four cores, on a machine of 32 that had 40 to 350 runnable threads. So they show function and not delay.

**No run lost data or gave a wrong answer that a listed limit does not cover.** Two crowded runs looked like wrong answers, and are [explained below](#make-promises).

## What was found

| find | now |
| --- | --- |
| The packets that an upgrade missed were refusals during a stall of the NAT log's disk. | [missing-in-upgrade](../bugs/missing-in-upgrade.md) is a requirement, and is not counted as mended. |
| Healthy backends are sometimes marked down after a long outage, with ad4df48b too. | Open, as [health-after-cut](../bugs/health-after-cut.md). |
| A stock QUIC client in a dead owner's slot connects after 3.1 s. Its first retry comes just before its refusal is a second old, and the next two seconds later. | Within the 10 s that were asked for. |
| With a flood that comes and goes amid rescales, by UDP, other tenants lost 1,376 packets of about 50,000. By rings they lost 119. Three instances shared one crowded core. | Not filed, and not repeated on idle cores. The target is 0.1%. |
| The case `vip-in-pool` still expected UDP to get every port, and `crash-dns` a quarantine of 5 s. | Both follow the changed promises. |

[lost-at-vip](../bugs/lost-at-vip.md) did not show in two audits of 70 s. Its file already traces it to slow-backlog and core-wait, so it has no cause of its own. Its seed needs five minutes, and was not run.

## The medley

[These cases](../../tools/promises/README.md#the-medley) tag every packet, and check the record for misdelivery, damage, doubling, reordering, remaps, shared ports, losses and the NAT log's lines. All had seed 1.

| case | what meets the traffic | held at |
| --- | --- | --- |
| `moves`, `moves-by-udp` | Rescales, killed coordinators and a frozen log | c7a89452 |
| `deaths`, `deaths-by-udp` | A kill, a freeze and a cut amid rescales | c7a89452; the first also at 8dc080c3 |
| `power` | The log, the coordinators and the switches are killed twice in mid-move. | c7a89452, c375add7 |
| `restore` | A restore from a backup that lacks the folded tenant, and `confirm --survivor` | c7a89452 |
| `scheduler` | The scheduler is frozen, killed and restarted. | c7a89452 |
| `short`, `short-with-a-death` | 804 and 1,743 ports were reused early, beside 39,000 and 58,000 late segments. | c7a89452; the first also at 53ae5e08 |
| `upgrade`, `upgrade-by-udp`, `upgrade-with-stalls` | The upgrade from the real ad4df48b, with moves at each step | c7a89452; the first also at c375add7 |
| `bundles` | Padded bundles beside old instances, and a switch's rollback | c7a89452, twice |
| `streams`, `streams-of-format-8` | Five deaths, or two after an upgrade, while old servers send on. Nine in ten readmitted clients waited 1.3 s at most, and they retry every 0.25 s. | 8dc080c3; the first also at c375add7 |
| `ids` | Eight instances with no id join while the coordinators are killed. | 8dc080c3 |
| `accounts` | Every node restarts amid rescales. The totals were exact to the byte, and 112 traces were right. | c375add7 |
| `flood`, `flood-by-udp` | A flood at the VIP's address, of which 8 and 10 million packets were shed | 53ae5e08 |

After the later changes, `power`, `restore`, `upgrade`, `accounts`, `streams` and `deaths-by-udp` held at d0c5402e. `deaths`, `upgrade-by-udp`, `streams` and `accounts` held at c0f5e839.

Three tries at c0f5e839 to kill and freeze the multiplexer under 26 switches gave no verdict on it. With spare time the scheduler set no tick, so nothing was handed over, and all 113,615 packets came out right.
With busy loops on its cores to force a tick, one scale was rolled back after 32 aborted moves, and the other run did not end in 75 s. The machine had 160 to 225 runnable threads, so crowding is the likely cause, but that was not shown.

Three first runs failed by faults of the new recorder, which was then changed. In `deaths` and `restore` it did not match ICMP errors to their packets. In `deaths-by-udp` it stopped while it was still two seconds behind.
The recorder has no planted defects of its own, so only those runs show that it can fail.

## Stock programs

`tools/real-apps/run ferry` ran all 74 cases at c375add7, and 72 passed. The kernel's run was left out.

| case | at c375add7 | at 53ae5e08 |
| --- | --- | --- |
| `beside-udp-flood` | Failed, with 2.5 s at p99: [flood-harms-open-flows](../bugs/flood-harms-open-flows.md) | Passed, with 0.6 s |
| `crash-dns` | Failed, since lookups are now refused for 10 s | Passed, with its wait five seconds longer |
| `tier-crash-wireguard`, which is new | | The five tunnels of twelve whose owner died were down for 3.7 s at most. Seven were at 8dc080c3, after a first try that asked for too many instances. |
| `tier-crash-quic`, which is new | | All 24 connections worked, 10 of them after 3.1 s. So did all 24 at 8dc080c3. |

Two audits of 70 s passed at 53ae5e08: seed 4025 by UDP, and seed 2101 with `--shared-hosts 1 --at-rings`.

## make promises

153 cases ran at c7a89452, at up to four times the usual crowding, and 125 held. That was too crowded: five tiers did not even start within 45 s.

| cases that did not hold | cause |
| --- | --- |
| `kept-udp`, `empty-tier-refuses` | [router-hold](../bugs/router-hold.md) and [udp-after-death](../bugs/udp-after-death.md), as before. |
| `vip-in-pool` | The changed promise. It holds in its new form. |
| `silent-switch:ports`: 49 packets reached another client. | The nodes' logs show that the switch stayed frozen for 87 s, and not 20. That is far beyond [the router's hold time](../bugs/router-hold.md), so the flows had ended, their clients were refused, and the hold-down of 3 s was over. |
| `long-wait`: 100 lookups changed their ports. | Inferred: the clients fell silent for over 10 s while a command ran. The case took 65 s and not 28, the lookups of the instance that was never cut off changed too, and no flow with a longer timeout did. |
| `full-table`, `nat-log:stuck-disk-no-wait` | They failed again at 8dc080c3, and held on idle cores. The first needs its handshakes to end within 4 s, and the second its sockets to keep up. |
| `fleet:blip` | A file was removed while it started. |
| `catch-up`, `confirm`, `death-beside:frozen-switch`, `disks`, `garbage:narrow`, `hoard`, `kept-udp:bounded`, `live-changes`, `nat-log`, `nat-log:full-disk`, `nat-log:stuck-disk`, `quarantine:amid-scales`, `rescales-beside:cut-heir`, `restarts`, `streams:after-the-end`, `timeouts`, `tunnel-returns`, `unready`, `upgrade`, `upgrade:by-restarts` | Crowding, inferred from timeouts and from run times of up to three times the usual. They were not traced one by one. |

Those of the last row, `silent-switch:ports`, `long-wait` and `fleet:blip` ran once more at 8dc080c3, with less crowding, and held.
At 53ae5e08, `retries`, `fleet:short-cuts`, `fleet:flap` and `fleet:bad-link` held. The tier of `autoscaler` did not start in time, and `listener:defaults` ran out of time.

The cases that judge milliseconds ran at 53ae5e08 with the whole machine, of which 7 s in 50 were stolen. Of 28, 22 held.

| case | cause |
| --- | --- |
| `switches`, `switches:late-hop`, `switches:small-buffer` | [order-across-switches](../bugs/order-across-switches.md) |
| `full-link:queue`, with waits of 457 ms | [slow-to-drop](../bugs/slow-to-drop.md) |
| `slow-hop:just-late`, with 114.6 ms | [late-answer](../bugs/late-answer.md), for which the case stands. It had held at fb25394a. |
| `router:prompt` | No verdict: its own timer was 23 ms late. |

**Not run,** mostly because a run could last only 150 s: `alerts`, the three `audit:*`, `big-log`, `evening`, `growth`, `heir-streams:crowded`, `judges:*`, `many-tenants`, `viewer`, `router`, `router:busy`, `router:late`,
the `*minutes` cases, `fleet:dead-switch`, `lossy`, `outage`, `rack`, `rack-rounds` and `roll`, `flood:full-pool`, `scan`, `syns` and `udp`, `flooded-vip:*`, `linux:blind-reset`, `half-close` and `reused-port`, and `make links`.

## The 112 cases of earlier bugs

They ran at c7a89452. 77 held at once, and 23 more in the end.

| cases | result |
| --- | --- |
| Nine of `storage` | No scene, since a restore now waits for `ferry confirm`. With that step added, eight hold. `former-vip-address` then removes a VIP that the survivor's configuration no longer has. A first try had a syntax error. |
| `dead-switch-quota`, `lost-authority-midway`, `tenant-arp` | Broken, or no scene, beside over 170 runnable threads. They held with fewer. |
| `closed-count` | Twice too slow for its scene. It then held, as it did with ad4df48b. |
| Thirteen that were stopped for time | Eleven held with more. `young-successor` needs over 150 s. `backlog-health` is the new bug above. |
| `largest-datagram`, `over-limit`, `merged-backlogs`, `no-revival` | Broken, and open under those names. |
| `affinity` | Broken, by the changed promise for hosts with several ports. |
| `abandoned-size`, `recovered-old-build`, `recovered-old-build-two`, `etcd-36-with-users` | Not run. Each needs another program. |

`forward-never-opens` and `one-tenant-wears-out-server` held, though [forward-never-opens](../bugs/forward-never-opens.md) and [worn-out-server](../bugs/worn-out-server.md) were open. Each still has a test that is expected to fail.

## Changed tests

| change | verdict |
| --- | --- |
| Eight races' limits, for the wait after a restart (6c9c7494) | As strict on safety, and longer by no more than the wait. One race had lost its purpose, and has it again with its old limit (2c572094). |
| The simulator's rule for a refused client that returns (3b88e972) | Accepted. It counts the second from the refused packet's arrival, so it would miss a shorter wait behind a backlog. |
| An excuse after an election (c84f03f9) | Weaker, since it covered every slot and could repeat. Narrowed in e7b63894, and accepted. |
| Drops counted from the start (b3232314), and pairing's limits (f7ccd54a) | As strict, and stricter. |
| A seed of overload-by-chance that no longer fails (7f5e1d42) | It was redrawn, and the bug stays open with no failing test. |
| The runner accepts prompts (e376b296) | Accepted. Each must be earned, and is checked field by field. |
| A race of outages opens the flow that it floods (324af352) | As strict. |
| The new busy scenarios' loads were lowered after their first runs. | Accepted on their author's account. No landed test was weakened. |

## Not checked

The multiplexer, the shorter queue before a hand-over at its full size, fresh seeds in the simulator, `cargo install` and the Debian package.
