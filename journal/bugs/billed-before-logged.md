+++
status = "mended"
mechanism = "The NAT log"
+++

# billed-before-logged: a tenant was billed for packets that waited for the NAT log and never left

A packet is counted when it is translated. A new flow's packets then wait for its line in the NAT log, and are refused if the disk stalls.
An independent check stalled a disk for 2.5 s. Of one tenant's packets 31,586 came out and 32,399 were counted, and its discards lacked the other 813.

To take a refused packet off the count would make a total fall, perhaps on another worker than the one that had counted it. So a packet is now taken off when it begins to wait, before any report has it, and counted again when it leaves.

## Tests
- `a_packet_that_waits_is_billed_once_it_has_left_and_never_if_it_is_refused` in `crates/sim/tests/races/moves/nat_log.rs`
