+++
status = "mended"
+++

# one-way-narrow: no slot moves to an instance whose way back is narrow

## How it showed
In an independent test, the paths from a spare carried 1,500 bytes, and those to it 8,900. `ferry scale` was rolled back after 30 s, with every move aborted.

## Cause
The worker that dials limits a connection's segments, and went by its own path. So the destination's half of the TLS handshake was lost at every dial.

## Fix
A worker that has heard nothing from a peer since it last dialed asks for segments that fit any path.

## Cost
The first move waits for one handshake to time out. A connection that follows a failed dial keeps its small segments for as long as it lasts.

## Tests
- `slots_move_to_an_instance_whose_way_back_is_narrow` in `crates/ferry/tests/commands/narrow.rs`.
