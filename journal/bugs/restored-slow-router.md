+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "A restored tier's quarantine runs while the router has yet to take its switches up."
breaks = ["B13"]
when = "A tier is restored, and the router takes longer to use its switches than is left of the quarantine when a lost flow next sends. With the default timeouts that needs a flow which sends less often than every 95 s or so."
effect = "That flow gets another port or backend with no error."
remedy = "Have the router take a switch up again promptly."
mechanism = "Ports, lookups and their quarantine"
+++

# restored-slow-router: a restored tier's switches count as its first routes

This is part of what is left of [slow-take-up](slow-take-up.md).

## How it showed
In an independent test with timeouts of 10 s, the router took 25 s to use a restored tier's switches. 200 and 151 of 200 UDP sockets got other ports with no error. None did when the log survived the same power cut.

## Cause
A switch counts as a route at once if it has seen a table that never had voters (`crates/protocol/src/switch/renewals/state.rs`). A restore resets the voters, though older flows exist.

## A fix to try
Leave restored tiers out of that rule. Their refusals would last 33 s longer.

## Tests
None has been written yet.
