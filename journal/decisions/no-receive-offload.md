# No receive offload at the edge

## The problem

With `UDP_GRO`, a run of VXLAN datagrams and one datagram whose inner UDP packet is still to be cut reach a socket in the same form. The switch guessed from the inner packet, and [a tenant could make it guess wrong](../bugs/smuggled-vni.md) either way.

## The options

| option | verdict |
| --- | --- |
| A stricter guess | The tenant chooses the segment size and every byte after the first header, so it can make either reading look right. |
| Accept a run only if all its pieces have one VNI | Tenants may share a VNI, and an honest run may have several. |
| Ask the kernel | It knows by a flag on the buffer, which no control message and no socket filter shows. |
| Turn the option off at the first datagram of plain VXLAN | Runs that are already queued would then come with no segment size, as one datagram. |
| A second socket with the option, to which a filter steers edge bundles | Safe, since a peer writes a bundle's first bytes. But the switch would have to merge two sockets by time to keep a flow's order. |
| A setting that promises only bundles | Safe too, but it is one more thing to get right, for the gain below. |
| **Never set the option** | Chosen. The kernel cuts both kinds, and the switch loses code. |

## What it costs

One thread sent runs over loopback and read them back, with the option and without, three times each in turn. These are the medians of processor time for a datagram, in ns.

| datagrams in a run | with | without |
| --- | --- | --- |
| one of 86 bytes | 4,464 | 4,533 |
| 32 of 86 bytes | 140 | 1,021 |
| 44 of 1,472 bytes | 232 | 1,258 |
| one bundle of 8,852 bytes | 5,180 | 5,252 |
| seven such bundles | 1,610 | 2,709 |

So a datagram that came in a run costs about 1 µs more, and one that came alone costs the same. A card joins only consecutive datagrams with one outer source port and one size, which mostly means one bulk flow.
A full bundle of `harborline` has 126 packets, so each pays about 9 ns. AF_XDP never had the offload.

The release build then ran `harborline`'s traffic through two switches and two instances on four cores, with the option and with it taken off the edge's socket, in turn. These are ns a packet. The runner is the sender, and over loopback the kernel cuts a run on the sender's time.

| traffic | switch, with | without | runner, with | without |
| --- | --- | --- | --- | --- |
| bundles, at 3 Mpps | 143, 156 | 159, 152 | 286, 274 | 294, 283 |
| plain VXLAN in long runs, at 0.4 Mpps | 981, 1,157, 1,188 | 1,876, 2,088, 2,002 | 1,235, 1,312, 1,374 | 2,154, 2,295, 2,238 |

A third pair with bundles is left out: neither run passed, on a machine that had other work, and that was not traced. Their switches took 195 and 227.
The runner sends all of a switch's plain datagrams from one port and in runs, which is the offload's best case. There the loss is 1.8 µs a packet in all.

## Bundles got it back

With 200 switches the loss was larger than that estimate: [14 ns a small packet in the switch alone, and 52 with mixed sizes](lines-in-flight.md). So the second socket was built after all.

- **Steering.** The two sockets share the address by `SO_REUSEPORT`, and a classic BPF program picks one by a datagram's first four bytes. That needs no privilege. The first socket is bound without the option, so a second switch still fails at a taken address.
- **The safe case.** The kernel falls back on a hash if it cannot run the program. So the switch cuts a run only if it begins with a bundle's header. Any other run is dropped, and counts as an overflow of the socket.
- **Order.** A datagram is passed on only once the other socket has shown a later timestamp, or has been found empty since. That costs one more system call for each batch, so the second socket is bound only when two full bundles have come back to back.
- **The wall clock.** Timestamps go by it. One that lies in the future is taken to be from before the clock was set back. If the clock goes back by less than two queued datagrams then wait, and those are one bundle and one plain datagram of the same flow, they can still change places. The kernel has no other clock for a socket.
- **Where it does not help.** A wildcard address gets no second socket, since both would be given each broadcast. A card's own GRO picks its socket by the hash, so by our reading of the kernel it joins only half of the senders' bundles. That was not measured. Plain VXLAN is as before.
