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

| option | verdict |
| --- | --- |
| Cut everything to 536 bytes | It makes 2.3 times the packets, and an MSS can be smaller still. |
| Let the switch remember SYNs | The two directions may take different switches, and a switch keeps no state for a flow. |
| Let the worker cut any segment that exceeds its receiver's MSS | It needs both ends' exact figures, or it would cut segments that fit. That is four bytes a flow, and a check of each packet. |
| Mark what was left to a card, and let the worker cut only that | Chosen. One byte a flow is enough, with the smaller MSS rounded down to a multiple of five. It takes the last byte of a record's cache line, which said whether the place was in use, and one impossible value now says that. |

A packet's label has no spare bit, so the mark is a trailer after the packet, which passes through rings, stores and moves untouched. It also carries [the size of fragments](../bugs/fragment-size.md).
A sender can pad its packets, so the trailer has a tag of 48 bits from the tier's key.

Each packet pays for two comparisons of its last six bytes. Segments with a trailer leave the worker's fast path, and look their flow up twice. Neither cost was timed.
A connection that was opened before format 9 may have no MSS in its record, and is then cut as before.
