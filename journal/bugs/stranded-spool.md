+++
status = "mended"
+++

# stranded-spool: a killed instance's last NAT log lines stay in memory

## How it showed
An independent test killed an instance whose disk was full, and restarted it at once. Its lines stayed in `/dev/shm` after the disk had room again, where a reboot would have lost them.

## Cause
The new instance looked for dead workers' spools only until one look had no error. It passed over the spool that the dead instance's child still held, and the child then failed on the full disk.

## Fix
An instance looks every ten seconds, for as long as it runs.

## Cost
Each worker's recovery thread lists `/dev/shm` that often.

## Tests
- `a_spool_that_is_let_go_after_the_next_instance_has_started_is_recovered` in `crates/node/src/nat_log/tests/spool.rs`
