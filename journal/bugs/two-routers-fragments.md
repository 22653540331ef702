+++
status = "open"
severity = "low"
breaks = ["N51"]
harm = "lost packets"
summary = "A packet is lost if its fragments reach one switch by two different outside routers."
when = "The fragments of one packet from outside come through different routers."
effect = "The packet is dropped, and its fragments are counted as `fragment`."
remedy = "Have the routers upstream choose paths by addresses alone."
mechanism = "The edge"
+++
# two-routers-fragments: fragments that come by two outside routers are never joined

## How it showed
In an independent test at 2c715550, two outside routers each sent one fragment of a datagram to the same switch. 0 of 20 datagrams arrived, in three runs of three. By one router all did.

## Cause
The key in `crates/protocol/src/switch/fragments.rs` has the peer, so that one tenant's host cannot add to another's packets. The documents ask only that fragments reach one switch.

## A fix to try
Leave the peer out of the key on the outside, where any router may send for any source.

## Tests
- Expected to fail: the case `two-routers` in `tools/promises/cases/outside_routers.py`
