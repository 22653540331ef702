+++
status = "open"
severity = "low"
breaks = ["D49"]
harm = "refusal"
summary = "After a failover, answers that waited in a silent switch bar their server for one more timeout."
when = "After a failover, a server's answers wait in a silent switch."
effect = "New UDP flows to that server are refused for one more timeout."
remedy = "None: a client that tries later is served."
+++

# late-orphan: an answer that waited in a switch bars its server for longer than a timeout

## How it showed
In [an audit of 30 minutes](../runs/audit-results.md#thirty-minutes-at-6c20f9a1), with seed 597890. A server's last replies to a dead owner's ping waited for 11 s in a switch that was cut off.
A new ping to that server was refused 12.9 s after the last of them was sent, where the timeout is 8 s.

## Cause
An [orphan](../../docs/design/after-failover.md#udp-and-echoes) is to bar its server until that has been silent for a timeout. The slot counts that from when it processes the packet, and not from when the packet reached the tier.
The simulator's checker counts likewise, and so does the audit for UDP. The audit knows no orphans among echoes, and so saw it.

## Fix
To count from the packet's arrival was tried, and remaps a flow in silence even if the age is exact. A server's later packets may go by other switches. Until the one that waited is seen, they pass for strays and leave no note.
So the slot cannot tell that the server has fallen silent, and only the longer bar covers them.
What is left to try is to count from the latest stray of that class in the whole slot. That needs a least age, and helps only a slot that has had no other strays.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_server_that_has_been_silent_for_a_timeout_is_not_barred_though_its_last_packet_has_waited` in `crates/flows/tests/slot/orphans.rs`.
`a_server_that_has_gone_on_sending_is_barred_though_its_first_packet_is_the_last_to_be_seen`, beside it, fails if the bar counts from arrival.

## Known issue
After an instance dies, if a server's UDP or ping answers to one of its flows wait in a switch that is frozen or cut off, new flows to that server in that flow's slot are refused for one timeout from when the switch is back, and not from when the server fell silent. A client that tries again after that is served.

## The conditions in full
After an instance dies, if a server's UDP or ping answers to one of its flows wait in a switch that is frozen or cut off, new flows to that server in that flow's slot are refused for one timeout from when the switch is back, and not from when the server fell silent. A client that tries again after that is served.
