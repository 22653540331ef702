+++
status = "mended"
+++

# slow-take-up: the router was taken to have a route before it must have had one

## How it showed
In independent tests, DNS sockets got other ports with no error.

| case | remapped |
| --- | --- |
| After an outage the router takes 12 s to use the switches again, and one of them gets an ARP request or a stranger's datagram meanwhile. | 200 of 200 |
| One of two switches restarts, and the other has SIGTERM 2 s after that is ready. The router takes 9 s to use the first. | 147 of 200 |
| Every switch is stopped by SIGTERM, or forgotten, and comes back 15 s later. | 200 of 200 |

## Cause
A slow router was allowed for only after a time in which no switch was ready, and only until any datagram came. With no switch in the table, a worker noted the loss only once one answered, when the flows had ended.

## Fix
A switch counts as a route from the router's hold time after it became ready, always. Only a tier's first switches count at once, since no flow can be older than they are. A worker that has no switch to ask notes the loss as it goes.

Two cases were mended later: [a brief loss of every link](brief-unplugging.md), and [a restore](restored-slow-router.md).

## Cost
After all switches have been down or stalled, or the only one has, idle flows and quarantines last for 33 s longer by default. Lower `timing.router_hold_time` to what the router takes.

## Tests
- `a_flow_outlasts_a_time_in_which_no_switch_is_ready` in `crates/sim/tests/races/lost_packets.rs`, and the two after it
- `a_flow_outlasts_a_time_in_which_the_table_lists_no_switch` in `crates/sim/tests/races/lost_packets.rs`
