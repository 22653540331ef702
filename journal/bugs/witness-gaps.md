+++
status = "open"
severity = "medium"
breaks = ["B4", "D102"]
harm = "wrong answer"
summary = "If the log and most switches are restored from snapshots during a partition, a slot can have two owners."
when = "The log and most witnesses are put back to before a failover, and a coordinator leads before it hears an instance that knows of the fence."
effect = "The fenced instance serves its old slots again, beside their new owners."
remedy = "Empty a switch's state directory when you restore its host."
+++

# witness-gaps: a log that is put back with its witnesses is led behind a partition

## Cause
A reading of the design found it. A witness's position is not checked against the workers. If the log and most witnesses are put back, or the log is from before it had any, and the coordinators hear no worker that knows better, one of them leads.
The switches join that log, and renew both the fenced worker and its successor. One switch's old directory may do the same harm if it returns within a lease of reporting a fence.

## What was tried
A worker counted no vote from an incarnation that its table ruled out, and a switch revived no successor whose inheritance it could not account for. The race below then passed. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).
It did nothing about the old leader's own renewals. For those, a witness that has just started could withhold its position until it has heard the workers. That has not been tried.

## Tests
- Expected to fail: `a_rewound_log_that_is_led_before_the_successor_is_heard_gives_no_second_owner` in `crates/sim/tests/races/old_copies.rs`
