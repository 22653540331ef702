+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "Fragments can leave larger than they came."
when = "A host sends small fragments because its path drops larger packets in silence."
effect = "The tier joins them and cuts by the route's MTU, so the datagram never arrives."
remedy = "Give the route an `mtu` that the whole path carries."
+++

# fragment-size: fragments leave larger than they came

## How it showed

A tenant fragmented to 1,100 bytes, since its path dropped anything larger in silence. Ferry sent pieces of up to 1,444, and none of three datagrams arrived.

## Cause

The switch forgot the fragments' size when it joined them, and the worker cut by the route's MTU.

## Fix

Commits ffd0cd19 and af424604 have one: the switch tells the worker the largest fragment's size. They also give UDP with no checksum one before it leaves a shared address in fragments.
They were taken out with the fix of [small-mss](small-mss.md).

## Tests

- `no_fragment_leaves_larger_than_those_that_came` in `crates/ferry/tests/commands/offload.rs`
