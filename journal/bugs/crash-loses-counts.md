+++
status = "open"
severity = "low"
breaks = ["N132"]
harm = "lost data"
summary = "A node that crashes loses its last two seconds of traffic counts, and more if its host goes too while the log is down."
when = "An instance or a switch crashes."
effect = "`ferry traffic` lacks what that node had counted and the log did not have: a second or two, if it is an instance that starts again on its host. Otherwise it is all since the log last took a write. Nobody is billed too much."
remedy = "Stop instances with SIGTERM, which hands in their last counts."
+++

# crash-loses-counts: a node's last counts die with it

## How it showed
A review of the documents listed it. `docs/watching.md` has always said so.

## How much of it is a limit
In one run an instance gives a packet to its kernel, and its host then loses power. In another the power goes just before. The log and the other nodes have heard the same in both, and the right totals differ. So some total is wrong in one of the two, and Ferry errs by billing too little.

That shows that no total can be exact. It does not fix the size of the error, which is a choice: a node reports once a second, since each report is a write to the log. While the log is down there is nowhere to put the counts that outlasts the host, and packets must not wait for it.

An independent check accepted that for a host that loses power. But a process that crashes on a live host could keep its counts on that host, and then lose far less while the log is down. That part is a bug.

## Fix
It is mended in part. While the log is behind, each worker keeps a copy of what the log lacks in `/dev/shm`, and renews it with each report. The next process with that id on that host goes on from the copy, as a worker does after a fence.
What was in no batch yet is saved under the number of the next batch. If the log has that batch it has those counts too, so no copy is counted twice, however old.

## What is left
- A crash still loses what was counted since the last copy, or since the last two reports if the log is up. To lose nothing, the counters on the packet path would have to live in shared memory. That has not been tried.
- A switch keeps no copy. It counts only discards, which are not billed.
- An instance that does not start again on its host loses all that the log lacked, as one whose host has lost power must.

A node that was only frozen or cut off [loses nothing](restore-drops-bill.md).

## Tests
- `what_was_counted_while_the_log_was_down_outlasts_crashes` in `crates/protocol/src/accounting/kept.rs`
- `an_old_copy_adds_nothing_that_the_log_has` in `crates/protocol/src/accounting/kept.rs`
- The case `accounts:crash-with-log-down` in `tools/promises/cases/accounts.py`
- `an_instance_that_crashes_loses_none_of_its_counts` in `crates/sim/tests/races/accounts.rs`, which is expected to fail
