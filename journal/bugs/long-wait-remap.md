+++
status = "mended"
+++

# long-wait-remap: a UDP flow whose packets wait through a long fault comes back on another port

UDP has since stopped giving way when ports or room run short: see [silent-switch](silent-switch.md).

## How it showed
An instance was cut off from the switches, or a switch was frozen, while clients went on sending. After the flows' timeout and 8 s more, half or all of them came back with another port
or backend, and no client was told. On ports 53 and 123, 15 s was enough.

## Cause
The watermark was never more than four leases behind, since a switch may be dead. So the flow ended, and its own waiting packet opened a new one.

## Fix
The watermark has no bound now. The old bound is only the worker's *patience*: an overdue flow gives way after it if its slot has no port for a new flow or is flooded with SYNs, or its worker has over a quarter of
its `max_flows`. It is a quarter because overdue flows count against a drain too. A UDP packet that reached the tier before the timeout of a flow that gave way opens no flow in that slot, and is refused.

To refuse such packets and keep the bound was tried first. The clients were told, but their flows still ended though nobody had died. It also kept every port a second longer.

## Cost
Reasoned, not measured. While a listed switch is silent, or a worker hears no leader, idle flows do not end. They take memory, up to a quarter of `max_flows`, and count in `ferry status`. A UDP client that reuses its
port keeps its old backend, even a retired one, and the NAT log shows ports as held for longer. `ferry forget` ends that for a dead switch. Once flows have given way, a new flow whose first packet waited as long is refused too.

## Tests
- `a_flow_lives_on_while_its_packets_wait_in_a_frozen_switch`, `a_flow_lives_on_while_its_packets_wait_for_an_owner_that_is_cut_off_from_the_switches` and
  `a_flow_lives_on_behind_a_frozen_switch_though_its_room_is_wanted` in `crates/sim/tests/races/remaps.rs`.
- `closed_tcp_gives_its_port_to_a_new_flow_once_the_workers_timeout_is_over` in `crates/flows/tests/slot/overdue.rs`.
- The simulator's checker now counts a UDP flow as alive from what its ends sent.

On the shipped program, after a cut of 16 s and after a freeze of 16 s, none of 200 flows changed, none was refused, and all 8,400 packets passed.
Nor did any of 100 change after a cut of 135 s, at the default timeout.

## Review
With the old bound planted again, the simulator's checker alone reports the remap, and without its new rule it does not: `the_checker_accepts_what_comes_out_after_a_long_freeze` and its mutant keep that so.
