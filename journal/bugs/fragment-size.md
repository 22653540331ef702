+++
status = "mended"
+++

# fragment-size: fragments left larger than they came

## How it showed

A tenant fragmented to 1,100 bytes, since its path dropped anything larger in silence. Ferry sent pieces of up to 1,444, and none of three datagrams arrived.

## Cause

The switch forgot the fragments' size when it joined them, and the worker cut by the route's MTU.

## Fix

From format 9 on the switch tells the worker the largest fragment's size, in [a trailer](../decisions/in-a-cards-place.md#keeping-the-size-of-fragments), and no piece is larger. That is Linux's rule.
UDP with no checksum gets one before it leaves a shared address in fragments, since its server could join two tenants' pieces.

Three kinds of packet have no trailer. One of 576 bytes or less is taken to fit every link. IPv6 leaves in fragments of 1,280 bytes, which every link carries. And one of the eight largest sizes, just under 65,000 bytes, has no room.

## Cost

A worker compares the last six bytes of each packet of over 576 bytes, twice. That was not timed. Shorter packets pay nothing on the fast path.

## Tests

- `no_fragment_leaves_larger_than_those_that_came` in `crates/ferry/tests/commands/offload.rs`
- `fragments_keep_their_size_and_no_trailer_leaves` in `crates/protocol/tests/rules/hand_overs.rs`
