+++
status = "mended"
+++

# fragment-size: fragments left larger than they came

## How it showed

A tenant fragmented to 1,100 bytes, since its path dropped anything larger in silence. Ferry sent pieces of up to 1,444, and none of three datagrams arrived.

## Cause

The switch forgot the fragments' size when it joined them, and the worker cut by the route's MTU.

## Fix

From format 9 on the switch tells the worker the largest fragment's size, in [a trailer](../decisions/in-a-cards-place.md), and no piece is larger. That is Linux's rule.

Two kinds of packet still go by the route's MTU. One of 576 bytes or less is taken to fit every link, and if it is hairpinned has no hash to keep its fragments apart. One of the eight largest sizes, just under 65,000 bytes, has no room for a trailer.

## Tests

- `no_fragment_leaves_larger_than_those_that_came` in `crates/ferry/tests/commands/offload.rs`
