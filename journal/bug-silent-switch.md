# silent-switch: the tier has to guess what a silent switch has been sent

**Partly mended.** No flow is remapped any more, and no packet reaches another client. A TCP flow may still be reset, and the fix [refuses new UDP](bug-kept-udp.md).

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

TCP still gives way, since otherwise one dead switch would stop every new connection. Such a flow is reset, and never remapped.

## Cost
One dead switch that nobody forgets stops new UDP and pings once they have used up their share. That is a bug of its own, [kept-udp](bug-kept-udp.md).
An heir takes none at all meanwhile. Kept flows count against a drain, up to three quarters of the room.

When a quarantine runs out, its worker asks every switch once more. A slot's state has a new field and a new list.

## Tests
- `such_a_flow_is_not_remapped_when_its_packets_turn_to_another_switch`, `nor_is_a_dead_owners_flow_whose_packets_waited_in_a_frozen_switch_all_through_the_quarantine` and
  `an_heir_beside_a_dead_switch_takes_tcp_at_once_and_udp_when_that_is_forgotten` in `crates/sim/tests/races/remaps.rs`.
- `a_stream_that_only_a_silent_switch_has_seen_reaches_no_other_tenant_though_ports_are_short` and `udp_that_cannot_end_leaves_tcp_the_last_quarter_of_the_ports_and_of_the_room` in `crates/flows/tests/slot/overdue.rs`.
- Expected to fail: `a_connection_whose_packet_has_waited_for_longer_is_not_ended` in `crates/flows/tests/slot/overdue.rs`.

The simulator's checker has lost its excuses for UDP that gave way. It judges each remap again at the end of the run, across a death too, when frozen switches have read their packets:
`the_checker_accepts_what_comes_out_after_a_death_beside_a_frozen_switch` and its mutant keep that so. It, the runner's judge and the audit now let a quarantine outlast a fault that may silence a switch, and the simulated operator
forgets a dead switch if new UDP is refused.

On the shipped program the three `silent-switch` cases hold, and an heir still refuses DNS for under 5.2 s.

## Known issue
If ports or room are short while a switch is frozen or cut off, a TCP connection whose packets all wait in that switch for its timeout and 9 s more is reset. Have the router leave a silent switch within seconds.

## Review
No remap and no packet to a wrong client was found, by reading; `answered_ns` only keeps a watermark that was true. The fix brought [kept-udp](bug-kept-udp.md), which only refuses, so it stays.

The three checkers excused a long quarantine after any fault of the coordinators or the log. Now they do so only if a switch has come or gone too, or in the simulator if a move has begun. A second reader found, by reading, that each now excuses only what it did before, or less.
They are still wider than the rule. The simulator allows three leases and half a second after every other fault but an instance's crash, and all three allow for faults on paths other than the heir's.
So there they could hide a late end with no silent switch, and only runs with no such fault, like `a_quarantine_ends_soon_after_its_timeout`, would show it. The simulated operator forgets only a switch that is dead for good.

The tests that were inverted asserted the old rule, and the two mutants that were deleted went with their code. In the three races of a waiting reply, that reply now arrives long after its flow has ended, so its refusal is not [late-reply](bug-late-reply.md).
