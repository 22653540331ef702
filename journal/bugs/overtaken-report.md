+++
status = "open"
severity = "low"
breaks = ["D47"]
harm = "outage"
summary = "A report that arrives late can have an instance fenced though nobody can take its slots."
when = "Every instance can send but not receive, and one's report overtakes an earlier one. One seed of 30,000 has shown it."
effect = "An instance's connections are ended, where the failover should have waited for the network."
remedy = "None: clients connect again."
+++

# overtaken-report: a late report makes a worker with no lease pass for a successor

## How it showed
`cargo run --bin simulate replay 61091744` at ad4df48b: `1.0#6 lost its flows, though no other worker was in reach while it was not`.

## Cause
A worker's reports can overtake each other, as they do when it has replaced a connection. The failure detector takes each as the worker's present state. One that was over a second old said that its worker held a lease, and the leader fenced another worker at once.

## Fix
Commit 1b6dcd0b has a fix and its test: a report that is older than the latest shows only that the worker was heard. It was taken out with the fix of [witness-gaps](witness-gaps.md), since the two had been tested only together.
