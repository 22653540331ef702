# silent-switch: the tier has to guess what a silent switch has been sent

**Open.** It is what is left of [long-wait-remap](bug-long-wait-remap.md), [late-reply](bug-late-reply.md), [late-switch-remap](bug-late-switch-remap.md) and [stalled-stream](bug-stalled-stream.md).

## How it showed
By reading, and then in the tests below. All of a UDP flow's packets go to a switch that is frozen or cut off, for longer than the flow's timeout and 9 s, and the flow's port or room is wanted.
The flow gives way, and its waiting packets are refused. If its client's next packet comes by *another* switch before those, it opens a new flow without a word. If the port has gone to another client of the same server,
that server's next packets reach the wrong one.

An heir's quarantine can be outwaited in the same way, with nothing short, if the old flow's packets all go to a silent switch for the whole of it and then turn to another.

## Cause
A worker cannot tell a frozen switch, which has packets for it, from a dead one, which has none.

## Fix
One exists, and is not in: let no flow give way, and refuse new ones instead. That is one line, and with it the first test below passes. A right answer ranks above new connections, so it is the fix that is due.
But as it stands, one dead switch would use up every port and all the room within minutes, until an operator forgot it. Five races that need flows to give way then fail.

The next thing to try is to keep only UDP and echoes, let TCP give way, and refuse new UDP once the overdue flows have a share of the slot. An heir would also have to refuse UDP until every switch had spoken.
A dead switch would then stop new UDP, DNS included, but no TCP.

## Cost
None.

## Tests
- `a_flow_that_has_given_way_is_not_remapped_when_its_packets_turn_to_another_switch` and
  `nor_is_a_dead_owners_flow_whose_packets_waited_in_a_frozen_switch_all_through_the_quarantine` in `crates/sim/tests/races/remaps.rs`.
- `a_stream_that_only_a_silent_switch_has_seen_reaches_no_other_tenant_though_ports_are_short` in `crates/flows/tests/slot/overdue.rs`.

## Known issue
If a switch is frozen or cut off for longer than a flow's timeout, and meanwhile a slot runs out of ports or is flooded with SYNs, or an instance has over a quarter of its `max_flows` or dies, a flow whose packets all go to that switch may end.
A UDP flow that then turns to another switch may get a new port without being told, and its server's packets may reach the port's next client. Have the router leave a silent switch within seconds, and keep ports and room to spare.

## Review
The review tried the fix above in the simulator, and added the race of an heir, whose remap the simulator's checker does not see by itself. Flows give way at a quarter of `max_flows`, well before a table is full.
