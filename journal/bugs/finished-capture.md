+++
status = "open"
severity = "low"
breaks = ["D100"]
harm = "wrong answer"
summary = "A captured packet that is sent in UDP with no checksum may have its own checksum finished."
when = "An application sends a copy of a packet whose checksum was left to a card, such as a capture, in UDP with no checksum and as plain VXLAN."
effect = "The two bytes of the copy's checksum are changed to the right checksum."
remedy = "Leave the UDP checksum on, which is the default for sockets."
+++

# finished-capture: a copy of an unfinished packet is finished like a tunnel's

Found by reading, and shown on real processes.

## Cause

In one run a host has a VXLAN device with no UDP checksum, as many container networks do, and leaves the inner checksum to a card that its virtual link lacks. In another an application on that host sends the same bytes as data.
Linux tells them apart by a flag on the buffer, which neither a socket nor XDP is shown. The switch gets the same datagram from the same peer in both runs.
It finishes the first, since otherwise [the overlay carries no TCP](nested-overlay.md). So it changes the second.

It was first filed as a limit, and an independent check rejected that. A packet socket is shown the flag, and behind a real card the first run cannot happen. So finishing could be left to a setting for virtual links.

A datagram that has its own checksum is never changed, since that shows which of the two its sender meant. Nor is one in an edge bundle.

## Tests

Expected to fail: `a_copy_of_an_unfinished_packet_keeps_its_bytes_in_udp_with_no_checksum` in `crates/ferry/tests/commands/offload.rs`.
