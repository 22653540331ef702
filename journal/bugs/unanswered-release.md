+++
status = "open"
severity = "medium"
breaks = ["B9", "P11"]
harm = "reordering"
summary = "A move can reorder packets if a next hop answers no ping, or its path stalls."
when = "A next hop answers no ping, and the paths to it from two instances differ by over 30 ms. Or the path from a move's source stalls: for half a second at a gigabit if that next hop always answers late, and otherwise for over 14 s."
effect = "The move can reorder packets, and says that it went unconfirmed."
remedy = "Let next hops answer pings promptly."
+++

# unanswered-release: a path that stalls, or is far, is reordered at the next hop

Most of it is mended. Towards a next hop that answers pings in time, a source now [resumes and tries again](../decisions/paced-moves.md) for 8 s, whatever the amount of traffic.
What follows applies only after that, or to a next hop that is silent or always late. The two tests that are expected to fail now use one that is always late.
With a prompt one, their stalls are `a_source_resumes_if_the_path_to_a_prompt_next_hop_stalls_and_moves_once_it_is_clear` in `crates/sim/tests/races/next_hops.rs`
and `so_no_amount_of_traffic_in_such_a_stall_is_reordered` in `crates/sim/tests/races/next_hops.rs`, which pass.

## What is left
The tier cannot tell a path that has stalled from one that has lost its packets. Any bounded wait reorders in the first case, and an unbounded one blocks a drain for good in the second.
Nor can it learn anything from a next hop that answers no ping. So what is left takes a path that delivers nothing for 14 s, or a next hop that does not answer pings within 30 ms.
An overloaded source [is no longer an exception](overloaded-release.md).

## How it showed
In the simulator: a source that had measured 45 ms to its next hop, and a path that stalled for 100 ms during a hold. Both moves went on after 30 ms, and the destination's packets overtook the source's.
Across machines, a stall once reordered 155 packets.

## Cause
The source released when its marker had been gone for `hold_deadline`, as if that had shown anything.

## Fix
The source still releases on time. But first it names the next hops that have not answered, those of the offer's markers too, and the destination agrees to keep back the slots' packets for them.
The source goes on asking, and passes on each answer. The wait ends half a second after the deadline, which is when a next hop counts as silent. No time counts while the marker is [on the source's host](release-before-sent.md).

A first try at this brought back [many-hops](many-hops.md): the 9,000 markers of a rescale made the answers late, and packets waited for them. So a move with many paths now thins out its markers before its hold, and repeats them less often.
To resume and try again was tried too. It has to give up after a few tries, or a tenant could block a drain, and then it reorders all the same.

The source alone cannot tell a path that stalls for longer from a next hop that has stopped answering and still forwards. The destination can, since it has a path of its own. In the last 400 ms of a wait it *calls* the next hop, with a pair of echoes every 100 ms.
If both are answered it tells the source, and the wait then lasts until the source's marker is answered, or for 6 s.
The source asks again at once, since the next hop may only just have recovered. A seed failed without that, and is in `failed-seeds.txt`.

If the source is then fenced, nobody can hear the answer, and the wait lasts the whole 6 s. To end it there let the source's packets be overtaken. The checker excuses that wait, though the next hop may not be late.

The rest is open, and no way is known to close it:
- A path that stalls for longer still cannot be told from one that loses everything. With no bound, flows could never be moved away from an instance that is cut off from their next hop.
- A next hop that answers neither party cannot be told from one that never answers.
- At 64 MiB a destination can let the packets go, drop them, or stop their slots. To drop is no better than to reorder. A slot's packets are numbered together, so to stop it would stop other next hops' packets until the switches' stores
  were full, and they would then be lost. A tenant could bring that about at will, with its own next hop. That was reasoned, and not built.

A call can also make packets wait for seconds for a next hop that only rations its echoes. If the ration is renewed in the last 400 ms of a wait, the call takes two echoes and prolongs the wait. The source needs an answer on each of up to four paths,
and gets what the calls and every worker's probes leave, second after second. Had its unanswered paths stalled, both parties would have seen the same until then. Four rules were tried, with rations of 2, 3, 5 and 8 echoes a second:

| a wait is prolonged | waits over 540 ms, in 500 drains | failures in 320 drains with a stall of 2 s, delays excused |
| --- | --- | --- |
| by one answered pair, as now | 36 | 234 |
| by two answered pairs | 0 | 271 |
| by a pair, unless the source has had an answer on some path | 0 | 270 |
| by two single echoes, 100 ms apart | 0 | 255 |
| likewise, but the last call is a pair | 9 | 238 |

Each buys time with order, which comes first. So none was kept, and that wait stays in [late-answer](late-answer.md).

## Cost
- Packets for a next hop that answers late, rations its echoes or has just fallen mute wait for up to 530 ms, where they waited 30. That breaks promise 5, and is [an open bug](late-answer.md).
  The simulator's checker takes that wait off a packet's delay, if it has made the next hop late itself, or has sent an answer to a switch that may turn packets away. The runner and the audit excuse nothing.
- A slot's next move, and the source's exit, wait as long. A move with over 128 paths takes up to a second longer, which pauses nothing.
- A hold that gets no answer is aborted unless the destination agrees in time. One that is far is therefore asked as the hold begins.
- A host that plays many next hops can still be late. `many-hops:two` of `tools/promises`, where one thread plays 1,000, held in eight runs of nine on a busy machine. In the ninth a hold got no answer in time, and 41 packets
  took up to 136 ms. Before the repeats were limited to 4,000 a second it failed in about half. `many-hops`, with three instances, was not run.
- Two new messages between workers, which a hold that ends within 5 ms does not send as a rule, and a new field in a worker's request to leave.
- A next hop that answers the destination and not the source has its packets, their slots' next move and the source's exit wait for up to 6 s. That may be one that rations its echoes, or one that the source is cut off from.
  A call is two echoes, four times in a wait at most. The destination's question is a third new message, sent every 20 ms of a wait and answered each time.
  The simulator's checker excuses a wait of that length only if the next hop has answered both echoes of a call from that move's destination, and only while it really is late.
- A test for each packet that leaves, which was not measured. Up to 64 MiB at a destination, shown in `ferry_worker_kept_back_bytes`.

## Tests
In `crates/sim/tests/races/next_hops.rs`:
- `a_path_that_stalls_during_a_hold_reorders_nothing` and `a_source_that_is_known_to_be_far_reorders_nothing` are the first reproductions.
- `what_a_far_source_sent_before_the_offer_is_not_overtaken`, `a_slot_does_not_move_on_while_its_packets_are_held_for_order`, `a_next_hop_that_is_late_to_answer_delays_no_other_next_hops_packets` and `what_is_held_for_order_goes_in_the_end_though_the_source_dies`.
- `a_flow_that_fails_over_does_not_overtake_what_is_held_for_order_of_it`, `nor_does_one_whose_route_changes` and `a_next_hop_that_does_not_answer_aborts_no_move_between_workers_that_are_far_apart`.
- `a_destination_that_is_told_to_exit_sends_what_it_keeps_back_first` and `what_is_held_for_order_waits_for_a_lease_too`.
- `nor_does_one_that_stalls_until_its_next_hop_is_taken_for_silent` and `nor_does_one_that_has_stalled_for_so_long_before_the_move` fail without the calls.
- `nor_does_it_whatever_is_asked_of_the_parties_meanwhile` and `nor_does_it_if_the_source_dies_meanwhile`.
- `a_stall_reorders_nothing_though_its_next_hop_can_spare_only_one_call` has two of the drains that those rules broke.
- `nor_does_one_for_which_nearly_64_mib_must_wait` keeps back 63 MiB in order.
- Expected to fail: `nor_does_one_that_stalls_for_over_six_seconds`, and `nor_does_one_for_which_more_must_wait`, which first checks that no more than 64 MiB are kept.

And `a_source_resumes_unless_its_destination_agrees_to_keep_back`, `a_worker_repeats_4000_barrier_pings_a_second_at_most_beyond_a_burst` and `a_move_lets_many_barrier_pings_be_answered_before_its_hold` in `crates/protocol/tests/rules/next_hops.rs`. Races that want a hold of full length used to make the next hop mute just before the move. They now wait until it is silent.

`stalled-path` and `far-path:past-the-deadline` of `tools/promises` hold on the shipped program.

## Known issue
A move can reorder packets at a next hop whose path from the old instance stalls for over 6 s, as the faster of the two instances' clocks counts, or when over 64 MiB have had to wait for it. Half a second is enough if that next hop does not answer the new instance meanwhile, or if the old one dies, freezes or is cut off from the new one within that time. So it can at one that answers no echo, or had fallen silent before a quiet flow's move, if the two instances' paths to it differ by more than `timing.hold_deadline`.
The operation then says that the move went unconfirmed, and names the next hop. Let every next hop answer ICMP echoes promptly: the packets for one that is late wait for it, by up to 6 s in each move.

## Review
An independent review found two new bugs, and mended them. A second reader found no fault in those mends, by reading. A flow that fails over now waits as long as its old next hop's packets do, and the index of what is kept is not counted in the 64 MiB.
- A flow whose route changed or failed over left the tier out of order: its new packets went at once, and those that were kept back followed by the same path. Now they line up behind.
- Workers that were 25 to 30 ms apart, there and back, could not move a slot at all if its next hop did not answer, since the agreement came too late.

It opened [late-answer](late-answer.md) for the wait, which was only a cost here. The races that now wait for silence had hidden it.
The checker excused a lost answer from the moment that its switch had SIGTERM, though such a switch works as ever. It now does so only once that switch may turn packets away too.
It still excuses a wait for a next hop that has long been mute, if the source asks for it. Only races show that it does not ask.

A destination that got SIGTERM, lost its lease or was fenced broke no promise. The bound of 64 MiB then had only a unit test. Each of the fix's mutants fails its test.
`stalled-path`, both `far-path` and one run of `many-hops:two` held on the shipped program, before these mends. Eight more of `many-hops:two` held on a debug build with them, and kept nothing back.

A third review attacked the calls. During stalls of 3, 5.5 and 20 s it stopped, drained, froze, cut off and killed each party. No packet was lost while the destination lived, and every operation completed. Only the source's death reordered any, and that is mended.
A next hop that allows one to five echoes a second made packets wait over 540 ms in 7 drains of 1,540, and for 3.2 s at most. Without the calls none did. That is left, since a path to such a next hop may stall too.
The checker's excuse held for any answer to any worker, and was narrowed. The 64 MiB were only read.

A fourth review read the wait for a fenced source, and its excuse. That covers only the move's slots, towards that next hop, and lasts beyond `hold_deadline` and 550 ms only if the checker itself saw a call answered.
It is not quite the narrowest. It does not ask whether the source had cause to go on asking, nor whether it died or left. A source that ignored an answer would be excused in a run that also fences it, and in no other.
That was left: `nor_does_it_whatever_is_asked_of_the_parties_meanwhile` bounds the wait for one that leaves, without the excuse.
`what_waits_for_a_dead_source_is_not_lost_whatever_is_asked_of_the_destination` stops, drains, freezes and cuts off the destination, before the fence and after it, and loses nothing.
What waits does die with the destination, as its flows do, and that can now be 6 s of packets. Those slots also move no further meanwhile.

A fifth review narrowed that excuse. The source must not have left of its own accord. And at its last word the next hop must have been late, or a fault at work on the packets' path.

## The conditions in full
A move can reorder packets at a next hop whose path from the old instance stalls for over 6 s, as the faster of the two instances' clocks counts, or when over 64 MiB have had to wait for it. Half a second is enough if that next hop does not answer the new instance meanwhile, or if the old one dies, freezes or is cut off from the new one within that time. So it can at one that answers no echo, or had fallen silent before a quiet flow's move, if the two instances' paths to it differ by more than `timing.hold_deadline`. The operation then says that the move went unconfirmed, and names the next hop. Let every next hop answer ICMP echoes promptly: the packets for one that is late wait for it, by up to 6 s in each move.
