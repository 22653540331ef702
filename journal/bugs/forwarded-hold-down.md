+++
status = "open"
severity = "low"
breaks = ["D11", "D12"]
when = "A pool port from 1536 up is forwarded for UDP while a server still sends to the last flow that had it."
effect = "That server's packets reach the forward's host, which may be another tenant's."
remedy = "Forward UDP from a port below 1536, or from an address outside the pool."
+++

# forwarded-hold-down: a new port forward ignores its port's hold-downs

## How it showed

By reading. `ferry vip add` refuses a port that a flow has, but not one whose flow has just ended. With `--force` it ends the flow itself, so a server that streams is sure to meet this.

## Cause

A hold-down is kept by the port's own slot. Packets to a VIP are steered by their source, so they reach another slot, which takes the old server for a new client.
TCP is safe, since only a SYN opens a flow.

## What would mend it

The forward could refuse UDP for `port_hold_down` after its port has left the pool, which would delay every such forward by two minutes, and not stop a stream.
Or the port's slot could report its held-down servers to the leader, for the table to carry. But hold-downs are stored only as digests.

## Tests

- `a_late_answer_to_a_port_that_has_just_been_forwarded_reaches_nobody` in `crates/flows/tests/slot/reaching.rs`, expected to fail
