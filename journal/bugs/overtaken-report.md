+++
status = "mended"
+++

# overtaken-report: a late report makes a worker with no lease pass for a successor

## How it showed
Seed 61091744 at ad4df48b: `1.0#6 lost its flows, though no other worker was in reach while it was not`. All three workers could send and not receive, so nobody could have inherited, and the fence should have waited for the network.

## Cause
A worker's reports can overtake each other, as they do when it has replaced a connection. The failure detector took each as the worker's present state. One that was over a second old said that its worker held a lease, and the leader fenced another worker at once.

## Fix
Each report has the worker's clock. One that is older than the latest shows only that the worker was heard.

## Tests
- `a_report_that_was_overtaken_makes_no_worker_a_successor` in `crates/protocol/tests/rules/coordinator.rs`
