+++
status = "open"
severity = "medium"
breaks = ["B16", "D49", "P39"]
harm = "refusal"
summary = "After a failover, a backend of two VIPs that keeps sending to a dead flow can bar its client for ever."
when = "An instance dies, and a backend goes on sending UDP to one of its flows. That backend has served two VIPs and is its VIP's only one, or the client came through the NAT."
effect = "That client's new flows from the same port are refused."
remedy = "Have the client use another port, or stop the sender."
+++

# endless-orphan: after a death, a UDP server that never stops sending is barred for ever

Most of it is mended. A client that tries again from the same port [comes back after a second](../decisions/refuse-once.md), even to a backend that never stops, if that has had no other VIP. The text below is from before that.
What is left is a backend of two VIPs, and a slot that has not been clean since a restore or an upgrade, or for four deaths.

## How it showed
In a slot alone. Both ends of a tunnel have fixed ports, and send every 25 s. Their owner dies. Seven hours later the client is still refused, though it has been told a thousand times. On the shipped program, with a timeout of 4 s, none of 2,000 such clients came back.

## Cause
It came with the fix of [listener-remap](listener-remap.md). An heir opened no flow that could be an [orphan](crowded-stream.md) until that one's server had been silent for a timeout. It cannot tell which client was the
orphan's, and did not remember whom it has told. Before, such a client came back after two minutes, and one that only listened was silently remapped, which is worse.

## Fix
After its quarantine, a slot holds down each port to which an orphan sends, and remembers for a timeout each client that it refuses for one, by two digests, since a chance match would remap a client.
From a second later that client may open its flow, on another port or with another backend. Nobody is let in until every orphan's packet for a whole timeout has come to a port that is held down.
So a tunnel is back two timeouts after the death.

Anyone can cause such notes, so they are bounded, for each kind of flow: 4,096 ports until the slot's next death, or as many as the slot has public ports if that is more, and 4,096 refusals in each timeout. One owner cannot have had more translated flows than ports. Forged orphans and those of several deaths can still be too many, and to forget one could send its packets to another client.
So the slot then notes just the orphan's port, of which there are only so many, and gives it to no flow whose server has an orphan. A forger who sends to every port still bars those servers. He could do that in any case by sending in their names, which no heir can tell from true orphans.

Backends send to their clients' ports, which have no such bound. A slot notes as many of those as it has room for flows, and beyond that it refuses as before.

Such a client never gets the backend that still sends to it. That backend's packets do not name their VIP, so the old stream could seem to come from another VIP.

### Why a VIP with one backend has no fix yet
If the backend serves two VIPs there is none. Take two runs, in which the dead flow was to the one and to the other. The backend's packets are the same in both, and so is the client's new packet to the first VIP.
So an heir that lets it in passes the second VIP's stream under the first one's address, in the second run. That is the test which is expected to fail.
An independent reading found a way round this argument. The successor sees the port to which the old stream goes, so it could show the backend another port for the new flow, as it [already does](../../docs/design/balancing.md#two-vips-with-one-backend) for a client of two VIPs. That was not built.

To let the client in if that backend serves no other VIP is not sound. A flow keeps its backend when the configuration changes, so the backend may have been another VIP's when the stream began. The heir sees the same packets and the same configuration
either way, and would pass the other VIP's stream under this one's address. A fix needs the log to remember which VIPs each backend has ever served. That was built in 607dd8c3 and 3267a22b, and undone.
A tier that is founded anew trusted its empty list while the old tier's backends still sent, so the fix had turned a refusal into a rare wrong answer. A reading of the code found that.

## Cost
Reasoned. For each of the three kinds of flow, up to 260 kB more in a slot, and 9 bytes for each of its public ports beyond 4,096. A forger can cause all that after a death, and `max_flows` does not count it.
It is 27 bytes a port, where a flow's record has 59: at Harborline, with 1,024 slots, the ports' notes can take 650 kB in a slot, or 17 MB for one dead instance. Beyond the bound it can be twice that. Backends can cause 9 bytes for each flow of the slot's room, for each of two kinds. There is a new field in its state. While an orphan lives, every new flow to its server in that slot is refused for a second first.

## Tests
- `a_client_that_has_been_refused_gets_a_new_flow_though_its_server_never_stops`, `so_does_the_client_of_a_vip_with_another_backend`, `each_client_of_that_server_is_told_first_and_given_time_to_hear_it`,
  `a_client_that_is_let_in_gets_no_port_to_which_an_orphan_sends`, `clients_are_let_in_beside_five_thousand_orphans` and `none_is_let_in_while_such_a_port_may_be_unknown` in `crates/flows/tests/slot/orphans.rs`.
- `clients_are_let_in_beside_more_orphans_than_the_slot_has_ports`, `nor_does_it_get_one_whose_orphan_could_not_be_told_apart` and
  `a_vips_clients_are_let_in_beside_as_many_orphans_as_the_slot_has_room_for_flows_and_no_more` in `crates/flows/tests/slot/orphans.rs`.
- Expected to fail: `so_does_the_client_of_a_vip_that_has_only_one` in `crates/flows/tests/slot/orphans.rs`.

On the shipped program all 500 tunnels of `orphans` and all 200 clients of `orphans:balanced` came back, none was silently remapped, and no packet reached another tenant.

## Known issue
After an instance dies, a UDP server that goes on sending to one of its flows gets no new flows in that flow's slot for two timeouts, and after that only from clients that are refused and try again from the same port. Even those stay barred if the sender is their VIP's only backend, if backends send to more such flows than the slot has room for, or if a forger sends to every port of the slot. Have the client use another port, or keep the sender silent for `timeouts.udp`.

## Review
The review of listener-remap found it. The fix was read against a second death, a move, a frozen switch and full notes, and no remap or misdelivery was found.
A client counts as told once its refusal has been sent, as in any quarantine: one whose host drops ICMP comes back on a new port unaware.

The bound was 4,096 for any slot at first. `none_is_let_in_while_such_a_port_may_be_unknown` overflowed that with 5,000 streams, and now has forged ones before the same 5,000.
A second reader found that as strict: with 58,000 forged ones in place of 63,000 every client is let in, so it is the bound that keeps them out. That is `and_beside_forged_ones_too_while_all_have_room` in `crates/flows/tests/slot/orphans.rs`.
It and the test of five thousand fail with the old bound. `orphans` and `orphans:balanced` held again.

Once a port could be noted alone, that case of 63,000 let its clients in. It is now `nor_does_it_get_one_whose_orphan_could_not_be_told_apart`, and still asks that no old stream reach any of them.
A second reader found that as strict: the ports that the old case called unknown are now noted, and the refusal for want of notes is still asked of backends' orphans. No way to a wrong client was found, by reading.
An earlier build would ignore a port that is noted alone, so the state has format 4.

## The conditions in full
After an instance dies, a UDP server that goes on sending to one of its flows gets no new flows in that flow's slot for two timeouts, and after that only from clients that are refused and try again from the same port. Even those stay barred if the sender is their VIP's only backend, if backends send to more such flows than the slot has room for, or if a forger sends to every port of the slot. Have the client use another port, or keep the sender silent for `timeouts.udp`.
