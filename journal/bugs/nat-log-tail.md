+++
status = "open"
severity = "medium"
breaks = ["D87"]
harm = "lost data"
summary = "A kill, a power cut or a stalled disk loses the NAT log's last lines."
when = "An instance is killed, its host loses power, or its disk falls 65,536 entries behind."
effect = "The last 10 ms of lines are lost, or the last second, or all that find no room. Those flows have carried traffic."
remedy = "Give the log a disk of its own, and watch `ferry_worker_nat_log_lost_total`."
+++

# nat-log-tail: flows that have carried traffic can be missing from the NAT log

## How it showed
The documents admit it. `ferry who` reports the time as uncertain, and never answers wrongly for it.

## Cause
A worker sends a flow's first packet without waiting for the disk. Its entry goes through a queue of 65,536 to another thread, which writes every 10 ms and syncs once a second.

## Fix
None has been built. Three were considered:

- **A queue in a mapped file** would outlast a killed process. But a store to such a page can wait for the disk, which no packet thread may do. On a tmpfs it would not, and the next process could write out what is left. That is the one to try first, and it does nothing for a power cut.
- **Holding a new flow's packets until its line is synced** would cover a power cut too, and add a sync to every connection's first packet.
- **Refusing new flows while the queue is full** would cover a slow disk. A full disk would then stop all new connections of that instance, so it must be the operator's choice.

## Cost
Not measured.

## Tests
- `no_flow_is_missing_from_the_log_of_a_slow_disk` in `crates/node/src/nat_log/tests.rs`
