+++
status = "mended"
+++
# killed-flow-late: `ferry who` was certain of a port while a killed flow's packets could still leave from it

## How it showed
By reading, and then in a test of the log's reader. It has not been shown on real processes.

## Cause
A flow that is killed, or loses its route, frees its port at once, and the NAT log says so. But its translated packets may wait up to six seconds for a move's order, and five for a slow link.
`ferry who` gave such a packet to nobody, or to the port's next flow, and called that certain.

Their answers reach no other client. The port is held down towards the same remote end for two minutes.

## Fix
For 11 s after the tier has ended a flow, `ferry who` names that flow too, and exits with 3. To drop the waiting packets would lose packets that had been accepted, and those in the kernel's queue cannot be taken back.

## Cost
An answer about those 11 s is no longer certain. A worker that stands still within them, and is not replaced, may send later still.

## Tests
- `a_flow_that_was_killed_is_named_too_while_its_packets_may_still_leave` in `crates/node/src/nat_log/tests.rs`
