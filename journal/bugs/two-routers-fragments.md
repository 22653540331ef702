+++
status = "mended"
mechanism = "The edge"
+++
# two-routers-fragments: fragments that come by two outside routers are never joined

## How it showed
In an independent test at 2c715550, two outside routers each sent one fragment of a datagram to the same switch. 0 of 20 datagrams arrived, in three runs of three. By one router all did.

## Cause
The key in `crates/protocol/src/switch/fragments.rs` has the peer, so that one tenant's host cannot add to another's packets. The documents ask only that fragments reach one switch.

## Fix
On the outside, fragments are joined whichever peers bring them, if each of those may send for their source. Inside, the peer is still part of the key.

## Cost
None.

## Tests
- The case `two-routers` in `tools/promises/cases/outside_routers.py`
