# Standing in for a network card

## The problem

Over a virtual link the switch gets packets that their sender left to a card, and a UDP socket is told nothing of that work but the size of UDP's pieces.
The first version was checked only by whether a bulk transfer arrived. Cases from operators' reports then showed five faults:
[urgent-data](../bugs/urgent-data.md), [fast-open](../bugs/fast-open.md), [nested-overlay](../bugs/nested-overlay.md), [big-tcp](../bugs/big-tcp.md), and segments larger than their receiver's MSS.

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
