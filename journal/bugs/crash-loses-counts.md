+++
status = "open"
severity = "low"
breaks = ["N132"]
harm = "lost data"
summary = "A node that crashes loses the traffic counts that the log did not yet have."
when = "An instance or a switch crashes."
effect = "`ferry traffic` lacks what that node had counted and the log did not have: a second or two, or all since the log last took a write. Nobody is billed too much."
remedy = "Stop instances with SIGTERM, which hands in their last counts."
+++

# crash-loses-counts: a node's last counts die with it

## How it showed
A review of the documents listed it. `docs/watching.md` has always said so.

## How much of it is a limit
In one run an instance gives a packet to its kernel, and its host then loses power. In another the power goes just before. The log and the other nodes have heard the same in both, and the right totals differ. So some total is wrong in one of the two, and Ferry errs by billing too little.

That shows that no total can be exact. It does not fix the size of the error, which is a choice: a node reports once a second, since each report is a write to the log. While the log is down there is nowhere to put the counts that outlasts the host, and packets must not wait for it.

An independent check accepted that for a host that loses power. But a process that crashes on a live host could keep its counts on that host, and then lose far less while the log is down. That part is a bug.

A node that was only frozen or cut off [loses nothing](restore-drops-bill.md).

## Tests
- `an_instance_that_crashes_loses_none_of_its_counts` in `crates/sim/tests/races/accounts.rs`, which is expected to fail
