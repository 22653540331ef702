+++
status = "mended"
+++

# stalled-stream: after a switch has stalled, a server's stream reaches another tenant

So is a stream that goes only to the stalled switch, while ports are short: see [silent-switch](silent-switch.md).

## How it showed
In the simulator. A frozen switch kept a flow past its timeout, and its stream passed all that time. When the switch woke the flow ended, its port went to a new client of that server, and so did the stream.

## Cause
The port was held for one timeout from the flow's deadline, which the stream's packets did not move.

## Fix
They move it now, by the fix of [listener-remap](listener-remap.md). A rule that noted such packets apart was tried first, and has been deleted.

## Cost
None of its own.

## Tests
`a_stream_that_passed_while_its_flow_was_kept_for_a_frozen_switch_reaches_no_other_client` in `crates/sim/tests/races/ports.rs`. That was the first reproduction, and it passes.

## Review
Only read.
