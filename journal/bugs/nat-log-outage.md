+++
status = "open"
severity = "medium"
breaks = ["D87"]
harm = "lost data"
summary = "A power cut, or a disk that falls 590,000 lines behind, loses NAT log lines."
when = "An instance's host loses power, or its disk falls about 590,000 lines behind one worker. Or a container is killed whole, and its `/dev/shm` goes with it."
effect = "The lines that were not on the disk are lost, or all that find no room. Those flows have carried traffic. `ferry who` reports that time as uncertain."
remedy = "Give the log a disk of its own, and a container a `/dev/shm` that outlasts it. Watch `ferry_worker_nat_log_errors_total` and `ferry_worker_nat_log_lost_total`."
+++

# nat-log-outage: a power cut or a very long stall loses NAT log lines

## How it showed
It is what is left of [nat-log-tail](nat-log-tail.md), by a reading of the code.

## Cause
A flow carries traffic before its line is on a disk, and memory is finite and does not outlast the power.

A spool that a restart left behind was a part of this, and is [mended](stranded-spool.md).

## What is a limit, and what is a choice
The claim is that no system both logs every flow that it carries and never makes a new flow wait for the log. The manual promises the second: no packet waits for the disk.

- **A stall.** Let every disk that the instance can reach take nothing, while new flows go on opening and closing. Each has addresses and times that its client chose, so their lines cannot be stored in less than some bits each.
  Memory is finite. So in time the instance must forget a line or refuse a flow. To refuse would keep all of D87, so to lose lines here is a choice, and not a limit.
- **A power cut.** Take the moment at which a flow's first packet leaves. If its line must be on a disk or on another host by then, the packet has waited for the log. If not, cut the power at that moment.
  All that survives is then the same as in a run without that flow.
- **A container that is killed with its `/dev/shm`** is the same case. The only memory that outlasts it is the page cache of the log's files, and a write to that can wait for the disk. On a sound disk it loses 10 ms of lines, and not a second.

So one of the two must give way. To wait would add a sync to every new connection, and let one full disk stop all of an instance's new connections.
Ferry keeps the traffic, counts the lines that a stall takes, and never gives a certain answer for a time whose lines may be missing.

To send each line to another host as well would narrow the gap but not close it, since the link to that host can be down at the same moment. It was not tried.

## Tests
- `so_it_is_however_long_the_stall` in `crates/node/src/nat_log/tests/spool.rs`, expected to fail
- `whatever_a_power_cut_takes_makes_no_answer_certain_and_wrong` in `crates/node/src/nat_log/tests/spool.rs`
