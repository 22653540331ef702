+++
status = "open"
severity = "low"
harm = "refusal"
summary = "A client that calls a newly forwarded UDP port just after a failover is refused for as long as it keeps trying, and every other client for six minutes."
breaks = ["B16", "N40"]
when = "A port of the pool is forwarded during a successor's quarantine, and a client sends to it then and goes on."
effect = "The forward refuses UDP from that client's port. It refuses everybody's if there are over 256 such senders, or 2,048 in the tier."
remedy = "Forward a port below 1536. Have the client use another port, or pause for `timeouts.udp`."
+++

# forward-never-opens: a UDP port that was forwarded just after a failover stayed closed while a client kept trying

It now opens for all other clients.

## How it showed

In an independent test 4 of 8 forwards still refused a new client five timeouts later.

## Cause

The client cannot be told from a dead flow's server, and each of its packets held the whole port. A real server's endless stream did the same with no failover.

## Fix

The port's owner watches it for one `timeouts.udp`, and reports who has kept it held. The leader logs those senders. Switches then steer only their UDP to the port's slot, and all other UDP to the VIP. The port is released in full once all of them have fallen silent. This needs format 8.

## What is left

Those senders stay refused. Take one run in which a sender is a new client, and one in which it streams to a tenant's flow that died with the owner. The successor sees the same packets, and to pass them in the second run gives one tenant's stream to another.

The other clients also wait for too long. Since a successor guards a paused stream for two timeouts, the watch ends only after three, which is six minutes by default. Only two were agreed as the cost of that guard.
With timeouts of 5 s, the forward opened 24.7 s after the death at 89977c71, and after 14.7 s at 2c715550. The case `forward-opens` allows 22 s, one timeout more than it did, and **fails**. The watch could run during the guard's second timeout, which has not been tried.

## Cost

One log record for each such port. While any port is held, a packet for a held one takes two more searches of small sets. A move starts the watch afresh.

## Tests

- `a_forward_opens_for_all_but_those_who_have_sent_to_its_port_ever_since_a_failover` in `crates/flows/tests/slot/limits.rs`, and the case `forward-opens`
- Expected to fail: `a_client_that_keeps_trying_does_not_keep_a_forward_closed` in `crates/flows/tests/slot/limits.rs`
