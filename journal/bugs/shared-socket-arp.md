+++
status = "open"
severity = "low"
breaks = ["B9", "D45"]
harm = "lost packets"
summary = "An instance that is out of descriptors can lose or reorder packets while its host waits for ARP."
when = "An instance has more paths to next hops than half its limit on descriptors, and the host loses a link address, as it does when its carrier drops."
effect = "On the paths that have no socket of their own, the kernel drops what exceeds `unres_qlen_bytes` until ARP is answered, and no counter shows it. The rest may be overtaken."
remedy = "Raise the instance's limit on descriptors to ten times its workers times its next hops."
+++

# shared-socket-arp: paths that share a socket do not wait for ARP

## Cause
This is what is left of [changed-core](changed-core.md) and [link-flap](link-flap.md), by a reading of the code. A path learns that the link address is known when its socket has emptied. One dead next hop would keep a shared socket from ever doing that.

## Fix
None has been tried. It would take asking the kernel which neighbour each path uses, and following that entry's state.

## Tests
Expected to fail: `so_it_is_for_a_path_with_no_socket_of_its_own` in `crates/node/src/driver/egress/tests.rs`.
