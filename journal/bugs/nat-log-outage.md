+++
status = "open"
severity = "medium"
breaks = ["D87"]
harm = "lost data"
summary = "A power cut, or a disk that falls 590,000 lines behind, loses NAT log lines."
when = "An instance's host loses power, or its disk falls about 590,000 lines behind one worker. Or a container is killed whole, and its `/dev/shm` goes with it. Or an instance is killed on a full disk and restarted at once."
effect = "The lines that were not on the disk are lost, or all that find no room. Those flows have carried traffic. `ferry who` reports that time as uncertain."
remedy = "Give the log a disk of its own, and a container a `/dev/shm` that outlasts it. Watch `ferry_worker_nat_log_errors_total` and `ferry_worker_nat_log_lost_total`."
+++

# nat-log-outage: a power cut or a very long stall loses NAT log lines

## How it showed
It is what is left of [nat-log-tail](nat-log-tail.md), by a reading of the code.

## Cause
A flow carries traffic before its line is on a disk, and memory is finite and does not outlast the power.

An independent test also found a spool left behind. A successor that starts while the dead instance's child still holds the spool does not look again, and the child then fails on the full disk.
Those lines stay in `/dev/shm` until the next restart, and a reboot loses them. The successor should keep looking. That has no test yet.

## Fix
None keeps all of D87, which also says that a worker never waits for the log.

- **A stall.** While the disk takes nothing, each new flow adds a line that only memory holds. Any bound is reached in time. The worker must then lose a line or refuse a flow, and to refuse would let one full disk stop all of an instance's new connections.
- **A power cut.** If a first packet leaves before its line has been synced or has left the host, the power can fail between the two. To wait would add a sync to every new connection, and turn each stall into an outage.

To send each line to another host as well would narrow both, and was not tried. That host would need a disk for the log, and the link to it can be down at the same moment.

## Tests
- `so_it_is_however_long_the_stall` in `crates/node/src/nat_log/tests/spool.rs`, expected to fail
- `whatever_a_power_cut_takes_makes_no_answer_certain_and_wrong` in `crates/node/src/nat_log/tests/spool.rs`
