# late-orphan: an answer that waited in a switch bars its server for longer than a timeout

**Open.**

## How it showed
In [an audit of 30 minutes](../docs/audit.md#thirty-minutes-at-6c20f9a1), with seed 597890. A server's last replies to a dead owner's ping waited for 11 s in a switch that was cut off.
A new ping to that server was refused 12.9 s after the last of them was sent, where the timeout is 8 s.

## Cause
An [orphan](../docs/protocol.md#udp-and-echoes) is to bar its server until that has been silent for a timeout. The slot counts that from when it processes the packet, and not from when the packet reached the tier.
The simulator's checker counts likewise, and so does the audit for UDP. The audit knows no orphans among echoes, and so saw it.

## Fix
None was tried. A packet's age is never too small, and may be too great, so to count from its arrival could end the bar too soon and remap a flow in silence. That needs a least age too, which a worker does not work out.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_server_that_has_been_silent_for_a_timeout_is_not_barred_though_its_last_packet_has_waited` in `crates/flows/tests/slot/orphans.rs`.

## Known issue
After an instance dies, if a server's UDP or ping answers to one of its flows wait in a switch that is frozen or cut off, new flows to that server in that flow's slot are refused for one timeout from when the switch is back, and not from when the server fell silent. A client that tries again after that is served.
