+++
status = "mended"
+++

# full-socket: flows behind a frozen switch were remapped once its socket was full

## How it showed
100 DNS flows sent twice a second through a switch that was frozen for 12 s. With no other traffic, none was remapped. With 100,000 other packets first, the socket kept 29,127 of those and none of the flows' own, and all 100 got new ports afterwards.

## Cause
The watermark waited for the packets in the socket, and not for those that the kernel had dropped. As soon as the socket was empty, the flows had been idle for over twice their timeout.

## Fix
A switch that wakes and finds that its host has dropped packets reports those as still waiting, for the longest timeout that can have run out during the stall. At the defaults that is the 5 s of DNS.
The stall counts for no longer than the router's hold time, so new flows are kept out for no longer than beside a dead switch.
A quarantine that is in force lasts through that time too. Two of 200 seeds with long faults showed it, and the simulator now allows for it after such an overflow.

A switch that runs and is overloaded holds nothing back. Its losses are those of a full link, and a flood could otherwise keep every flow of the tier from ending.

## Tests
- `flows_whose_packets_a_frozen_switchs_full_socket_drops_keep_their_ports` in `crates/sim/tests/races/dead_switch.rs`
