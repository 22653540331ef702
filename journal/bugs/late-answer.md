+++
status = "open"
severity = "medium"
breaks = ["B14", "D30"]
harm = "delay"
summary = "A move delays packets by half a second, and at worst by 6 s, if a next hop's answers to pings are late or lost."
when = "A next hop always takes over 30 ms to answer a ping, or for 8 s answers too few for any move. The same goes for answers that are so late or so few because of the switches that carry them."
effect = "Moved flows' packets for that next hop wait for its answer: about 530 ms if none comes, and at worst 6 s. An operation warns only of a next hop that is known to be slow as it begins."
remedy = "Let next hops answer 100 pings a second from the tier's addresses, promptly."
+++

# late-answer: a move delays the packets for a next hop that is slow to answer an echo by half a second

Most of it is mended, by [retrying and pacing moves](../decisions/paced-moves.md). That covers a router that limits its pings, one that answers only some in time, one that has just fallen mute, and lost answers.
[What is left](#known-issue) is below. The sections before it describe the design in which every unanswered hold ended in a release.

## What is left
What is left needs a next hop whose answers are late or few. A source learns that its last packets have arrived only from an answer, so a next hop must answer 100 pings a second within 30 ms. That is ordinary.
`ferry status` and the alert `FerryNextHopSilent` name one that answers none, and an operation names a late one as it begins.

Two other parts are mended: [an overloaded source](overloaded-release.md), and [one that stalls as its hold begins](long-turn.md#fix).

The race `a_next_hop_that_rations_its_echoes_delays_no_packet_by_over_50_ms` passes by luck. If another worker's ping takes one second's only echo, the source takes the next hop for silent and waits for it no longer.
If the source gets every echo, it gives up after 8 s and packets wait for 530 ms. Moving the log's writes by a few milliseconds decided which, at c375add7.

## How it showed
In a review of the fix of [unanswered-release](unanswered-release.md), in the simulator. A next hop was near and forwarded everything, but answered one echo a second, or had just stopped answering.
A move delayed its packets by about 530 ms. Before that fix it was 30 ms, and they kept their order all the same.

Two audits at 6604b81c failed of it, with a next hop that answers every echo. One switch that was frozen or leaving was enough, since answers come back through the switches. With seed 255658 one was frozen, and 35 packets through the other two took up to 101 ms.
With seed 247267 one closed after SIGTERM while another was cut off: 485 packets took up to 368 ms, and 7 refusals up to 280. Both times sources logged just then that they had released with no answer.

The audit at 950b9b53, with seed 33400, failed of what is left. Switch 1 was frozen while switch 0 left after SIGTERM, and the client hashes the answers for all five addresses that were then in use to those two.
Moves were released with no answer, and 547 packets through switch 2 took up to about 535 ms. Every worker took the client's next hop for silent, for 1.3 to 2.2 s.

The 30-minute audit on UDP at 6c20f9a1, with seed 943709, failed of that too. Switches 0 and 1 had been frozen for 11 s, and moves had gone well. Then a change of configuration during a drain retired 203.0.113.1,
the last address in use whose answers came through switch 2. It was still routed. 655 packets took up to 527 ms, and every worker took the next hop for silent.

At c11fecbb `slow-switches` of `make corners` [failed](../runs/audit-results.md#the-suites-at-c11fecbb) of it, on both transports. The switches are 80 ms from the instances there, and the next hop answers at once. Holds took 32 ms, but moved packets took 83 and 86 ms beyond those 80.

## Cause
The destination keeps back a next hop's packets until the source's marker is answered. A marker that gets no answer cannot be told from one that is stuck behind packets on a stalled path, and order comes before time.

These do it, and none of them need harm a packet:
- A next hop rations its echoes, answers late, or has stopped answering in the last second or two.
- The answers are slow on their way back, because the switches are far from the instances.
- The answers are lost on their way back, as when a router still sends to a switch that has closed.
- The source dies after its release. If a marker was still on its host when it last spoke, the wait is 6 s (reasoned).
- One marker is lost while hundreds of other next hops leave theirs unanswered. Repeats then come up to 100 ms apart, and over 400 paths can take all 4,000 a second, since the lowest addresses go first (reasoned).
  So here one tenant's hosts can delay another's packets.

In both audits the switch that had stopped was switch 1. The client hashes the answers for the tier's five addresses to switches 2, 1, 1, 1 and 0, in the order in which markers try them.
So a hold could need three repeats, or four with switch 0 cut off, and each came twice as late as the one before. The first came after one and a half times the last round trip, however slow that one had been.
And when one path found a good address it told the next hop's other paths, whose repeats then stepped past it to the bad ones.
The records have no markers, so this is worked out from the hash, the faults and the sources' logs. They do not show how much each of the three added.

## Fix
For a switch that stops:
- During a move, a marker for a next hop that has missed one goes from up to eight addresses at once. The copies share a number, so the first answer counts, and shows as much as ever about order. Each repeat begins at the next address.
  If no address brings an answer, no one switch is to blame. So until it next answers, a next hop gets copies only once more: after 24 to 48 ms, in case the first were lost.
- Copies may use up a ration. So for 1.3 s after them, or after its last answer if that was earlier, a next hop is not taken for silent. To count from the copies alone would cover every case, but a dead next hop would then be found in 2.2 s, where 1.5 is promised.
- The last round trip puts off a move's first repeat by 10 ms at most, unless the last second's round trips were all long.
- A repeat keeps to an address that has just been answered.
- From 24 ms on, copies go from up to eight retired addresses too. Markers keep to one that is answered until it next is not.

The first two hold only while no more than 32 paths await an answer, so as not to bring back [many-hops](many-hops.md). Nor do they help if every address that is tried leads to that switch, as when the tier has only one.

A path that is already silent gets no copies. So while its next hop is known to answer another worker, each of its pings also goes from one retired address.
Without that, in seed 1000001417 the destination had answers and the source had none. The source gave up after 8 s of retries, and packets then waited for nearly 6 s.

For a word that is lost with a connection: the destination asks the source every 20 ms whether its waits go on.

A next hop whose ration a move has used up is silent for up to a second, and its last answer may be a second older than that. So it cannot be told within 1.5 s from one that died just after that answer.
And a worker that moves nothing still takes a next hop for silent if the answers to all addresses in use are lost.

The rest is open. To wait no longer than the hold for a next hop that is known to ration its echoes would keep the time, and reorder its packets when its path stalls.

## Cost
During a move, a next hop that misses a marker, or suddenly takes over 10 ms, gets up to seven more echoes, and eight more if addresses are retired, at most twice until it answers, and more repeats. That uses up sooner what one that rations them allows, so its packets may wait where they did not.
A next hop that dies during a move is found up to 0.9 s later than it was, though still within 1.5 s. Until then each move keeps back its packets. If both sets of copies are lost, a switch that has stopped is got round only one address at a time.
If a retired address has been given back while it is still listed, its new holder may get the answer to such a copy, which names a worker and a next hop.
They count among a worker's 4,000 repeats a second, and may take half of its burst. No format has changed.

## Tests
- `a_switch_that_stops_during_a_hold_does_not_keep_its_answers_from_it` and `nor_does_it_if_the_last_answer_happened_to_be_slow` in `crates/sim/tests/races/next_hops.rs`. Without the fix, both holds run out with no answer.
- `and_if_all_had_long_been_slow_it_delays_no_packet_by_over_50_ms` and `a_move_does_not_use_up_the_ration_of_a_next_hop_that_is_only_far` in `crates/sim/tests/races/next_hops.rs`.
- `a_next_hop_that_rations_its_echoes_is_not_taken_for_silent_after_a_short_loss`, `nor_is_one_with_a_smaller_ration` and `a_dead_next_hop_is_found_in_time_though_it_has_had_copies` in `crates/sim/tests/races/next_hops.rs`.
  The first fails if every repeat has copies, and the second without the 1.3 s.
- `nor_does_a_switch_that_has_stopped_if_a_holds_first_barrier_pings_are_lost` in `crates/sim/tests/races/next_hops.rs` fails without the second set of copies.
- `a_cut_between_the_workers_as_a_hold_is_answered_delays_no_packet_for_longer_than_it_lasts` in `crates/sim/tests/races/next_hops.rs` fails if the destination does not ask.
- `nor_does_it_if_the_only_address_that_leads_to_another_has_been_retired` in `crates/sim/tests/races/next_hops.rs` takes 530 ms without the retired addresses. The audit was not run again.
- `a_barrier_pings_copies_count_among_those` and `each_repeat_begins_at_another_address` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_repeat_keeps_to_the_address_at_which_another_path_has_just_been_answered` in `crates/protocol/src/next_hop/path.rs`.

`a_bundle_that_waits_for_its_gap_goes_ahead_of_a_barrier_ping` now expects eight markers behind its bundle, where it expected one. `each_repeat_begins_at_another_address` expected copies with every repeat, and now with the first and the last within 50 ms.

The audit with seed 247267 was run again once, and passed. Its slowest packet took 31 ms, and no move was released without an answer from the client's next hop, where 81 had been.
That is no exact repeat. It had 91 faults of the 93, and ended before the last two, under which it had failed. And some core was stalled for 1.0% of it, where that had been 9.9%.
Seed 255658 was run again once too, and passed with 103 faults. Its slowest packet that no fault excused took 31 ms. Both runs came before the two changes of the review.

Mended by the retries:
- `a_router_that_answers_100_pings_a_second_has_no_packet_delayed_by_50_ms_or_reordered` in `crates/sim/tests/races/next_hops/routers.rs`.
- `a_next_hop_that_rations_its_echoes_delays_no_packet_by_over_50_ms` in `crates/sim/tests/races/next_hops.rs`.
- `a_call_adds_nothing_to_the_wait_for_a_next_hop_that_rations_its_echoes` in `crates/sim/tests/races/next_hops.rs`. See [what was tried](unanswered-release.md#fix).
- `nor_does_one_that_has_just_fallen_mute` in `crates/sim/tests/races/next_hops.rs`.

Expected to fail:
- `a_move_behind_far_switches_adds_no_more_than_50_ms` in `crates/sim/tests/races/next_hops.rs`.
- `a_rationing_next_hop_whose_last_answer_is_old_is_not_taken_for_silent` in `crates/sim/tests/races/next_hops.rs`. It fails with copies turned off too, though they make it likelier (reasoned).

The seeds no longer excuse the wait. Only a race that sets up a late next hop may ask for that. `router` of `tools/promises` judges every packet on real processes.

## Two seeds with a slow clock
In seed 9440000078, and in 1000001900000736 at 037f062c, a source asked for the long wait and was then fenced, so the destination sat it out. Its clock ran 4% slow, and 6 s took 6.25.
The checker allowed 6.1 true seconds, and reported the rest: 144 and 150 ms. Seeds 71540 and 1000000373 did the same, and the second is in the sample of `make test`.
No timer can both keep order for 6 s and delay by no more, on a clock that drifts, and order comes first. So the product is unchanged, and **the checker is wider**: it now allows 6 s by the destination's clock, if that is slow.
With true or fast clocks it allows 6 true seconds, which is stricter than it was.
Seed 9440000078 goes on to its end with nothing else wrong. The run at 037f062c ended at the delay, as runs then did, so its losses were not judged.

A second reader agreed, and took away the checker's spare 0.1 s, which no seed needed once the clock was counted.
- A product that waits 5.75 s passes the old check in three of those seeds (the fourth was not run). But it reorders a stall of 5.85 s on true clocks, which the present one does not.
- With a wait of 6.3 s planted, all three fail, by over 200 ms. `the_wait_for_a_dead_source_is_six_seconds_by_the_destinations_clock` in `crates/sim/tests/races/next_hops.rs` fails at 6.02 s and at 5.95.
- A fast clock shortens the wait as much: at 4%, a stall of 5.85 s is reordered. [unanswered-release](unanswered-release.md#known-issue) now says so.

## Known issue
- A next hop that always answers after more than 30 ms has its moved packets wait for the answer, and for up to 530 ms if none comes. Switches that are far from the instances do the same. The operation warns of it.
  A source learns that a path has drained no sooner than one round trip after its last packet, so no design that rests on answers can keep both promises here.
- So it is with a next hop that a source has given up after 8 s of retries. The wait can then be 6 s, and there is no warning beforehand.
- A move can use up a ration of under a dozen echoes a second, and that next hop can then be taken for silent. A route with `health_check` leaves it, which can reorder its flows.

## Review
A review found this. Another tried to break the fix, and found two new bugs in it. Both are mended, and each has a test that failed.
- **A next hop that was only far had its ration used up.** At over 10 ms, every marker of a move was repeated, with copies, before it could be answered. At 25 ms and 12 echoes a second, a move delayed packets by 530 ms where it had been 25, and the next hop was taken for silent.
  Now the 10 ms give way to the last second's shortest round trip. With 42 pairs of a path and a ration, the longest delay and the verdict on silence are then as before the fix, and so is the number of markers unless the ration was too small already.
  `nor_does_it_if_the_last_answer_happened_to_be_slow` had a path that was slow for two seconds, and now has one that is slow for the offer. A path that has long been slow, and turns quick just as a switch stops, is not helped.
- **With eight addresses or fewer, every repeat began at the same one.** A next hop with one echo to spare answers only the first, so it would never have got round a switch that had stopped (reasoned; the test shows the addresses).

By reading, no answer to a copy can end a wait too soon: copies follow their marker down the same path with no packet in between, and have its number.
The simulator's two tests of the fix fail without it, and the second fails without the 10 ms alone. `a_bundle_that_waits_for_its_gap_goes_ahead_of_a_barrier_ping` still compares the whole sequence, and is as strict as it was.

A third review read those two changes, and their merge with [scouts](backlog-silences-hop.md). It found no way for a copy or a scout to end a wait too soon, and changed nothing in the product.
- **The cost to a small ration is real.** With five addresses and 8 ms of lost answers in a hold, a next hop that answers 6 to 12 echoes a second was taken for silent, and packets waited 530 ms. With copies turned off they waited 9 ms, and none was silent.
  At 4 echoes it fails either way, and at 16 neither. That case has since been [mended](#fix). Copies stay, since a switch that stops needs no ration to do as much. That `health_check` then reorders is reasoned.
- **The edit to `nor_does_it_if_the_last_answer_happened_to_be_slow` gave up a case.** In four of its five orders the old workload's hold now runs out, and a packet takes 39 ms. That workload is back as a test of its own, which asks for the 50 ms and not for an answer within the hold.
- Only read: a marker that is held up behind a backlog gets copies too, which wait with it. Meanwhile its next hop's other paths get none, so a switch that stops just then may delay a move as it did before the fix. No race has a backlog, a move and a stopped switch at once.

A fourth review tried to break the sparing of echoes. Its two tests fail without their rules. It found one new bug, which is mended:
**with one set of copies, a stopped switch and 5 to 20 ms of loss delayed packets by 66 ms**, where copies with every repeat had kept the 50. Hence the second set.
