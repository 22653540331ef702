# Padding edge bundles

## The problem

A datagram's trip through the kernel costs about 6 µs for sender and receiver together, and seven datagrams in one trip (GSO and GRO) cost 1.8 µs each.
The kernel joins only datagrams of one size. Full edge bundles differed by a few bytes, since handshakes are shorter than data, so nearly each made its own trip.

## The options

| option | result |
| --- | --- |
| Zeros at the end, with no new version | The prototype did this. A released reader takes the zeros for empty packets and counts them as drops, and a peer's own reader may do worse. |
| A longer length on the last packet, as Ethernet pads | It needs no version, but the format says that the length is that of the IP packet. |
| A key on the route, such as `padded = true` | Safe, but nobody would set it, and it stays set when the next hop is rolled back. |
| **Version 2, which a next hop asks for by answering pings in it** | Chosen. It needs no configuration, and follows a rollback at the next ping. |

A switch that passes on a ping's answer adds one value to its note if the answer came in version 2 from the next hop's own address. An answer that another peer has carried
says nothing about the next hop. Workers of format 8 ignore the value. Pings are never padded, so an old reader can always answer them.

Padding is at most a sixteenth of a bundle. With packets of 1,400 bytes, many bundles therefore stay as they are. That bound was reasoned, not measured.

## What it gains

`harborline` at rest, on 32 cores of EPYC family 26, with ticks of 8 ms. It is one build, and `--previous` turns the padding off. Kernel time is from profiles, and the runner's includes its idle threads.

| | trips a second | kernel ns a packet: instance, switch, runner | all ns a packet |
| --- | --- | --- | --- |
| padded | 145,553 | 45, 45, 64 | 552 |
| not | 318,525 | 65, 57, 88 | 682 |
| padded | 142,711 | 53, 51, 72 | 674 |
| not | 317,887 | 63, 56, 87 | 657 |

The host's speed moved the totals by more than padding did: the first run had a quick host. The other three show about 30 ns less in the kernel. The prototype measured 75 ns, on family 25.

## Limits

- A next hop that goes back to version 1 loses padded bundles until it has answered one ping, which takes about a second. It can avoid that by answering in version 1 for two seconds first.
- A peer cannot ask a switch which version it reads. It must wait for the upgrade to format 9 to be finalized. `ferry-lab` sends version 1 whenever it is given `--previous`.
- The simulator's next hops answer in version 1, so no seed has padding. `rules/padding.rs` and every real run with bundles do.
