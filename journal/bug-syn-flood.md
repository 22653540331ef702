# syn-flood: 75,000 forged packets a second at one VIP stopped every new connection of the tier

**Partly mended.**

## How it showed

At 24 Mbit/s of forged SYNs, two instances were full after 229 s. From then on 0 to 10 of 200 new connections passed, by NAT or to another VIP, and a drain was refused. UDP did the same.

## Cause

A forged SYN was kept for four minutes, and forged UDP for two, against the one limit that all flows share.

## Fix

Each slot counts the flows of each VIP that are [unproven](../docs/protocol.md#shares): in their handshake, or UDP that no backend has answered. Over a share of the room, a handshake lasts 4 s. UDP cannot be cut
short, since it could then change its backend. So a VIP that is over its share gets no new UDP while unproven UDP has more than half as much room as is free.
Any other flood looks honest, and is held back as a [scanning host](bug-port-scan.md) is: a VIP's TCP and its UDP are each a party to the reserve.

To refuse *all* UDP at VIPs from three quarters full was tried first. It refused honest clients, and failed six of `make corners`.

What is left has no fix that was found. UDP that a backend answers looks just like honest UDP, whose second packet can be forged too. To keep room for a drain from that would keep half of every table from any tier
that has one VIP. It needs a limit that the operator sets for each VIP.

## Cost

The price of filling an instance with SYNs was 33,000 packets a second. By arithmetic it is now about 1.9 million. No rate of unanswered UDP fills one.
In a flood, or a worker that is three quarters full, an honest handshake at a VIP is reset if both its ends are silent for 4 s. A one-way UDP service can fill only a third of the room that others leave, which is too little to set
the autoscaler to work: raise `max_flows_per_instance` for it. Any other VIP can fill 94% of a worker.
Each new flow at a VIP costs two steps in a small map, which was not timed.

## Tests

- `a_slow_flood_of_forged_syns_at_a_vip_keeps_no_connection_out` in `crates/protocol/tests/rules/floods.rs`
- `nor_does_one_of_udp_keep_out_any_but_that_vips_udp` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_syns_holds_little_room` in `crates/protocol/tests/rules/floods.rs`
- `a_crowded_worker_takes_udp_at_a_vip_for_as_long_as_its_backends_answer` in `crates/flows/tests/slot/shares.rs`
- `in_a_flood_a_handshake_lasts_four_seconds_from_its_last_step_and_a_connection_as_long_as_ever` in `crates/flows/tests/slot/shares.rs`
- `nor_is_it_ended_by_a_move_or_while_its_last_step_waits_in_a_switch` in `crates/flows/tests/slot/shares.rs`
- `a_flood_of_udp_leaves_room_to_drain_one_instance_of_two` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_udp_that_the_backend_answers_keeps_no_connection_out` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_whole_handshakes_keeps_out_only_that_vips_tcp` in `crates/protocol/tests/rules/floods.rs`
- `it_leaves_room_for_a_drain_too` in `crates/protocol/tests/rules/floods.rs`, expected to fail

`a_crowded_worker_takes_udp_at_a_vip_for_as_long_as_its_backends_answer` now says that a fifth of the room is free, where it said that the worker is crowded.

The same floods again on the shipped program, each for 330 s at the defaults: 75,000 SYNs a second, and 75,000 and 150,000 of UDP. 200 of 200 passed at every reading, both by NAT and to another VIP.
The SYNs held 0.85 million flows at most and the UDP 5.3 million of 16, and a drain could be planned beside each.

Before that, `flood:syns` and `flood:udp` ran together, on four cores of a very busy machine, and **both failed**: at 3 readings of 53 as few as 63 of 200 passed. No open flow noticed, no time was stolen, and the tables were
under a third full. Two of those readings had fewer of the flood's own flows too, so packets seem to have been shed or late, but that was not traced.

The scenarios `flood` and `full-pool` pass, and so do the five corners with full tables or floods. Those with the autoscaler were not run again.

## Known issue

A flood of UDP that a VIP's backends answer, or of TCP that finishes its handshakes from real addresses, can hold 94% of every table, so that a drain is refused. One that is not answered holds a third of the room that others leave, which can still refuse a drain that would only just have fitted. Open flows and other services notice nothing: filter the flood upstream, or scale up.

## Review

An honest handshake outlived a move and a wait in a switch. By reading, one that is cut short is reset and never remapped, and a flooded slot ends any overdue flow once a switch is four leases late.
The limit on unanswered UDP and the reserve have not been reviewed.
