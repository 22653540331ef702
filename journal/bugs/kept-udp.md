+++
status = "open"
severity = "high"
breaks = ["B16", "D5", "D32", "D49"]
when = "A switch is dead or unreachable, and still listed."
effect = "Idle flows never time out, so new DNS is refused within minutes."
remedy = "Restart the switch, or `ferry forget` it."
+++

# kept-udp: one dead switch stops new DNS within minutes

Part of it is mended. The lack of a leader no longer does so, even if the switches change meanwhile, and nor does a switch that gives up joining. A silent switch still does. A roster from before the log was rewound no longer hides a new switch, but for what is listed under [rewound-log](rewound-log.md#known-issue).

## How it showed
On the shipped program at its defaults, with one public address, tenants asked one resolver 200 queries a second. One switch of three was killed. The first query was refused after 184 s, and all were by 218 s.
Two seconds after `ferry forget`, all passed again. With every coordinator killed instead, the first was refused after 182 s.

A switch need not crash for this. In seed 7200001954, at c72b5e2b, one got SIGTERM as it joined, while the coordinators and the log were failing. It asked for its 3 s and exited, 0.45 s after the log had listed it and with no answer.
By the transcript it stayed listed, and an heir's slot still refused UDP over six seconds into a quarantine of one. The checker allows for that only if the switch has exited *before* it is listed, and has not been widened. That seed now takes another course, and passes.

## Cause
It came with the fix of [silent-switch](silent-switch.md): UDP flows end only by the watermark. That stood still for a silent switch, and also for want of a leader, since only a leader could say that
[no other switch had joined](unknown-switch.md).

## Fix
The switches now say that too. A new switch gets its first table only once another switch, or every worker but the spares, has a table that lists it. So if every switch that a worker lists knows of no newer one, none is taking packets.
The request that hurried the leader at the end of a quarantine is deleted.

A switch sends its **roster** with each lease: one bit for each switch that it lists. The worker goes by the newest roster that it has had, so it needs no leader to learn that one has come or gone.
A spare need not know of a new switch, since whoever gives it a slot tells it. For a move, the source's roster is in the offer and the hand-over.
Until then the spare may have been told, wrongly, that there is no other switch. So a newer roster takes effect at once, and one that lacks a voter cancels all that the switches have said of that.

If the log is [rewound](rewound-log.md), the newest roster may be that of a switch which remembers more, and lack a switch that has joined since. The worker took that one for forgotten, and ended flows whose packets waited there.
Now a leader or a switch shows a roster to be whole only if it lists no switch that the roster lacks. If the worker's own table lists one, a switch must also have come as far as that table, and have been shown its digest.
A switch keeps the digests of up to 8,192 versions since its table last came whole, and shows nothing to be whole for a worker whose digest differs.
When a roster drops a switch, what was shown before counts only as far as that switch had let the watermark come. A worker also reports its roster's version and digest as a landmark, so the coordinators notice the rewind.
If the new switch has joined by then, that worker keeps its idle flows and processes none of that switch's packets, until the log is restored.
The log may also pass every old roster first. So a switch whose roster lists one that the newest lacks holds the watermark, until the worker has shown that roster to a leader and been given a lease for it.

A switch that is told to exit as it joins, and gets no answer, **withdraws** its request for the last 0.3 s of its 3 s, and takes no table from then on. It has had no life with that nonce, so it has no packet.
Every coordinator remembers the nonce, until 17 later processes of that switch have withdrawn too, and beyond that while it is listed. If the log lists it, then or later, that life counts as done, and leaves the voters and the table as any other does.
A coordinator that has heard that, or that a switch is done, and sees it stay listed for a quarter of a lease, tells the other coordinators through one running switch after another (`coordinator/farewells.rs`).
If no coordinator hears the word, or only those that then start again, it is a dead switch like any other. So is an earlier life of it that had crashed, and was never replaced.

`ferry status` and `FerrySwitchUnreachable`, which now pages after 30 s, say what a silent switch will cause and what to do.

### Why a silent switch has no fix
Take two runs. In one a switch dies. In the other it freezes, the router sends it every later packet of each open flow, and it wakes after the ports have run out. Until then every other node sees the same in both, so it does the same.
If it gives a new flow a port in the first run, then in the second it has either ended a live flow or given one port to two. [The promises](../../docs/promises.md) forbid both (D52, B7), and allow a refusal when ports are short. The same goes for room.
For an heir the dead owner's flows take the place of the open ones, and it cannot tell which new packet is one of theirs. So a fix needs a fact that differs between the two runs.

| idea | why not |
| --- | --- |
| A switch drops what has waited for too long. | The client has sent all along, and its flow ends with nobody dead. That is [long-wait-remap](long-wait-remap.md) with a longer bound, and D52 promises those packets. |
| A flow ends, and leaves a note by which its packets are refused. | The refusal is honest, but a live flow has ended to let a new one in. The notes can end no sooner than the flows could, so they fill up in their turn. And the port cannot serve the same server again, whose stream may turn to another switch. That is just the port that DNS wants. |
| Keep only the flows that the silent switch has carried, or that are older than its silence. | The router chooses a switch for each direction, and may choose again. A query's answer may be the first packet of its flow to go there. |
| A DNS flow ends with its answer. | Its client may ask again from that port, and D5 promises it the timeout. |
| Take a closed connection, or ICMP's "port unreachable", as word of the death. | Neither is sealed, and a firewall that rejects sends both for a switch that lives. A host that has died sends neither. |
| A second process on the switch's host says that the first has gone. | That is sound, and the shipped unit does as much: it starts the switch again after a second, and the join ends the wait. It cannot speak for a dead host. |

So what is left is a switch whose host is dead, or that nothing starts again. Only what can see that host, or cut its power, knows. It says so with `ferry forget`, or by that command's request to the API.

A second reader went through the table, and found no sound way either. The first row is the nearest: it misdelivers nothing, and is `ferry forget` on a timer. But it ends open flows, to spare
neighbours and new connections, and both of those rank lower. Three more ideas fail too:

| idea | why not |
| --- | --- |
| The host's watchdog kills a switch that has frozen. | That is the first row again, and a switch that is only cut off runs on. |
| Keep only the flows from before the router stopped sending to that switch. | That fact would do, but only the router has it, and it tells Ferry nothing. A switch that one worker cannot hear is still ready, and still gets packets. |
| A kept flow lends its port to a flow towards another server. | No port may belong to two live flows, whatever their remote ends. And DNS wants the same server. |

**Tried and undone:** a switch accepts nothing that arrives over 14 leases into a stall, and a worker waits for it no longer than 15. Flows from before that would still have to be kept, which the trial left out: its flows all opened later.
New UDP then went on opening beside a dead switch. But beside a frozen one, a client that sent every second lost its flow, and its next packet through another switch opened it afresh, with no word.
No *accepted* packet was lost, so the simulator's checker said nothing, but that only renames the first row. A bound on the store is no help either: one packet in each timeout keeps a flow alive, and nobody knows which flows those are.

A new switch has the same trouble if all the others and a worker that serves are silent. They may be running beyond a partition, where that worker ends flows whose packets the new switch would be keeping.

The wait for a voter that is not listed stays too. It needs the leader to be lost, to the worker and to all its switches, between a `ferry forget` and the adoption of the next voters. Three ways out were weighed, and none was built.
If a voter that comes back waited as a newcomer does, an old id would no longer start a tier whose other switches are dead. If the new voters were adopted in the batch that forgets, a leader that died
as it told the switches could leave no majority in either set, and so stop all traffic. If such a voter were not listed again until it had lost its vote, it could carry nothing while the voters cannot change.

## Cost
A switch that is told to exit as it joins waits 2.7 s for its table, and not 3. A withdrawal is a request to join with no threads, so it changed no layout.
A new switch is ready one broadcast of the table later. It is not ready at all while the leader is out of touch with every other switch and with any one worker that serves. If those switches are dead, the tier carries nothing
until they are forgotten or one of them starts again, where before the new switch took over at once.
A switch's renewal has two new fields, and an offer one. A roster takes a bit for each id up to the highest. It goes with every lease (the time was not measured).
Its digest changed its layout, and is one reason for format 6, to which [no upgrade keeps connections](format-upgrade.md). A switch and a worker each keep up to 8,192 digests.
Once a switch is unlisted, the flows that it kept end a renewal later. A worker that hears no leader keeps its flows while any switch has yet to hear of that.
One that hears a leader keeps them for one more report and renewal, for each such roster.
With ids above about 3,000 that lease no longer fits the narrowest path. It goes in pieces once the path is known to be narrow, and is lost until then, which got a live instance fenced in a race. So such a lease is now sent twice, the second time with no roster.
To pass a last word on takes two new messages, `Order::Gone` and `News::Gone`.
While a voter is not listed, the watermark of a worker that hears no leader falls back to the last time that it did, where before it stood still.

## Tests
- `flows_go_on_ending_with_no_leader`, `a_switch_which_nobody_on_the_owners_side_knows_of_takes_no_packet_until_one_does`, `a_new_switch_takes_packets_though_all_the_others_are_dead` and
  `or_once_they_are_forgotten_if_an_instance_is_dead_too` in `crates/sim/tests/races/watermark.rs`.
- `a_flow_is_kept_for_a_reply_at_a_new_switch_of_which_only_one_other_knows` and `a_new_switch_gets_its_table_though_the_leader_or_all_the_others_or_it_itself_starts_again` in `crates/sim/tests/races/watermark.rs`.
- Rosters: `flows_go_on_ending_in_a_worker_that_has_heard_no_leader_since_a_switch_joined`, `or_since_one_left_or_was_forgotten` and
  `a_flow_is_kept_for_a_reply_at_a_new_switch_though_older_rosters_keep_coming` in `crates/sim/tests/races/watermark.rs`.
- Spares: `a_new_switch_takes_packets_though_the_others_and_a_spare_are_dead_and_not_forgotten`, `a_flow_is_kept_for_a_reply_at_a_new_switch_of_which_its_new_owner_knew_nothing_as_a_spare` and
  `a_new_switch_waits_for_a_spare_to_which_a_slot_is_already_moving` in `crates/sim/tests/races/watermark.rs`.
- From the review: `or_knew_nothing_until_a_moment_before_the_offer`, `or_at_a_forgotten_voter_that_came_back_after_the_offer_was_sent`, `a_new_switch_waits_for_a_spare_while_a_slot_needs_a_successor`,
  `and_keeps_it_if_it_did_not_wait_for_a_spare` and `flows_go_on_ending_with_no_leader_though_the_new_switch_has_the_highest_id` in `crates/sim/tests/races/watermark.rs`.
- Withdrawals: `a_switch_that_is_terminated_as_it_joins_and_is_never_answered_keeps_no_udp_out`, `a_switch_that_gives_up_joining_is_taken_out_whenever_its_table_comes` and
  `or_if_it_is_listed_only_after_it_has_exited` in `crates/sim/tests/races/switches.rs`, and
  `a_withdrawal_takes_out_only_the_life_that_it_names_though_it_overtakes_the_request` and `a_withdrawal_is_not_undone_by_those_of_other_processes` in `crates/protocol/tests/rules/coordinator.rs`.
- A rewound log: `a_switch_that_remembers_more_hides_no_new_switch_from_a_worker`, `nor_one_that_only_other_switches_know_of`, `nor_one_that_no_other_switch_knows_of` and
  `a_rewound_log_is_noticed_by_a_roster_before_it_can_hide_a_switch_that_it_never_knew` in `crates/sim/tests/races/rewinds.rs`, and
  `a_leader_that_lists_a_switch_does_not_speak_for_a_roster_that_lacks_it` in `crates/protocol/tests/rules/watermark.rs`.
- From its review: `a_rewound_log_hides_no_switch_that_it_never_knew_though_it_has_passed_every_roster` and `a_rewound_log_hides_no_new_switch_though_all_the_others_remember_more` in `crates/sim/tests/races/rewinds.rs`, and
  `or_since_one_left_though_the_others_rosters_differ_in_version`, `or_since_one_was_forgotten_that_runs_on` and
  `flows_go_on_ending_under_a_leader_beside_a_switch_that_has_not_heard_of_a_departure` in `crates/sim/tests/races/watermark.rs`.
- The two runs: `but_beside_a_frozen_one_the_same_flows_are_all_live` in `crates/sim/tests/races/watermark.rs`.
- Expected to fail: `udp_flows_go_on_opening_beside_a_dead_switch` and `or_the_others_and_an_instance_that_serves` in `crates/sim/tests/races/watermark.rs`.
- Passing it on: `nor_does_one_whose_withdrawal_only_a_follower_hears` in `crates/sim/tests/races/switches.rs` and `a_switch_whose_last_word_only_a_follower_hears_is_taken_out` in `crates/sim/tests/races/switches.rs`.
- High ids: `and_no_lease_is_lost_for_the_length_of_that_roster` in `crates/sim/tests/races/watermark.rs`.
- Expected to fail: `nor_does_one_whose_withdrawal_is_lost` in `crates/sim/tests/races/switches.rs`. So does seed 1000008500030922, whose only coordinator is cut off. A switch that nobody hears cannot be told from one that got its table and died.
  To go on withdrawing until it is answered would make that rarer. But then a switch that finds no coordinator would take its whole drain timeout to exit, and not 3 s, so that was not built.
- Expected to fail: `flows_go_on_ending_though_the_leader_is_lost_just_after_a_switch_was_forgotten` in `crates/sim/tests/races/watermark.rs`.
- Expected to fail, for TCP: `tcp_goes_on_opening_beside_a_dead_switch` in `crates/flows/tests/slot/overdue.rs`. Its [times were measured](silent-switch.md#cost).
- Expected to fail, for a flooded VIP: `nor_does_it_keep_out_that` in `crates/protocol/tests/rules/floods.rs`.

On the shipped program the case `leaderless-udp` opened 1,800 of 3,600 flows, and now opens all. `kept-udp` shows what is left.

## Known issue
While a switch is dead, frozen or cut off, idle UDP flows and pings do not end. New ones, DNS included, are refused once the ports towards their server, or three quarters of all ports or of `max_flows`, are taken, and at once in the slots of an instance that has just died. A resolver has 40,000 ports of each public address, which last three minutes at 200 queries a second. Nor does a TCP connection end that was not seen to close, or a tenant's that never opened, so new TCP is refused too once those have taken the rest: at Harborline's rates after an hour if one SYN in a hundred is never answered, and after a quarter of an hour if one in twenty is. A scan brings that nearer. Handshakes at a VIP are kept too, so one that is flooded takes no new TCP once they have a tenth of `max_flows`. A switch that is stopped as it joins counts as dead too, if no coordinator hears its last word. Start the switch again, or `ferry forget` it. One that has closed after SIGTERM counts as dead until a coordinator leads. An instance that hears no leader keeps its flows likewise, if it last heard that a switch which has left or been forgotten is still a voter, or if some switch has yet to hear that that one has gone. And if every switch is dead or cut off from the leader, and so is an instance that serves, or that one is frozen, a switch with a new id does not become ready: start it with an old one's id and address, or `ferry forget` the old ones if they are dead.

## Review
The review of silent-switch found it, and made the fix. A second reader found no way to end a flow whose packet is in a switch that its worker does not know of. Races tried a newcomer that only one switch knows of,
with that one then cut off or restarted, and a restart of the leader, of all the other switches or of the newcomer while it waits. Founding, a restore and a voter's restart wait for nobody: that was only read.
The one lasting wait that was found is under Cost. It is new with the fix and now has a marked test. The fix stays, since that wait takes the loss of every switch and an operator can end it. The shipped program was not run again.

The rosters and the rule for spares came later, and had a second reader of their own. Two races ended a live flow whose reply waited in a new switch. Both came with the rule for spares, and both are mended.
A third reader found no fault in those two mends, by reading, and wrote no race for them. Each only lowers the watermark. The edits to tests add cases and take none away.

- A spare got its table just before the offer. The offer's roster was then no news, and the table's took effect only at the next tick, up to 20 ms later. The move was over by then, and the client's next packet found its flow due.
- A switch that the spare had never heard of became a voter, was forgotten, and came back while the offer was on its way. The offer's roster did not list it. That stopped the watermark, but where the old switches' word had already put it.

Two races that made a new switch wait by cutting off or killing a spare now do that to a worker that serves. Their runs with a spare are kept too. In one of those the switch no longer waits, which is the fix, and the test says so.
Heirs, and a roster from a log that was put back to an earlier copy, were only read. A worker trusts a roster's version as it trusts the rest of a sealed renewal: if a switch is ahead of such a log and no coordinator hears it,
its roster hid a switch that joined. Races have since shown that, and it is mended. The golden backups hold no renewal and no offer, and are unchanged. The shipped program was not run again.

Eight mutants survived, and each did so before the rosters too. "A spare inherits only once it has a table" was hidden by the later preference for a spare that the switches have answered, and now has a race with no other spare.
The other seven, in `tools/mutants/ages.toml`, were two on slow answers, two on a move's packets, one on a slower clock and two on the start of a quarantine. Each is now killed.

Withdrawals had a second reader, who found one fault, now mended. A coordinator kept only a switch's last withdrawal. So if the switch was started and terminated twice while the log stood still, the second
hid the first, whose life then stayed listed. That showed on real processes too. No way was found to take out a switch that runs: each process draws its own nonce, and takes no table once it has withdrawn it.

A debug build was run as real processes, with no traffic. A switch got SIGTERM while it was listed and held back as a newcomer, while its answers were dropped, and while the log was frozen.
At c11fecbb it stayed listed each time. Now it is taken out. With either build's switch under the other's coordinators it stayed listed, as before. A leader of c11fecbb that heard nothing but
a withdrawal listed it, with no threads, and coordinators of this build took over that table. In every case the switch could start again with its id and address, become a voter, and leave.

A review of the passing on of last words found no way to take out a switch that runs, since a word names a nonce. The tests fail without it. A switch is believed, though: a broken one, or a stolen key, could have another voted out and unlisted.
`word_that_a_switch_is_gone_touches_only_the_life_that_it_names` in `crates/protocol/tests/rules/coordinator.rs` shows that a stale word does nothing, and that one with the running life's nonce starts a vote without it. Only a forger can say that of a switch that runs, and with the tier's key it could speak as that switch anyway.
A lease without its roster ends no flow whose reply waits in the new switch: `nor_does_a_lease_without_it_end_a_flow_whose_reply_waits_at_the_new_switch` in `crates/sim/tests/races/watermark.rs`. That fails if such a lease says that there is no newcomer.

A review of the rules for a rewound log found three faults. Each is mended, with a race that failed before. A second reader found no fault in the mends. In 800 more random runs with a sound log, half of them with a worker that heard no leader, each ended with one leader and refused no flow.

- With a sound log, a worker that heard no leader kept its flows for good once a switch had left, if the others' rosters differed in version, though each had heard of that. 29 of 60 new flows were refused.
- If every old switch remembered more, they all bore out a roster that lacked the new one, and a flow ended whose packet waited there.
- So did one if the log had passed every old roster before the worker heard one.

The last was then tried with the old switch heard at 100 different times. In 160 random runs with a sound log, switches joined, left, restarted and lost the leader, and coordinators crashed and froze. Each ended with one leader, and refused no flow.
Reading found no false alarm: a roster's landmark is one that its sender's table has had, in the same history. One gap is left by reading. If a worker takes an old roster, and a newer one replaces it before any report has shown it,
the old one's sender has already let the watermark come as far as its last answer.

## The conditions in full
While a switch is dead, frozen or cut off, idle UDP flows and pings do not end. New ones, DNS included, are refused once the ports towards their server, or three quarters of all ports or of `max_flows`, are taken, and at once in the slots of an instance that has just died. A resolver has 40,000 ports of each public address, which last three minutes at 200 queries a second. Nor does a TCP connection end that was not seen to close, or a tenant's that never opened, so new TCP is refused too once those have taken the rest: at Harborline's rates after an hour if one SYN in a hundred is never answered, and after a quarter of an hour if one in twenty is. A scan brings that nearer. Handshakes at a VIP are kept too, so one that is flooded takes no new TCP once they have a tenth of `max_flows`. A switch that is stopped as it joins counts as dead too, if no coordinator hears its last word. Start the switch again, or `ferry forget` it. One that has closed after SIGTERM counts as dead until a coordinator leads. An instance that hears no leader keeps its flows likewise, if it last heard that a switch which has left or been forgotten is still a voter, or if some switch has yet to hear that that one has gone. And if every switch is dead or cut off from the leader, and so is an instance that serves, or that one is frozen, a switch with a new id does not become ready: start it with an old one's id and address, or `ferry forget` the old ones if they are dead.
