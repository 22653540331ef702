# A short way for plain packets

## The problem

`throughput` offers one worker 8 million packets a second, which leaves 125 ns for each. It took 211 to 267, and we had put
that down to waiting for memory. That was half of the truth. A worker and a switch in one process, with no sockets, took
130 to 146 ns a packet in the worker with 300,000 flows, and **92 with every flow in the cache**. The disassembly showed about a thousand
instructions a packet, and no hot one. The path was general: it checked again all that the switch had checked, built a key fit for
ICMP errors, searched the index twice, and asked at each step about SYNs, closed flows, full tables and held slots.

## The choice

Nearly every packet is data or an acknowledgement in an established flow, and comes in its turn to a slot that is not moving. So
the worker guesses the record from the packet's addresses and ports, prefetches it, and tries a path that knows only that case. If
anything is unusual it changes nothing, and the packet takes the long way, which no longer needs to be fast. It is TCP's header
prediction.

Two paths can disagree, so they share the window check, the rewrite and the checksums. A property test and the fuzzer
run both on the same packet and compare the bytes and the slot. The short one trusts the switch on the IP checksum and on fragments,
since a bundle is [authenticated](trust.md). It cannot panic on any bytes.

## Measured

The worker alone, on one core of a 2.3 GHz Xeon VM, with 300,000 flows drawn unevenly. Nanoseconds a packet, at the tenth
percentile of 300 rounds; three alternating runs agreed within 3 ns, unless the host's other tenants were busy, which adds 50%.

| | small pages | huge pages | all in the cache |
| --- | --- | --- | --- |
| the long way | 130 | 118 | 92 |
| short, each load begun some packets ahead (`ef4d7d3`, removed in `de486c9`) | 97 | 75 | 59 |
| short, each load begun for 64 packets at once | 90 | 79 | 58 |
| **the same for 32 at a time, between the packets** | **84** | 76 | 54 |

We expected the second row to win, since it should hide each wait behind other packets' work. But a prefetch that misses the TLB does
not retire until its page walk ends, and the processor can run only about one packet past it. Back to back, the walks overlap each other.

In `throughput` itself, with the kernel, single runs: 243 before, 150 to 157 with the third row and 136 to 137 with the last.
Letting a worker read packets for 250 µs in one turn, in place of 100, gave 128 and 133, and 600 µs gave 136 and 156. A worker now
takes 300 µs, unless it is in a move. [The record of earlier builds](../runs/earlier-performance.md#earlier-builds) has the final figures.

What is left, in a run at 148 ns: the short way 28%, prefetching 20%, the kernel's two copies 10%, the rest of the kernel about 20%,
reading bundles 5%, our own copies 4%, the long way 4%, and authenticating the bundles 3%.

## No gain, and not kept

| | ns, against 82 to 88 in the same sitting |
| --- | --- |
| a slot's list of chunks inside the slot, to save a page walk | 83 to 89 |
| prefetching to the second cache only | 82 to 84 |
| prefetching the index while the bundle is read | 92 to 93 |
| 16 packets at a time | 83 to 89 |
| compiling for AVX2 and BMI2 | 89 to 90, against 90 to 91 |

Huge pages gain 8 ns here. In `throughput`, collapsing the heap into them half way through a run raised the rate by 0 to 6%, which is
within the noise. It would take a thread of its own, and stall the worker for each page. We left it.
