+++
status = "open"
severity = "low"
harm = "refusal"
summary = "A client that calls a newly forwarded UDP port just after a failover is refused for as long as it keeps trying, and every other client for four minutes."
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

The other clients wait for the two timeouts in which a successor guards a paused stream. They waited for three if a second sender came to any port in the quarantine, since the slot then guarded all its ports for that sender.
But each port at which a sender is heard is noted anyway, so a held port now goes by its own note. A backend that has served another UDP VIP is still guarded for the third timeout in that case.

The case `forward-opens` had failed for another reason. It cut `timeouts.udp` to 5 s and left `timeouts.dns_ntp` at 10 s, so the wait that was taken for too many UDP timeouts was two of DNS. It now cuts both, has two early senders, and allows 17 s from the death.

## Cost

One log record for each such port. While any port is held, a packet for a held one takes two more searches of small sets. A move starts the watch afresh.

## Tests

- `a_forward_opens_for_all_but_those_who_have_sent_to_its_port_ever_since_a_failover` in `crates/flows/tests/slot/limits.rs`, and the case `forward-opens`
- Expected to fail: `a_client_that_keeps_trying_does_not_keep_a_forward_closed` in `crates/flows/tests/slot/limits.rs`
