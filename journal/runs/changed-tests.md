# Tests and checkers that changed with the redesigns of format 7

Between 8a53ebb8 and 0cc028f5, eight mechanisms were replaced at once. Each change to a test or a checker was then read by someone who had not written it, but for those in the last list.
Most were found as strict as before, or as strict about a new rule. These were not, and are still to be put right.

## Looser

| change | what it could hide | remedy |
| --- | --- | --- |
| The race of a small retransmit buffer on rings lost its distances of 1,000 and 1,200 µs. | Little, since such buffers are now refused in files. | |
| The simulator's rule that no worker idles while a packet waits was widened three times, and does not apply until 50 ms after a fault. | About 15 ms of idleness in 100. | A worker would have to notice sooner than in 10 ms that it is idle. |
| A rescale that crowds its source's core must shed nothing for 150 ms, and not 450. Full rings may take 160 ms, and not 100. | Nothing hidden: the product is [worse there](../bugs/crowded-rescale.md). | |
| `races/detours.rs` allows a worker 116 slots after retries, and not 108. That is the worst value seen. | Relays that gain slots with each retry. | File it, with 108 as the marked test. |
| Six races of large final copies became two. | [slow-copy](../bugs/slow-copy.md), which now has its own race. | |
| Three tests of the watermark went with the landmarks (68047fbf). | Diverged rosters, by the two gaps that [the witnesses](../../docs/design/log.md#witnesses) admit. | A marked race for each gap. |

## Changed until a test passed

- The multiplier of the hash that chooses a slot's next hop was changed after five tests failed. Two were tied to the layout, two were not fully traced, and the fifth flipped with the seed. That one passes with all six multipliers under the new overload control.
- Seeds 1900000053, 1000001900000411 and 1000001900004612 each failed once, and a race on rings once had a pause of 51.1 ms. They pass now, with no fix that was aimed at them.

## Not read a second time

The lab's judge and the audit as the overload control changed them, and its changes to `tests/backlog.rs` and `tests/rules/rings.rs`.

## Silent switches and outages

Each of these was changed after a test failed.

| test or checker | change | second reader |
| --- | --- | --- |
| `Silences::overflowed` | A new excuse: a quarantine may last while a switch whose socket overflowed holds the watermark. The review bounded it by the router's hold time. It still dates the freeze from the first of any faults that overlap. | yes |
| `or_at_a_forgotten_voter_that_came_back_after_the_offer_was_sent` | The switch must be unready and accept no packet, by the new rule that it waits like any newcomer. | yes |
| `nor_does_a_switch_that_has_stopped_if_a_holds_first_barrier_pings_are_lost` | Its 50.9 ms was the paced backlog of the frozen switch, 700 ms after the move. That switch now has a twelfth of its freeze after it wakes, which is 58 ms. All other packets keep 50 ms. | yes |
| `await_exits` | The simulator's operator replaces a lost log if a switch stays for it. The deadline for the exit is unchanged. | not yet |
| `Checker::stays_down` | The slots of a worker that died in an outage, and never returns, are excused for six leases and not three. A fence waits out a grace of five. | not yet |


## Excuses that now expire, and races that passed by luck

| test or checker | change |
| --- | --- |
| A reset of a repeated SYN to a retired backend | It is excused only if that SYN was accepted before every worker must have listed the backend again. |
| A quarantine after a switch's socket overflowed | It is dated from that switch's own freeze, bounded by the router's hold time and the flow's own timeout, and puts off no other deadline. |
| A slot whose owner died with no log | Its packets are excused until half a second after its successor is named. |
| The audit | It allows the reset of an unanswered SYN whose backend had weight 0 or truly refused its checks. That is a new excuse, and explains seven of the nine resets at fb25394a. It allows one `Challenged` for each repeated SYN. |
| `a_scale_just_after_a_burst_of_new_flows_ends_in_balance` | Its 80 flows were under 1% of the planner's weights, and it failed with 27 of 60 seeds. Its sibling, with 2,000 flows and 20 seeds, has taken its place. |
| `a_slot_that_changes_faster_than_it_is_copied_still_moves` | Its sockets held a third of the megabyte that [links must queue](../bugs/move-burst.md), and it failed with 1 seed of 26. They now hold a megabyte, and it runs that seed too. |
| `and_though_the_coordinators_did_too` | A new race reaches its old scene, and asserts that. It fails, as that one once did, and is marked for [drifting-ages](../bugs/drifting-ages.md). |
| Two stall races of the paced moves, whose first workloads failed with `NothingLost` | A UDP flow timed out in the stall, and `stray_replies_per_s` left its server's packets unanswered. With that limit lifted, as in the seeds, both workloads pass and are kept. |

## Overload: made strict again, and changed since

These came with [the room for bursts](../decisions/room-for-bursts.md). A second reader's verdicts follow the table.

| test or checker | change |
| --- | --- |
| The lab's judge | It checks that no worker idles while a packet waits. It allows a twentieth of the wait, 10 ms, a move's pause and twice the runner's lateness. The shed packets of one fixture had to move inside its overload. |
| Fairness to moving slots, in the lab and the simulator | Senders of any weight are compared, within a factor of two, the lighter moving ones against the heavier staying ones. That leaves out up to half of the light senders' packets. The simulator left out a packet if its slot moved within 150 ms. It now does so until the last packet of that moment has been shed, which behind a fault's backlog is later. That was changed after seed 1000001900000521 and a race with a freeze had failed. The lab leaves out what an overloaded destination may have shed. |
| `a_freeze_in_the_middle_of_a_turn_is_no_wait_for_a_core`, `waits_for_a_core_excuse_no_shedding_that_begins_with_an_operation` | Each reaches its rule again, and has a control that is excused. |
| `a_switch_that_keeps_stalling_still_sheds` | The floor is 3,000 again, and the count must be exact at every interval, 200 ms included. Its worker now carries the 60 that it is said to. |
| The tests that run `rescue-small` and `rescale-at-70` | They run at the highest priority that `nice` can give, with the same limits. Without the right to raise it, a busy machine can still fail them. |
| The three tests of late acknowledgements | Each has a control that sheds. |
| `a_packet_is_shed_only_once_it_has_waited_for_its_deadline`, `a_receipt_in_a_ring_sheds_what_is_overdue_...` | They follow the new deadline of 113 ms as an overload begins. The first still checks the 70 ms of one that has lasted. |
| `a_worker_that_was_overloaded_before_gives_a_move_a_fixed_share` | This is the race that flipped with the hash's multiplier. It took 500 to 1,020 ms at 16 starts, against a limit of 800. In the slowest, the last move took 600 ms, as on a source that is full but no longer overloaded. It now spreads its traffic evenly, with the same limit. The old workload is a second race, in which the move or the congestion must be over by then. |
| `an_overload_that_follows_a_stall_soon_has_a_short_queue`, and the marked race of heir-backlog | Each tries three more moments. At its one old moment the second had stopped showing its bug. |

### Verdicts

| change | verdict |
| --- | --- |
| The race of the fixed share | Accepted for its rule. Both races fail with the mutant that takes the share away. But the workload was changed after a failure, and nothing now bounds a move whose source is just full. |
| The horizon of the fairness checker | Accepted. In seed 1900000436, two heavy slots moved to idle workers 0.5 to 0.8 s after their packets were read, and lost nothing. The light ones that stayed were shed afterwards. The old checker compared the two. |
| Fairness to moving slots at all weights | Stricter for heavy senders. It has fewer light packets to go by, so it notices only a somewhat larger bias among those. |
| `a_switch_that_keeps_stalling_still_sheds`, the new controls, the lab's rule on idleness, and the further moments after a stall | Stricter. The case of 200 ms has lost its floor, but must account for every packet. |
| The deadline of 113 ms | As strict about time. The first test asks for fewer shed packets, and the second has a narrower span. |
| The lab leaves out what an overloaded destination may have shed | Looser there, and needed: the record does not say for which worker such a packet was shed. |
| The marked race of heir-backlog | Accepted. It keeps the old moment and the limit, and adds cases. |
| The two scenarios under `nice` | No assertion is weaker, and both assume that a worker has a whole core. But their conditions are easier: they no longer meet [crowded-rescale](../bugs/crowded-rescale.md), which only its marked race now shows. |
| The fairness checker weighs a sender by its busier spell (d295cd05), since seed 1900000284 | Accepted. It changes who is compared with whom, and no threshold. |
| `seeds_whose_faults_leave_a_long_backlog_pass` is marked again (4faf7e58) | No fix, and it hid a late packet in the four other seeds. Since dcda859e only seed 1955000179 is marked. |

The review changed two checkers itself. A second reader accepted both.

| checker | change |
| --- | --- |
| Whether a worker was overloaded | A freeze no longer ends an overload, if the worker had no rest before it and has none after. In seed 1900000961 it had none, and a packet was judged as shed for a worker that was never overloaded. |
| Fairness | It sees a slot change links when the log or a redirect says so, and not with the slot's next packet. Its commit names seed 1900000436, but the horizon alone lets that pass. |

## Overload: floods and crowded hosts

A review found the lab's fairness looser, and mended it. The others are as strict as before.

| test or checker | change |
| --- | --- |
| The simulator's rule on overload | A freeze no longer prolongs an overload, and a frozen worker has no excuse of a late acknowledgement. A worker that wakes now says that it is only behind. |
| The simulator's rule on idleness | It applies from 50 ms after a fault, to the last 50 ms of a wait while the tier recovers. Other workers' time counts only during that recovery. |
| The lab's rule on idleness | A fault excuses only its own length and 10 ms, and only on the packet's path. |
| Fairness, in both | Packets whose slots changed links are compared with those that took the same path. A second pairing judges the heavier moving senders. In the simulator it failed one race by taking a light sender for a heavy one, and was then given a margin and the staying sender's quieter spell. |
| The lab's fairness | It no longer leaves out what an overloaded destination may have shed, and allows the destination's own share. The fixture's destination now sheds, and a control fails. That allowance applied to idle destinations too, and could offset an excess at another time. It now needs an overloaded destination, and the old comparison is made as well. |
| Seed 1955000179 | No longer expected to fail. Nothing was aimed at it. |
| The unit tests of the ranking | SYNs for different addresses have different sources, which were ignored before. |
| The two scenario tests that need whole cores | They ask for real-time priority. |
| `with_uneven_traffic_the_move_or_the_overload_is_over_as_soon` | It was changed to allow for a destination that is just full, failed all the same, and was put back. The pace of the copy was then mended. |
| `light_senders_pass_though_a_flood_keeps_the_window_full_for_longer_than_any_deadline` | The review made it look at the queue after each acknowledgement, as a link does, with the same expected counts. Its single look at 290 ms is now a second test, in which no overdue packet may pass. This has had no second reader. |
