+++
status = "mended"
+++

# brief-unplugging: a switch that stays ready through a brief loss of its link counted as a route throughout

It was left over from [slow-take-up](slow-take-up.md).

## How it showed
In an independent test the links were down for 1.4 s. The router left after 1 s, and took 14 s to come back. 183 of 200 DNS sockets got other ports with no error. None did when the links were down for 2 s.

## Cause
A switch began the router's hold time afresh only when it had been unready or had stood still. It did not know whether it had been on the network.

## Fix
A switch counts as a route only once it has been ready, running and on the network for the router's hold time ([the decision](../decisions/idle-time.md#whether-the-router-has-a-route)). It watches its host's links, so it knows of a loss of the carrier however brief.
It also begins afresh when nothing has come from the edge or from another host's worker for 1.25 s, which shows a fault beyond its own link. The test above then had no socket remapped.

A fault beyond the link that is shorter than that shows on no node, and counts as loss in the network.

## Cost
After every switch has had such an interruption, idle flows and quarantines last for 33 s longer by default, as after a stall. Those flows give way to new ones. Each switch has one more thread, which sleeps until a link changes.

## Tests
- `the_router_is_waited_for_after_a_brief_cut_of_every_switch_from_the_network` in `crates/sim/tests/races/lost_packets.rs`, and the two after it
- `it_sees_each_loss_of_the_carrier_at_its_address_and_none_at_a_containers_device` in `crates/node/src/sys/carrier.rs`
