# Standing in for a network card

## The problem

Over a virtual link the switch gets packets that their sender left to a card, and a UDP socket is told nothing of that work but the size of UDP's pieces.
The first version was checked only by whether a bulk transfer arrived. Cases from operators' reports then showed five faults:
[urgent-data](../bugs/urgent-data.md), [fast-open](../bugs/fast-open.md), [nested-overlay](../bugs/nested-overlay.md), [big-tcp](../bugs/big-tcp.md), and [small-mss](../bugs/small-mss.md).

## The reference

`tools/kernel-segments` gives Linux 1,000 generated packets through a packet socket, with the offload header that a VM would use, on a device that has no offloads.
They cover both families, options, all flags but URG, lengths up to 200,000 bytes, and one or two tunnels. Ferry's pieces are the same byte for byte.
Two things differ on purpose, and are tested apart. Ferry clears "don't fragment" in the pieces of TCP. And it moves the urgent pointer, which Linux never has to, since it gives a card no urgent data to cut.

Reading for the same kind of fault found three more. A signed segment was cut, which breaks its signature. CWR was cleared in later pieces even under accurate ECN, where it is a bit of a counter.
And one large UDP packet in 65,536 had a checksum field that happened to be right, and so left as one datagram in place of many.

## Finding a tunnel's innermost checksum

| option | verdict |
| --- | --- |
| Parse VXLAN, Geneve, GUE and FOU | Tunnels use any port, so each format is a guess from a few bits, and the list is never complete. |
| Check every UDP checksum, and look further if it is wrong | It reads every payload, and misses tunnels that send no checksum. |
| Look for a length field that reaches the datagram's end | Chosen. It is one rule for all formats, and a pass without branches over 128 bytes of each UDP datagram that comes as plain VXLAN. It was not timed. |

A match must then be a sound IP packet whose checksum field holds exactly its pseudo-header's sum. An application could send such bytes as data, as a capture does.
So they are changed only if the outer checksum is wrong before and right after, or absent. With none, a copy cannot be told from a tunnel, and gets its checksum finished.

A tunnel that is not recognized is not counted either. To notice it, the switch would have to check every UDP checksum.

The first guess was that large packets would also arrive inside such tunnels, and need cutting. Linux cuts them before the second tunnel, so none does.

## Keeping to the MSS

The limit was that an ordinary packet and an ordinary move may cost no more, since the largest scenario passes with 2 to 13 ms to spare.

| option | verdict |
| --- | --- |
| Cut everything to 536 bytes | It makes 2.3 times the packets, and an MSS can be smaller still. |
| Let the switch remember SYNs | The two directions may take different switches, and a switch keeps no state for a flow. |
| Mark what was left to a card, and keep a rounded MSS in every record | Built, as ffd0cd19, and taken out. Each patch had a byte more for each flow and a list of fields, which cost a simulated move 10 or 20 µs, and three overload seeds then failed. It also took every offloaded segment off the fast path, whatever its MSS. |
| Cut whatever exceeds a rounded MSS, with no mark | Rounded down, it cuts each full segment of an honest sender in two. Rounded up, it passes some that are too large. |
| Keep the exact MSS beside the record, only if it is small | Built, as 8bc5b07c, and taken out. It doubled the worker's cost in `harborline`. |

The last byte of a record's cache line said whether its place was in use. That commit gave it a third value, for a connection whose MSS is under 1,240, and the fast path took only the plain one.
The figure itself was in an array that a table allocated with its first such connection. A patch listed those records in its header, so no simulated run changed.

The wrong guess was that such connections are rare. Every SYN of the runner announces an MSS of 536, so all its TCP left the fast path. A packet cost the instance 712 to 735 ns on family 26, where it had cost 336.
On family 25 `harborline` then failed five runs of five: it carried 13 to 18 Mpps, and shed 25 to 34 million packets. No test showed it, since the fix had been run on no large tier before it was merged.
To raise the runner's MSS would have changed the workload, and hidden that any client can make its packets twice as dear. A next try should keep the MSS in that last byte, coarsely, so that the fast path takes every packet that surely fits. It must also be timed through a scale, where each such flow adds to the patch.

With no mark, the worker cannot tell an offloaded segment from any other. A sender that obeys its peer's MSS sends none larger, so nothing else was cut, but for a sender that exceeds the MSS that it has announced itself. The worker checked the checksum first, since the pieces get new ones.

## Keeping the size of fragments

A packet's label has no spare bit, so the size of its largest fragment is in a trailer after the packet, which passes through rings, stores and moves untouched. A sender can pad its packets, so the trailer has a tag of 48 bits from the tier's key.

The first fix looked for the tag in every packet, twice. But a packet of 576 bytes or less needs no trailer, and the worker already compared each length with the least MTU. That comparison is now with the smaller of the two, and only a longer packet is looked at further.
