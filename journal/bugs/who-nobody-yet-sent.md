+++
status = "mended"
+++

# who-nobody-yet-sent: a packet left from a port that the NAT log called free

## How it showed
An independent test killed a flow whose first packet waited for a slow sync. The packet left 0.7 s later, and for that moment `ferry who` said that nobody had the port.

## Cause
The packets that wait for the log were sent once their line was on the disk, whether or not their flow had ended.

## Fix
They are dropped if it has, and counted as `flow_ended`.

## Cost
None.

## Tests
- `flows_that_end_while_they_wait_for_their_lines_send_nothing` in `crates/sim/tests/races/moves/nat_log.rs`
