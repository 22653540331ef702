+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "Health checks that are repeated during an overload can fail together, or be dropped by each change of configuration."
breaks = ["D17"]
when = "The tier sheds packets, so that checks are repeated. Then either the shedding ends while a backend is silent for one interval, or the configuration changes at least every 30 intervals."
effect = "One silent interval counts as three failures, and takes the backend out. Or a dead backend stays in for as long as the overload and the changes go on."
remedy = "End the overload."
+++

# retried-checks: repeated health checks are counted wrongly

## How it showed
By reading, in an independent check of the fix of [shed-checks](shed-checks.md). It has not been seen on real processes.

## Cause
In `crates/protocol/src/worker/vips.rs`, up to 30 repeats for one backend may wait, and all report in the same interval once the loss ends. A repeat is dropped if the configuration has changed since its check began.

## Tests
None has been written.
