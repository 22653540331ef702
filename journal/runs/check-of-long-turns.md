# An independent check of long turns, rounds, the roll call and early reuse

This checks what was merged after 1ebdd369, and was made by a model that wrote none of it. Every judgement here is model-labelled. The runs' results come from the programs.
All real runs but the last shared four cores with other work, so they show function and not delay.

## What was found

| find | harm | how | now |
| --- | --- | --- | --- |
| A port that was taken early passed another client's late data. A second connection had taken over the first one's record, so only the second's numbers were noted. | Wrong answer | By reading, and then in three variants of a slot test | Mended in 8f529f3a |
| Copies of the log and the switches that start within a lease give two owners. It had been listed as a requirement of a mended bug. | Wrong answer | A race | Open, as [put-back-at-once](../bugs/put-back-at-once.md) |
| The runner's checker took early reuse for a port conflict, so `scenarios/faults/full-pool.toml` failed. | False alarm | Runs 5 and 6 | Mended in 3e15b6be, which two others read. It has no test of its own for the bounds on a SYN's number. |
| A scale can end `complete` with instances nearly empty, if a switch that carries the answers to pings is frozen for a second. | Uneven load | Runs 3 and 4 | Not filed. ad4df48b's coordinator does it too. |
| The runner takes the tier's prompt to a client for a corrupted packet. That shows when an instance dies and all flows have one server. | False alarm | Runs 8 and 9 | Not filed. 1ebdd369 does it too. |
| A client that sends a multiple of 4 GiB, and under 128 MiB more, gets a note of a clean close. | Slight | By reading | Documented |

The uneven scale left six instances with 611, 603, 631, 64, 64 and 75 slots. By reading, the leader plans again without the destinations whose pings go unanswered, and that plan is empty.
In one run the check that follows a command evened it out. In another, 400, 397, 401, 392, 65 and 393 slots stayed, since no worker had a fifth too many.

## Changed tests

| change | verdict |
| --- | --- |
| The roll call: two races of flips, two of old copies, and the power cut | As strict. Each is the case whose promise changes on purpose, and keeps its deadline. |
| The roll call: a lease that lapses while most switches are dead | Accepted. Only one witness of three has restarted and one is dead, which is wider than "most". The proof that a silent witness must count is sound. |
| The roll call: two races of revival, and the deaf owner | Weaker, since they no longer restart the log when a node is missing. In their old form, revival takes 1.47 s and 3.3 s, where the limits were 300 ms and 2.5 s. The race that replaces them allowed 4 s, and now has 1.6 s and 3.5 s. The deaf owner has no such replacement. |
| The simulated operator | Sound. It confirms only after the heal, for nodes that are gone, foreign or perhaps at another address. |
| Two excuses, in 3e2340f6 | Accepted. Each is bounded, and follows a real fault. |
| A new race's limit of 160 ms on rings, in d18ca80e | It was set after the race failed at 155 ms. No older limit changed, but that half says nothing about the fix. |
| The words of a source's releases, and the order of rounds (36d57807) | As strict. Each now asserts the rule itself. |
| The runner's `receive_as_expected`, in 1028fd41 | It accepts nothing that `receive` refuses. |
| The runner's 12 next hops for Harborline, in place of 16 | No check changes, but the workload does. Costs compare only at the same count. |
| A forced change of a tenant's home slots, which ended its flows | Its author withdrew it, and the change is now refused. |

## Runs in the simulator

The two generators of random faults, and the script of runs 3 and 4, are in commit bafc9a01.

| what | code | runs | failures |
| --- | --- | --- | --- |
| Rounds with 26 switches and 2,048 slots. A source, a destination, both, the leader, a switch or the log is killed, frozen or cut off in mid-move. Half the faults are followed by another scale, and a quarter of the runs begin in format 8. | 67e7b57d | 186 on UDP | 0 |
| The same, with ticks of 0 to 8 ms on rings | dd461fd0 | 100 on UDP, 100 on rings | 0 |
| The log restarts up to three times with random sets of the other nodes, during moves and upgrades, with 1 to 7 switches. All return, and the tier must serve and scale with no operator. | 67e7b57d | 640 on UDP | 0 |
| The same, with ticks on rings | dd461fd0 | 300 on UDP, 300 on rings | 0 |
| Copies that start after 10, 100, 300, 600 and 1,000 ms, with and without coordinators | 67e7b57d | 10 | 5, all at 300 ms or less |
| The property tests of the switch's vector checks against the general path | 80f03ced or later | 20,000 cases each | 0 |

## Runs with real processes

| | what | code | result |
| --- | --- | --- | --- |
| 1 | The log, the coordinators and all five switches are killed in mid-move, and restarted. | 67e7b57d | Pass, with no operator. |
| 2 | The upgrade from ad4df48b with 26 switches | 67e7b57d | No verdict. It was stopped after 150 s, just after the rollback. |
| 3 | Linux clients with 900 numbered UDP streams and 60,000 idle flows, through 26 switches and eight scales. The scheduler is frozen, killed and restarted, and an instance and a switch are frozen. One tier is all new. Two mix ad4df48b's instances with new ones, under old or new switches. | 67e7b57d | All 103,500 datagrams were answered once, in order, with no remap. Ticks reached 8 ms, and the longest hold was 38.4 ms. A first try had a mistake in its configuration, and did not start. |
| 4 | The frozen switch again, four times in each of five tiers | 67e7b57d | Six of 20 scales ended uneven. No packet was lost. |
| 5 | 5,000 short connections a second to one server from one address, with a scale | A branch's build with early reuse | Fail, with 40,000 false port conflicts. |
| 6 | `full-pool`, `heirs-of-a-full-pool` and `survivors-of-a-full-pool` | dcfef00f | The first fails with one false conflict, and passes on 67e7b57d. The others pass. |
| 7 | `crates/lab/tests/upgrade.toml` from ad4df48b, with bundles, beside run 6 | dcfef00f | No violation, but a packet waited 58 ms, so it fails. |
| 8 | `full-pool` and run 5 with the mended checker, and run 5 with the leader and an instance killed | 80f03ced or later | The first two pass. The third fails on 246 prompts, and has no other violation. |
| 9 | That third scenario | 1ebdd369 | It fails on 350 prompts and 1,218 resets. It refuses 65,464 connections, where run 8 refused 108. |
| 10 | Twelve scales of 800,000 flows between one and six instances, with garbage and a killed destination | dd461fd0 | Pass. Emptied instances go back to 32 to 38 MiB, from 31 MiB at the start. One with all the flows has 105 or 106 MiB each time. |
| 11 | Run 7 on later code, beside run 10 | dd461fd0 | Pass. |
| 12 | `harborline-killed`, alone on 32 cores | dd461fd0 | Pass, at 25 million packets a second. The longest pause was 19.1 ms. The longest delay of a moved flow was 58.0 ms, and of an unmoved one 57.7 ms. |

## Only read, or not checked

- The short path was compared with the long one by reading, and no difference was found.
- Folded tenants were only read.
- Padded bundles never met an old node, since the runner does not pad during an upgrade. By reading, ad4df48b's workers ignore the byte that a new switch adds to a ping's answer.
  Its switches cannot read a padded bundle, so a next hop must stop padding before a rollback.
- `scenarios/log-power.toml` needs many hosts, and was not run.
