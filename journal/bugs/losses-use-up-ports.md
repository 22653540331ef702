+++
status = "mended"
+++

# losses-use-up-ports: under endless short losses, ports were barred twice over, and all at once

## How it showed
An independent test had one switch's socket overflow for an instant in every timeout. Steady UDP to one server, which needed half of its ports, was refused altogether for four timeouts, again and again.

## Cause
It was a cost of the fix of [outage-remap](outage-remap.md). Idle flows piled up until no port was free, and then all gave way at once. Each port was guarded for a stream as if the last loss had been its packet, and the losses prolonged that guard once more.

## Fix
A flow that gives way leaves the note of its stream as it was, dated by its last packet. Losses prolong that note once. So the oldest kept flows have ports that are free the moment they give way.
Flows give way a quarter of the span of their ages at a time, oldest first, until the new flow fits.

## Cost
While the losses go on, a port serves the same server again after four timeouts and the router's hold time, where it takes two timeouts without them. Less would let a stream that had lost its packets [reach the next client](endless-loss.md).
So one address then carries 75 new flows a second to one server, and not 160. The test that was expected to fail asked for no such wait at all, and has been replaced.

## Tests
- `a_flood_prolongs_the_guard_of_a_stream_only_once` in `crates/flows/tests/slot/losses.rs`, and the two after it
