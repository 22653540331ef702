+++
status = "mended"
+++

# silent-switch: the tier has to guess what a silent switch has been sent

No flow is remapped or ended any more, and no packet reaches another client. The fix [refuses new UDP, and in the end new TCP](kept-udp.md).

## How it showed
All of a UDP flow's packets went to a switch that was frozen or cut off, for longer than the flow's timeout and 9 s, and the flow's port or room was wanted. The flow gave way. Its client's next packet, by *another* switch,
opened a new flow without a word, and its server's packets could reach the port's next client. An heir's quarantine could be outwaited in the same way, with nothing short.

## Cause
A worker cannot tell a frozen switch, which has packets for it, from a dead one, which has none. After four leases it took it for dead.

## Fix
UDP flows, echoes, streams and quarantines end only by the watermark. While that stands still, new UDP and echoes are kept from the last quarter of the ports and of the room, so that TCP goes on.
The rule that refused the waiting packets of a flow that had given way is gone.

The wait ends when the switch speaks, joins again, leaves or is forgotten. No timer can end it: up to any moment, a switch that has died looks the same as
one that will wake just afterwards, with packets of any flow that seems idle. `ferry forget` is the operator's word that it will not. Packets that were sent to a switch that does die keep no flow alive.

At first all TCP still gave way, and was reset, lest one dead switch stop every new connection. That ended an open flow for a new one's sake, which the promises put the other way round. Most connections close, and a closed one can give way without harm. The others have their [cost](#cost).
So now only a closed connection does.

A handshake at a VIP was the last to give way. Its next step may be in the silent switch, and a forged one looks the same until that wakes. Room is bounded, so either one of them is forgotten or a new one is refused, and the promises choose the refusal.
So all are kept. Once the watermark is out of patience and they have a tenth of a slot's room, a VIP that is flooded gets no more. A flood thus still leaves room for other services and for a drain.

## Cost
Beside a silent switch, forged SYNs stop a VIP's new TCP once they have added up to that tenth: by arithmetic 800,000 for each instance at the defaults, however slowly they come. Before, that VIP went on.
Each chunk of 32 records has 8 more bytes.

One dead switch that nobody forgets stops new UDP and pings once they have used up their share. That is a bug of its own, [kept-udp](kept-udp.md).
An heir takes none at all meanwhile. Kept flows count against a drain, up to three quarters of the room.

TCP that falls idle, is never answered, or ends by a reset that cannot be checked, keeps its port and its room meanwhile too. Those can take the last quarter, and new TCP is then refused. A host that scans is held to its [share](port-scan.md), as before, but even a slow one now reaches it.
Each packet that leaves the fast path reads its record's phase once more, which was not timed.

How soon was measured in one slot with one address and a 384th of Harborline's translated traffic: 469 connections of 30 s and 52 UDP flows each second, from many hosts alike, for up to two hours after the death.
The scan is one host's, and stands for 5,000 SYNs a second in the whole tier. Harborline's scenario has no unanswered SYNs, so those shares are guesses.

| SYNs never answered | scan | first UDP refused | first TCP refused | half of new TCP refused |
| --- | --- | --- | --- | --- |
| none, or 0.1% | no | 7 min | not in 2 h | |
| none | yes | 5 min | not in 2 h | |
| 1% | no | 6 min | 62 min | 106 min |
| 1% | yes | 4 min | 26 min | 71 min |
| 5% | no | 4 min | 15 min | 23 min |
| 5%, while all TCP gave way | either | 5 to 6 min | not in 50 min | |

With no switch silent, 5% and the scan had nothing refused. The rest is arithmetic. Memory is still bounded by `max_flows`. Harborline's translated flows cannot fill that, since it has 25 million ports and room for 320 million.
A tier with more ports than room can fill it, and kept TCP then counts against a drain up to all of the room.

When a quarantine runs out, its worker asks every switch once more. A slot's state has a new field and a new list.

## Tests
- `such_a_flow_is_not_remapped_when_its_packets_turn_to_another_switch`, `nor_is_a_dead_owners_flow_whose_packets_waited_in_a_frozen_switch_all_through_the_quarantine` and
  `a_successor_beside_a_dead_switch_takes_tcp_at_once_and_udp_when_the_router_has_left_that_forgotten_or_not` in `crates/sim/tests/races/remaps.rs`.
- `a_stream_that_only_a_silent_switch_has_seen_reaches_no_other_tenant_though_ports_are_short` and `udp_that_cannot_end_leaves_tcp_the_last_quarter_of_the_ports_and_of_the_room` in `crates/flows/tests/slot/overdue.rs`.
- `a_connection_whose_packet_has_waited_for_longer_is_not_ended`, `an_established_connection_keeps_its_port_and_its_room_and_a_new_one_is_refused` and `one_at_a_vip_keeps_its_backend_too` in `crates/flows/tests/slot/overdue.rs`.
- `a_tenants_handshake_is_kept_for_an_answer_that_waits_though_its_room_is_wanted` in `crates/sim/tests/races/watermark.rs`.
- `a_handshake_at_a_vip_whose_last_step_has_waited_is_not_ended` and `a_flooded_vip_refuses_new_handshakes_and_forgets_none_until_the_switch_has_spoken` in `crates/flows/tests/slot/overdue.rs`.
- `a_handshake_at_a_vip_is_kept_for_an_answer_that_waits_though_its_room_is_wanted` in `crates/sim/tests/races/watermark.rs`.
- `beside_a_silent_switch_it_keeps_out_none_but_that_vips_tcp` in `crates/protocol/tests/rules/floods.rs`.

The simulator's checker has lost its excuses for UDP that gave way. It judges each remap again at the end of the run, across a death too, when frozen switches have read their packets:
`the_checker_accepts_what_comes_out_after_a_death_beside_a_frozen_switch` and its mutant keep that so. It, the runner's judge and the audit now let a quarantine outlast a fault that may silence a switch, and the simulated operator
forgets a dead switch if new UDP is refused.

On the shipped program the three `silent-switch` cases hold, and an heir still refuses DNS for under 5.2 s. They carry only UDP, so the rule for TCP has not been shown there.

## Review
No remap and no packet to a wrong client was found, by reading; `answered_ns` only keeps a watermark that was true. The fix brought [kept-udp](kept-udp.md), which only refuses, so it stays.

The three checkers excused a long quarantine after any fault of the coordinators or the log. Now they do so only if a switch has come or gone too, or in the simulator if a move has begun. A second reader found, by reading, that each now excuses only what it did before, or less.
They are still wider than the rule. The simulator allows three leases and half a second after every other fault but an instance's crash, and all three allow for faults on paths other than the heir's.
So there they could hide a late end with no silent switch, and only runs with no such fault, like `a_quarantine_ends_soon_after_its_timeout`, would show it. The simulated operator forgets only a switch that is dead for good.

Two tests had an unanswered connection give up its port and its room. They now ask that of a closed one, at the same moments.

A second reader put the old rule back, and the three new tests of TCP failed. The two edited tests still pin the moment of giving way. The rule makes one dead switch refuse new TCP, which it did not before, and the Cost has the times.
It stays: a refusal comes after an open flow, the alert pages after 30 s, and UDP has been refused for over ten minutes by then in each run. To let a tenant's unanswered SYN give way, as a VIP's then did, would take away the cause in all those runs,
but would reset a connection whose answer has waited for over four minutes.

The simulator's checker judged a reset of TCP by when it came out, and so excused one whose packet had come in time and waited. It no longer does for a tenant's connection that has not begun to close, if each packet that the reset could answer came in time.
With the old rule that fails the new race. It has since lost that excuse at a VIP too. It still excuses a connection that its client has begun to close, and a reset that could be for a late packet. 2,400 fresh seeds passed with it.

The tests that were inverted asserted the old rule, and the two mutants that were deleted went with their code. In the three races of a waiting reply, that reply now arrives long after its flow has ended, so its refusal is not [late-reply](late-reply.md).

Two old tests asked that a handshake at a VIP give way, and were edited when it no longer did. The bench of `a_slow_flood_of_forged_syns_at_a_vip_keeps_no_connection_out` lists two dead switches. That test now runs with none, and its old
form is `nor_does_it_keep_out_that`, which is expected to fail. `an_overdue_connection_gives_up_its_room` now has closed connections, and its old workload must keep its room.
A second reader checked both edits. The old flood has 22,000 SYNs and room for 20,000, and any of them may have its answer in a dead switch. So no tier can keep them all and let new ones in, and the promises choose the refusal.
The form with no silent switch asks all that the old one did, and bounds the flood's room too. By reading, handshakes can have no more than the tenth and each VIP's share, beside what came before the worker's patience ran out.
