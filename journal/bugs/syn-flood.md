+++
status = "mended"
+++

# syn-flood: 75,000 forged packets a second at one VIP stopped every new connection of the tier

The flood no longer fills the tables, which took two steps. The last is [the default share](../decisions/floods.md): a VIP with no `max_flows` may hold half of the free room, and the autoscaler counts it three times.
The rest of this page is about the first, after which a flood could still hold 94% of every table and block a drain.

## The drain

With the default share, drains under a flood still took 34 s or more, or were rolled back. The flood [filled both ends again after every move](../decisions/floods.md#the-room-during-a-drain).
A worker with few slots now offers less room, and `tools/promises/run 'flooded-vip:*'` drains a worker that is offered twice its capacity.

## How it showed

At 24 Mbit/s of forged SYNs, two instances were full after 229 s. From then on 0 to 10 of 200 new connections passed, by NAT or to another VIP, and a drain was refused. UDP did the same.

## Cause

A forged SYN was kept for four minutes, and forged UDP for two, against the one limit that all flows share.

## Fix

Each slot counts the flows of each VIP that are [unproven](../../docs/design/nat.md#shares): in their handshake, or UDP that no backend has answered. Over a share of the room, a handshake lasts 4 s. UDP cannot be cut
short, since it could then change its backend. So a VIP that is over its share gets no new UDP in the last tenth of the room.
Any other flood looks honest, and is held back as a [scanning host](port-scan.md) is: a VIP's TCP and its UDP are each a party to the reserve.

To refuse *all* UDP at VIPs from three quarters full was tried first. It refused honest clients, and failed six of `make corners`. Unanswered UDP was then stopped at three quarters,
and later at a third, which left room for a drain. But an honest one-way service looks the same, and both limits are below the 77% at which the autoscaler acts by default. So it was refused for good, with room to spare.

One witness can tell the two apart: a backend that does not listen for UDP says *port unreachable*. For a second after that, it gets no new UDP from a flooded VIP in a slot where unanswered UDP has a quarter of the room.

While each flow takes a record, no rule of admission can mend the rest. A forger can send, packet for packet, what the clients of a service would that fills 89% of the tables, and repeat each source within its timeout at no higher rate. The backends then act alike too.
To refuse those flows is to refuse that service with room to spare, and to end them is to end live flows. So they stay, and the drain does not fit. It needs a limit that the operator sets for each VIP, which is `max_flows`.
A VIP with `protocol = "tcp"` takes no UDP at all. The two marked tests have neither setting.

## Cost

The price of filling an instance with SYNs was 33,000 packets a second. By arithmetic it is now about 1.9 million. No rate of unanswered UDP fills one. While a switch is silent, a flood [does stop its VIP](silent-switch.md#cost).
In a flood, or a worker that is three quarters full, an honest handshake at a VIP is reset if both its ends are silent for 4 s. A one-way UDP service can fill 90% of a worker, and so can a flood, for which the autoscaler
then adds instances. Any other VIP can fill 94%.
A firewall that rejects some clients says *port unreachable* too. Forged packets in their names can then keep new UDP from that VIP once they hold a quarter of the room, where it took a worker that was 90% full.
Each new flow at a VIP costs two steps in a small map, which was not timed.

## Tests

- `a_slow_flood_of_forged_syns_at_a_vip_keeps_no_connection_out` in `crates/protocol/tests/rules/floods.rs`
- `nor_does_one_of_udp_keep_out_any_but_that_vips_udp` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_syns_holds_little_room` in `crates/protocol/tests/rules/floods.rs`
- `a_crowded_worker_takes_udp_at_a_vip_for_as_long_as_its_backends_answer` in `crates/flows/tests/slot/shares.rs`
- `in_a_flood_a_handshake_lasts_four_seconds_from_its_last_step_and_a_connection_as_long_as_ever` in `crates/flows/tests/slot/shares.rs`
- `nor_is_it_ended_by_a_move_or_while_its_last_step_waits_in_a_switch` in `crates/flows/tests/slot/shares.rs`
- `a_one_way_service_can_fill_a_worker_until_the_autoscaler_acts` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_udp_is_refused_before_it_takes_of_the_reserve` in `crates/protocol/tests/rules/floods.rs`
- `one_flooded_vip_has_a_third_of_the_room_and_two_have_half` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_udp_leaves_room_to_drain_one_instance_of_two` in `crates/protocol/tests/rules/floods.rs`
- `so_does_any_flood_at_a_vip_that_has_a_limit_or_takes_no_udp` in `crates/protocol/tests/rules/floods.rs`
- `but_one_at_a_port_that_the_backend_calls_closed_does` in `crates/protocol/tests/rules/floods.rs`
- `a_backend_whose_port_is_closed_is_spared_a_flood_for_a_second_and_keeps_its_flows` in `crates/flows/tests/slot/shares.rs`
- `a_flood_of_udp_that_the_backend_answers_keeps_no_connection_out` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_of_whole_handshakes_keeps_out_only_that_vips_tcp` in `crates/protocol/tests/rules/floods.rs`
- `a_flood_does_not_fill_a_workers_room_again_as_its_slots_leave` in `crates/protocol/tests/rules/floods.rs`
- `it_leaves_room_for_a_drain_too` in `crates/protocol/tests/rules/floods.rs`

`a_crowded_worker_takes_udp_at_a_vip_for_as_long_as_its_backends_answer` now says that 8% of the room is free, where it said that the worker is crowded.

The same floods again on the shipped program, each for 330 s at the defaults: 75,000 SYNs a second, and 150,000 of UDP. 200 of 200 passed at every reading, both by NAT and to another VIP.
The SYNs held 0.85 million flows at most, and a drain could be planned. The UDP held 14.4 million of 16, and a drain was refused.

In the case `flood:closed-port`, 50,000 forged datagrams held 36,000 flows of 40,000, and a drain was refused. Now they hold 11,055, and it completes.

The scenarios `flood` and `full-pool` pass, and so do the corners with full tables, floods or the autoscaler.

## Dips on a busy machine

`flood:syns` and `flood:udp` **both failed** when they shared four cores of a very busy machine: at 3 readings of 53 as few as 63 of 200 passed. Another run of `flood:udp` had 70 of 200 open connections.

The two were run together again for a minute, with a reading every 0.7 s. Both dips that came, to 178 and 99 of 200 open connections, were in readings in which the switches shed, and they dropped nothing else. Each worker was then on a core for 20 to 46%
of the time, and waited for one for the rest. So it is the rule of [shared-core](shared-core.md) at work, and rightly: the other choice is a queue without bound. UDP has no SYN to give way first, so open flows lose packets too.

Nearly all the shedding came at 9, 15, 23 and 34 s, each time with two to four times the usual page faults. That fits the slots' indexes, which grow by half, and all at about the same moment. No profile was taken. The flood of SYNs did not dip in that minute.

## Review

An honest handshake outlived a move and a wait in a switch. By reading, one that is cut short is reset and never remapped, and a flooded slot ends any overdue flow once a switch is four leases late.

A second review replaced the limit of a third, as told above, and so the room for a drain is open again. The reserve stops the largest party first, which need not be the flood. That was only read.
A third read that mend. The autoscaler's 88% is the tier's mean at the highest `target_busy`, so a worker that is fuller than the rest can refuse a one-way service a little before the tier grows.
