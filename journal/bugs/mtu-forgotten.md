+++
status = "mended"
+++

# mtu-forgotten: a short cut makes a worker forget a path's MTU

## How it showed
In an independent test, the tier had found that the path to a next hop carries 1,500 bytes and sends no ICMP. After an instance was cut off for 1.4 s, the narrow link dropped its large packets for 30 s and more.

## Cause
A next hop that answers no ping can confirm no size, so a silent one got the host's MTU. That also undid what probes had found, and the next search could be 30 s away.

## Fix
A silent next hop's MTU follows the host's upwards only if the two were equal. So a next hop that stops answering for good keeps the lower MTU.

## Tests
- `what_probes_have_found_outlasts_a_silence` in `crates/protocol/src/next_hop/mtu_search.rs`.
