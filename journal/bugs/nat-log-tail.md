+++
status = "mended"
+++

# nat-log-tail: a killed instance loses the NAT log's last lines

## How it showed
A reading of the manual, which admitted it. A killed worker lost its last 10 ms of lines, or all that waited for a stalled disk, and those flows had carried traffic. A stall also lost every entry beyond 65,536.
What a power cut or a far longer stall takes is still open, as [nat-log-outage](nat-log-outage.md).

## Cause
A worker sent a turn's packets first, and then put their entries in a queue in its own memory.

## Fix
A worker now records before it sends, and writes a copy of each line about a port to a spool in `/dev/shm`. A child of the instance writes what the log lacks as soon as the instance has ended, and the next instance does if the child could not.
A recovered file has no line that says which slots a worker had, so it names flows and makes no answer certain. Behind the queue there is a backlog of 524,288 entries.

These were rejected:

- **A mapped file in the log's folder** needs no recovery. But a store to such a page can wait for the disk, which no packet thread may do.
- **Holding packets until the scribe has written** makes open flows wait behind new ones. During a stall it must either stop traffic or give up.
- **A scribe in a process of its own** dies with the instance when a whole cgroup is killed.
- **The spool as the only queue** would save a copy, but a full `/dev/shm` would then lose the log of a sound disk.

## Cost
Only with the NAT log on. A worker encodes each line once more, and makes one more system call in a turn that opens or frees a port. That was not timed.
An instance has one more process. A spool has about a second of lines, and with the backlog it takes up to about 250 MB for each worker during a stall (worked out from their sizes).
A kill between the scribe's write and its note of that puts some lines in the log twice.

## Tests
- `every_flow_that_has_carried_a_packet_is_logged_though_its_instance_is_killed` in `crates/ferry/tests/commands/watching/ending.rs`
- `no_flow_is_missing_from_the_log_of_a_slow_disk` in `crates/node/src/nat_log/tests.rs`
- `just_the_lines_that_a_dead_worker_had_not_written_are_recovered_once` in `crates/node/src/nat_log/tests/spool.rs`, and those beside it
