+++
status = "limit"
harm = "wrong answer"
summary = "If the router is slower than `timing.router_hold_time` to leave a silent switch, a live flow can be ended and get another port."
severity = "medium"
breaks = ["B6", "B16", "D49", "D52", "N120"]
when = "A switch is silent, and ports or room run short or an instance dies."
effect = "New UDP is refused for up to the router's hold time and a timeout: 44 s for DNS. After a death, a client that tries again is admitted sooner. If the router is slower than the setting says, a live flow can be ended. Both its ends then get an ICMP error."
remedy = "Set `timing.router_hold_time` to what your router takes."
+++

# router-hold: a silent switch costs new flows until the router has left it

## Why no system could do better
Take two runs. In one a switch dies. In the other it freezes, and the router sends it every packet of each open flow for the hold time H. The flows' next packets come through another switch just under a timeout T later.
Until H + T every other node sees the same in both runs, so it does the same. If it gives a new flow a port that it has no other way to spare, then in the second run it has ended a live flow or given one port to two.
So it must refuse, in both runs. The same goes for room, and for a successor, which cannot tell a new packet from one of the dead owner's flows.

Now let the router in the second run never leave. The two runs then look the same for ever. Either one dead switch stops new flows for good, or at some time a live flow ends and its port serves another.
So some bound on the router must be assumed, and a router that breaks it can cost a flow its life.

What a system can do is to say so. A slot that gives up a UDP flow or an echo sends an ICMP error to both ends, and ends no more flows than it has room to announce. A TCP connection is reset at its next segment.
An end that ignores the error is treated like any other whose flow has ended.

If the flow's owner has died too, nobody can announce it. That is [slow-router-remap](slow-router-remap.md).

This covers only a switch that fails its health check. One that stays ready behind a partition is [a bug](partition-remap.md).

## Tests
- `both_ends_of_a_flow_that_is_given_up_are_told` in `crates/flows/tests/slot/overdue.rs`, and `the_client_of_a_flow_that_a_slow_router_costs_its_port_is_told` in `crates/sim/tests/races/dead_switch.rs`
- The second run: `flows_whose_packets_go_to_a_frozen_switch_for_the_whole_hold_time_keep_their_ports` in `crates/sim/tests/races/dead_switch.rs`
- The first, expected to fail: `no_new_udp_is_refused_within_the_hold_time` in `crates/sim/tests/races/dead_switch.rs`
- Expected to fail, since a switch that exits unheard as it joins looks just like one that froze with its first packets: `nor_does_one_whose_withdrawal_is_lost` in `crates/sim/tests/races/switches.rs`
