+++
status = "mended"
+++

# who-short-dead-file: `ferry who` took a short copy of a dead instance's file for the whole

## How it showed
An independent test copied an instance's file four seconds before its death. Just after the failover the whole logs named its flow, and the archive said that nobody had the port.

## Cause
Any end of a file was taken for the death of its worker.

## Fix
The time from a file's end to the failover is a gap, unless a line shows that it is none. A fenced worker already wrote such a line. For a killed one, the process that recovers its spool now writes a `died` line, with the time of the last line that the worker wrote. A copy is whole if it ends with that line.

A bound on the time to the failover would only have narrowed the error: a copy that is half a second short looks like a failover that took half a second longer.

## Cost
After a power cut, or the death of an earlier release's instance, there is no such line. For the two minutes after that failover, `ferry who` then exits with 3 for all of that instance's ports, and still names the flows that it knows.

## Tests
- `only_a_copy_that_has_a_dead_workers_last_line_shows_that_no_flow_died_with_it` in `crates/node/src/nat_log/tests/spool.rs`
