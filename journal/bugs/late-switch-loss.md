+++
status = "mended"
+++

# late-switch-loss: after a death, a switch that is late with the table drops the packets of the heir's live flows

## How it showed

One switch of three was cut off from the coordinators, and an instance was killed. Of 200 replies to connections that the heir had opened since, about 100 never arrived,
and the dead owner's flows got no reset by that switch. An instance that was drained and then switched off did the same.

## Cause

Only the table told a switch of an heir. It kept sending to the dead owner, and threw away all that it had kept once it learned of the new lineage.

## Fix

An heir redirects every switch as it begins, so its word is ahead of any answer to its flows. That also covers a switch that is a few milliseconds late, or frozen,
since a switch reads the fabric before the edge. If that word is lost, a switch whose link is silent or stalled says so with each lease, and is redirected within half a second.
The checker now takes a switch to know a lineage once a redirect has reached it, and so demands those packets of the heir.

A switch that hears neither word keeps what it accepts, and gives the heir its part (`switch/succession.rs`). It sends only probes to an owner whose lease may be over, so what came after the heir began
has never been sent, and cannot pass twice. Each request for a lease names the worker's latest inheritance, so the switch knows how far back to go. A switch that has heard no worker for a lease is not ready.

A switch must drop what it did send, and there were five ways to send it too late:

- **To a live worker that had passed the slot on** to the dead one. A source now says where its slots have gone, ahead of each word by which it shows that it lives (`worker/releases.rs`). The switch then keeps the packets for the new owner, under the rule above.
  That word may be lost, so each request, ack and ring's receipt says how many releases the switch must know of, and is otherwise no sign of life. The switch then probes, which draws the word again.
  If the source has not seen the flip, the slot stays its own. But the switch parks the slot's packets on the destination's link while that one may have an heir (`switch/releases.rs`).
  A source also keeps its last release of a slot from an earlier lineage, so that a later one hides no heir.
- **To a dead one that had slowly become over a second away.** A request now has a time that the switch's own clock had surely reached, and counts only for its lease from then. That time also says how far back to go for the heir,
  where 50 ms had been allowed for the way, and a far switch dropped the heir's first packets.
- **To a dead one whose last words were long on their way.** A request for a lease now counts from when it was sent, and an ack from when its mark was, for a sixteenth of a lease. A link dates a mark in every 64th of a lease.
  An ack or a receipt from the last fifteenth of a lease does not count at all, since drift can use up the time between its end and the heir.
- **To one that too few switches renewed**, as when it and this switch hear only each other. Its requests counted for half a lease each until its lease ended. A request now says what is left of the lease, and counts for no longer.
- **To a dead one that a new link took to live.** The table may have lain unread, or have listed an owner that was already dead. A new link now sends only probes until its owner shows a lease.
  A request with no reading of the switch's clock counts from when the switch asked to join, since it is sealed for that life. A worker that joined, or a tier that was first dealt out, after then is trusted for half a lease from then.

None of these lets a switch give an heir anything that it has sent, so no clock can cause a double. A request made just before a release cannot tell of it, and counts for a lease at most. So the leader names no heir for a slot
until a lease after it first saw the slot's last flip (`coordinator/expiry.rs`). Each bundle says whether it is surely unsent, since a link may take over packets that are older than what it has sent.

The checker judges a packet that reaches an heir as that heir's, but for its delay. It demands one that came after the slot's last heir began, for a flow that lives there, whatever its switch knew.

## Cost

An heir sends each switch one datagram for every 40 slots. While a link is silent or stalled, workers with a newer table redirect its switch twice a second (reasoned). The formats of a renewal and of its request changed.
At every death, heirs are given up to 0.7 s of the dead owner's traffic, which they refuse, ahead of their own. That can delay their own by [over 50 ms](heir-backlog.md). A packet for a worker that has not been heard for half a lease waits for a probe's round trip.
A switch that has not shown a flip is sent a datagram for each such move of a source's, twice a second and with each answer to a probe. So a switch that is cut off from the coordinators stops sending by way of the source after about a second, and one that reaches only the source keeps those packets, as it would with the table. A redirect now names its owner, a renewal its switch's version, and a request what is left of the lease.
Requests, acks, redirects and a ring's receipts each have a new field, and a source has a new word. Every switch may be sent that once or twice for each move. If it is lost, the source's other slots wait for a probe's round trip, or for as long as no datagram gets through beside a ring.
While a flip is not logged, a switch that does not hear the destination keeps that slot's packets, as it would with the table.
A switch that is about a second or more from a worker each way keeps each packet until a request shows that the worker lived when it came.
A worker that joins a running tier can have its packets wait for a probe's round trip until it has asked that switch twice, which takes about half a second. So can one that a switch knows only by a redirect (both reasoned).
A tier's first deal waits until the leader has renewed each of its owners. A source keeps up to two releases of each slot.
Each link keeps 480 bytes more. A worker is sent only probes in the last 140 ms of a lease that is running out, and its packets wait for the renewal or the heir.
A slot's heir comes no sooner than 2.25 s after its last flip, or after the leader's process started if the slot has moved. A flip that was logged before the owner's fence is dated by that, whose age the switches know. That is later than before only if the flip or the start came after the owner was last heard.

## Tests

- `a_switch_that_is_cut_off_from_the_coordinators_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_was_frozen_passes_the_packets_of_the_successors_flows_afterwards` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_is_cut_off_from_the_coordinators_asks_the_successors_for_their_slots` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_has_missed_a_flip_and_a_death_and_the_successors_word_asks_too` in `crates/sim/tests/races/successors.rs`
- `a_live_flow_gets_through_a_switch_that_is_cut_off_from_the_coordinators_once_its_old_owner_is_gone` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_was_cut_off_from_everyone_passes_the_packets_of_the_successors_flows_afterwards` in `crates/sim/tests/races/successors.rs`
- `a_successor_is_given_little_of_what_was_kept_for_the_dead_owner` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_hears_no_worker_is_not_ready` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_has_missed_a_flip_and_the_successors_word_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_has_missed_a_move_sends_its_source_nothing_that_is_owed_to_a_successor` in `crates/sim/tests/races/successors.rs`
- `the_late_words_of_a_dead_owner_draw_no_packet_that_is_owed_to_its_successor` in `crates/sim/tests/races/successors.rs`
- `the_late_acks_of_an_owner_that_is_cut_off_draw_no_packet_that_is_owed_to_its_successor` in `crates/sim/tests/races/successors.rs`
- `the_last_acks_of_an_owner_whose_clock_is_slow_draw_no_packet_that_is_owed_to_its_successor` in `crates/sim/tests/races/successors.rs`
- `an_owner_that_one_switch_renews_draws_no_packet_that_is_owed_to_its_successor` in `crates/sim/tests/races/successors.rs`
- `a_release_that_rolls_back_draws_no_packet_that_is_owed_to_the_sources_successor` in `crates/sim/tests/races/successors.rs`
- `stale_redirects_in_a_chain_of_moves_double_and_reorder_nothing` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_has_missed_the_sources_word_too_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_switch_whose_source_has_missed_the_flip_too_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_switch_sends_a_source_nothing_for_a_destination_that_died_before_it_served` in `crates/sim/tests/races/successors.rs`
- `a_source_draws_no_packet_for_a_destination_whose_lease_was_running_out` in `crates/sim/tests/races/successors.rs`
- `a_ring_does_not_hide_that_its_worker_forwards_to_the_dead` in `crates/sim/tests/races/successors.rs`
- `a_slot_that_was_parked_goes_on_once_its_destination_is_heard` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_is_400_ms_away_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_is_100_ms_away_passes_the_packets_of_the_successors_flows_though_clocks_drift` in `crates/sim/tests/races/successors.rs`
- `a_switch_whose_delay_has_crept_up_to_seconds_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_late_release_draws_no_packet_that_is_owed_to_the_destinations_successor` in `crates/sim/tests/races/successors.rs`
- `a_packet_that_is_parked_on_a_busy_link_is_still_owed_to_the_sources_successor` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_is_over_a_second_away_still_passes_packets` in `crates/sim/tests/races/successors.rs`
- `words_of_releases_delay_no_packet_in_a_tier_of_any_size` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_coordinators_keep_restarting_after_the_fence` in `crates/sim/tests/races/successors.rs`
- `a_link_goes_on_once_a_lease_that_was_running_out_is_renewed` in `crates/sim/tests/races/successors.rs`
- `a_dead_successors_word_that_has_lain_unread_draws_no_packet_that_is_owed_to_the_next` in `crates/sim/tests/races/successors.rs`
- `a_new_switch_that_reads_its_table_a_little_late_passes_the_packets_of_the_successors_flows` in `crates/sim/tests/races/successors.rs`
- `so_does_one_that_is_then_reached_by_a_request_from_before_its_link` in `crates/sim/tests/races/successors.rs`
- `so_does_one_that_reads_its_table_over_half_a_lease_late` in `crates/sim/tests/races/successors.rs`
- `so_does_one_that_starts_just_before_the_successor_does` in `crates/sim/tests/races/successors.rs`
- `a_source_that_releases_a_slot_again_draws_no_packet_that_is_owed_to_a_successor` in `crates/sim/tests/races/successors.rs`
- `a_later_release_does_not_hide_from_a_switch_that_the_slot_has_had_a_successor` in `crates/sim/tests/races/successors.rs`
- `a_fenced_workers_redirect_draws_no_packet_that_is_owed_to_its_successor` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_starts_as_the_slots_are_first_dealt_out_passes_the_packets_of_a_successors_flows` in `crates/sim/tests/races/successors.rs`
- `a_later_release_hides_no_successor_however_many_the_slot_has_had` in `crates/sim/tests/races/successors.rs`
- `a_source_is_sent_nothing_until_each_word_of_its_releases_has_come` in `crates/protocol/tests/rules/store.rs`
- `a_request_with_no_reading_of_the_switchs_clock_draws_no_packet_a_lease_later` in `crates/protocol/tests/rules/store.rs`
- `a_switch_whose_link_is_stalled_asks_for_redirects` in `crates/protocol/tests/rules/store.rs`
- `a_redirect_never_takes_a_slot_back_to_an_earlier_lineage_or_on_to_one_beyond_its_epoch` in `crates/protocol/tests/rules/store.rs`
- `a_redirect_to_a_new_lineage_gives_the_successor_no_packet_that_the_dead_owner_was_sent` in `crates/protocol/tests/rules/store.rs`

On the shipped program `late-switch` now gets 200 of 200 replies and 200 of 200 resets, and also 200 replies when the dead owner's flows send nothing. `late-switch:alone` gets 200 of 200. Both held again with releases counted, in a test build.

## Review

Read, and its races run. No second owner or double was found: only a logged expiry makes a lineage, a switch never goes back to an earlier one, and it drops what it kept for that.
What the checker now takes from a redirect makes it demand more packets, and excuses none.
A second review read what a switch keeps for an heir, and its readiness, and ran the races and the seeds. It found no way to a double, whatever the clocks do: each sending, by ring or by datagram, marks its link, and the mark
goes with a packet to another link. Kept packets keep their order and their stamps, so an heir judges them as it does a frozen switch's.
The checker holds them to once, to order and to the bindings. It excuses their delay, as it does their loss. It also lets a switch be unready during any fault, which is wider than the rule.
The runner's judge then failed most runs with a death: a SYN that had waited for an heir got a dead flow's port, and the judge dated that by the SYN, before the death was logged. It now goes by when the packet came out.
A second reader, who only read it, agrees that the old date was wrong, but found that the judge could miss a port that an heir hands out twice. It took the port's holder for dead if the holder's first packet *went in* before the heir was logged.
A SYN that waited for the heir did so, yet its flow lives. So a second grant of that flow's port was excused, and so was a wrong reset of it.
The judge now dates a flow by when its mapping first *came out*. One that came out after the heir was logged is the dead owner's only if that owner was frozen, the packet went in about when the freeze began, and it came out after the waking.
`a_flow_whose_first_packet_waited_for_the_successor_did_not_die_with_the_owner` and the two tests after it in `crates/lab/src/judge/tests.rs` hold the judge to that, and
`a_conflict_and_a_reset_say_when_the_packets_that_got_the_port_went_in_and_came_out` in `crates/lab/src/traffic/tests/defects.rs` pins both dates.
It still excuses a conflict of the dead owner's own whose packet comes out only after the heir was logged, when both flows are dead. And a runner that reads a killed owner's last packets only after that would take their flows for the heir's, and fail the run.
The simulator had no such gap, since it judges a packet that an heir was given as the heir's. Nor had the audit, which excuses no two flows that are seen on one port at once.

A second reader of that dating found two faults, and mended each with a test that failed before.

- **A false alarm.** The runner records a freeze before it sends the signal, so the owner can hold a SYN that went in just after. Sent on waking, its flow was taken for the heir's, and its reset failed the run.
  The packet may now have gone in up to 50 ms after the record. That widens the new rule, which still excuses less than the old one did. The test of a frozen owner had asked for the false alarm, and now asks for this.
- **A double grant that was excused**, before the change too. If an heir gave out a port that a live flow of *another* slot held, the judge compared that flow's date with the death in the heir's slot.
  Another slot's port is now a conflict whoever holds it: `a_live_port_of_another_slot_is_not_dated_by_its_holder`.

Two gaps were found by reading, and are left. Only a port's latest holder is dated, so if a woken owner sends a SYN with a port that its heir has given out, a further grant of that port is excused.
And a dead owner's UDP flow that times out, and gets the very same mapping from the heir, keeps its old date.
For a late read to fail a run, the runner must stall for about 2 s at a kill, or for a tenth of a lease at the end of a lease of an owner that is cut off. No scenario in `crates/lab/tests/scenarios.rs` cuts an owner off for that long.

A third review attacked the source's redirects. It found no double or reordering in 300 runs of moves to and fro, with freezes, deaths, and redirects that were lost, doubled or 3 s late. It found two losses, and mended both:

- **A new one.** A source told of a release that the log lacked. If it then died and the move rolled back, the switch went on sending to a live destination that would never serve, and so dropped what it owed the heir. A source now waits for the flip.
  That gives up the case in which it never sees the flip, which is as it was before the redirects.
- **An old one**, which needs no move: the owner that too few switches renew, above.

It also judged the edits to old tests. The checker rightly takes a redirect's owner from the redirect. The race that now expects two resets demands more, since its first packet was dropped before.
Three races had been given another workload, to go on reaching forwarding or an old lineage's packet. Each now runs its old workload as well, less the demand that A still forwards after a second, or is sent an old lineage's packet.
Of 3,000 fresh seeds, 7200001954 and 7200002295 fail: a new connection is refused after the checker takes its quarantine to be over, while switches come and go.
Both fail so without scouts or a source's redirects too. In each a switch had exited as it joined, and was still listed: the first is [kept-udp](kept-udp.md), and the second [half-forgotten](half-forgotten.md).

A fourth review read those two mends, and how they meet [the rules for reviving a lease](rewound-log.md), and found no fault in them. A request from a worker that has given up its lease counts for nothing, nor does one from a worker that a restarted switch keeps waiting.
A redirect changes a switch's routes and not its table, so the switch still takes the source for the heir's predecessor, and says so. The source no longer has that slot, and keeps its lease:
`a_source_that_is_told_of_its_destinations_successor_keeps_its_lease` in `crates/sim/tests/races/leases.rs`. That race looks only at who serves. Lost packets were sought by reading, and by the races above.

A fifth review attacked the counted releases, the parking and the times by the switch's clock. It found no double or reordering, and four faults. Each is mended, with a race that failed before:

- **A loss that was left.** A source stalled before its release and missed the closing of the move, so the destination's heir began within half a lease of it. 2 runs of 40 lost the heir's packet.
- **A loss by parking.** A packet that was never sent was parked on a link that had sent later ones, and so was not given to the source's heir when the move rolled back.
- **Another by parking.** A packet that was never sent shared a bundle with one that was, and was dropped with it. The narrower checker showed that in 2 runs of 800, and in none of 2,000 since.
- **A new stall.** A switch that was 1 s from a worker each way passed nothing, for as long as that lasted.

It narrowed the checker's excuse too.

A sixth review attacked those four mends, and found no loss or double: in 492 runs of the late release with the leader or every coordinator dying just after it, and 128 of a death behind a switch that was 0.6 to 2.5 s away.
It found **a new wait without end.** Each coordinator dated a flip as it first saw it. So if all restarted every 2 s from just after the fence, a slot that had ever moved got no heir, where any other had one after 4 s.
A flip is now no younger than a later fence. A process that starts between the expiry and the naming of heirs, or finds any placement logged since the fence, still waits its own 2.25 s. A seventh review read that mend, and found no heir too soon: a fence dates only what was logged before it, with a lease's allowance for drift, and no lease's expiry depends on it. It ran no race for it, and added `a_fence_dates_no_flip_that_was_logged_after_it` in `crates/protocol/src/coordinator/detector/expiry.rs`.

That review's fresh seeds found **another loss**, in 1 of 17,000 ordinary ones: 9317303251. An ack counted from when it came, if its mark was under half a lease old.
So late acks drew two SYNs to the old owner, 170 and 270 ms after its heir began, and they were dropped. The race for that lost packets in 24 runs of 40.
With acks dated by their marks, a race with clocks that drift by 4% still lost some in 2 runs of 200, hence the rule for the end of a lease.
The seed then lost another SYN, to a late request that was made before the owner had read the restarted switch's clock. Such a request counted from when it came. Its lease was then counted from when the switch made the link.
By reading, one that was sent before then could still count for too long, by that much. Not to count it at all failed `so_does_one_whose_queue_is_an_eighth_of_its_round_trip`.

An eighth review attacked those three mends. It found no stall: a link passed every packet in 48 runs in which its worker's renewals stopped for 1.3 to 2.05 s, from up to 150 ms away, and in the same with rings.
It showed **the loss that was reasoned**, with a restarted switch that stalled for 0.9 s and a request that took 1.8 s. It also showed **an older one**, which needs no late request:
a new link took its owner to live for half a lease, however old the table that made it. A stall of 1.5 s is enough.
One fix was tried: a new link trusts nothing, and a request with no reading of the switch's clock counts for nothing. Both races passed. But 31 other tests failed, and a marked one passed.
Most are tests of a switch that sends on a new link at once. That attempt was undone.

Those failures were traced later, and the fix is now in. 31 are benches whose worker never asks for a lease, and two races measure a tier's first half second. In all of those the worker or its slots are younger than the switch, which can date that by its own request to join.
With that exception no old test had to change. That a tier's first owners get no heir within half a lease rested on reading alone.

A ninth review showed that the three races fail without the fix, and **broke that reading**. Since [half-deaf](half-deaf.md) nobody renews a deaf worker, so there is no lease to wait out. If too few switches had called it lost, it was dealt the first slots and had an heir within the switch's half lease, whose packet was dropped.
The leader now deals only to workers that it has itself renewed within half a lease, so the first heir is 1.2 s away or more. A new leader's first deal waits for their next reports, and a tier whose workers can have no lease is not dealt out.

Seed 9550000212 lost packets that a fenced worker with no lease drew to itself, by a redirect to a switch that had missed its joining. A new link's probes mend that too: its race fails without them and passes with them.
A worker also redirects a stray switch only while it has a lease. That mends the seed by itself, but with the probes no test needs it.

On a swamped machine `prometheus_scrapes_a_tier_and_sees_what_happens_to_it` failed three times with these mends, as the flows never equalled the ports in use. It passed four times as the load fell, and so did builds without them. It was not run without them under that load. Its flows were of DNS, and could time out before their ports were counted, so it now keeps them open.

Seed 30000000000710176 lost a packet at 20665abe. A switch had missed a slot's move from A to B, B's death and the slot's return to A, and heard A again just after A had released it once more.
A remembered only a slot's latest release, which was too young to be a redirect. So the switch sent A packets of the dead lineage, and then could not give them to the heir.
A source now also keeps its last release of the slot in an earlier lineage, and tells of it by the same rules. That costs up to one more entry for each slot, and one more word to a switch that has missed it.
To tell of the later release at once was tried too. It still lost the packet in 29 runs of 30 in which A never saw that flip.
A review of the mend that was kept found no loss and no stalled link in 2,256 runs: up to three deaths in a row or three tenures, with 1 slot or 100, lost datagrams, and rings. With 1 slot the last flip was also kept from the source.
By reading, a source keeps two entries for a slot at most. No test showed that it must be the latest earlier lineage that is kept, so the review added one.
