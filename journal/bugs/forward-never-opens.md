+++
status = "open"
severity = "medium"
harm = "refusal"
summary = "A UDP port that is forwarded just after a failover stays closed while a client keeps trying."
breaks = ["B16"]
when = "A port of the pool is forwarded during a successor's quarantine, and a client sends to it then and goes on."
effect = "The forward refuses all UDP for as long as that client keeps trying."
remedy = "Forward a port below 1536, or silence that client for `timeouts.udp`."
+++

# forward-never-opens: a UDP port that is forwarded just after a failover stays closed while a client keeps trying

## How it showed

In an independent test 4 of 8 forwards still refused a new client five timeouts later.

## Cause

The client cannot be told from a dead flow's server, and each of its packets holds the whole port.

## Fix

None yet. The port could be released for all but the noted senders. Their packets then go to other slots, so the table would have to list them.

## Tests

- `a_client_that_keeps_trying_does_not_keep_a_forward_closed` in `crates/flows/tests/slot/limits.rs`
