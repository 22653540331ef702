# silent-switch: the tier has to guess what a silent switch has been sent

**Partly mended.** No flow is remapped any more, and no packet reaches another client. A TCP flow may still be reset, and the fix refuses new UDP.

## How it showed
All of a UDP flow's packets went to a switch that was frozen or cut off, for longer than the flow's timeout and 9 s, and the flow's port or room was wanted. The flow gave way. Its client's next packet, by *another* switch,
opened a new flow without a word, and its server's packets could reach the port's next client. An heir's quarantine could be outwaited in the same way, with nothing short.

## Cause
A worker cannot tell a frozen switch, which has packets for it, from a dead one, which has none. After four leases it took it for dead.

## Fix
UDP flows, echoes, streams and quarantines end only by the watermark. While that stands still, new UDP and echoes are kept from the last quarter of the ports and of the room, so that TCP goes on.
The rule that refused the waiting packets of a flow that had given way is gone.

The wait ends when the switch speaks, joins again, leaves or is forgotten, and, for a worker that hears no leader, when it hears one. No timer can end it: up to any moment, a switch that has died looks the same as
one that will wake just afterwards, with packets of any flow that seems idle. `ferry forget` is the operator's word that it will not. Packets that were sent to a switch that does die keep no flow alive.

TCP still gives way, since otherwise one dead switch would stop every new connection. Such a flow is reset, and never remapped.

## Cost
Reasoned. One dead switch that nobody forgets, or the lack of a leader, stops new UDP and pings once they have used up their share. A busy resolver is reached first: it has 40,000 ports of each address, and none comes back.
An heir takes none at all meanwhile. Kept flows count against a drain, up to three quarters of the room.

When a quarantine runs out, its worker asks every switch and the leader once more, and the leader writes at once. That request is new in the wire's format, and a slot's state has a new field and a new list.

## Tests
- `such_a_flow_is_not_remapped_when_its_packets_turn_to_another_switch`, `nor_is_a_dead_owners_flow_whose_packets_waited_in_a_frozen_switch_all_through_the_quarantine` and
  `an_heir_beside_a_dead_switch_takes_tcp_at_once_and_udp_when_that_is_forgotten` in `crates/sim/tests/races/remaps.rs`.
- `a_stream_that_only_a_silent_switch_has_seen_reaches_no_other_tenant_though_ports_are_short` and `udp_that_cannot_end_leaves_tcp_the_last_quarter_of_the_ports_and_of_the_room` in `crates/flows/tests/slot/overdue.rs`.
- Expected to fail: `a_connection_whose_packet_has_waited_for_longer_is_not_ended` in `crates/flows/tests/slot/overdue.rs`.

The simulator's checker has lost its excuses for UDP that gave way. It judges each remap again at the end of the run, across a death too, when frozen switches have read their packets:
`the_checker_accepts_what_comes_out_after_a_death_beside_a_frozen_switch` and its mutant keep that so. It, the runner's judge and the audit now let a quarantine outlast a fault that may silence a switch or the leader, and the simulated operator
forgets a dead switch if new UDP is refused.

On the shipped program the three `silent-switch` cases hold, and an heir still refuses DNS for under 5.2 s.

## Known issue
While a switch is dead, frozen or cut off, or no coordinator leads, idle UDP flows and pings do not end. New ones, DNS included, are refused once the ports towards their server, or three quarters of all ports or of `max_flows`, are taken, and at once in the slots of an instance that has just died. Run `ferry forget` on a dead switch within minutes. If ports or room are short meanwhile, a TCP connection whose packets all wait in that switch for its timeout and 9 s more is reset.

## Review
The new fix has not been reviewed.
