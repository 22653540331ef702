# Reading the edge by AF_XDP

## The problem
With plain VXLAN each packet is a datagram of its own. At 8a53ebb8 a switch and an instance together carried only 1.5 times the packets a core of the kernel's own NAT at 64 bytes, and 1.2 times on mixed sizes.
Six tenths of that cost at 64 bytes was the switch and the kernel's receiving for it. The aims were 2.2 and 1.7 times, and a switch of a large tier at 125,000 packets a second on half a core.

## How it was measured
`tools/wire-rig/compare`, on an EPYC of family 26 under Linux 7.3, in a virtual machine whose other cores were compiling. Contenders take turns on one core. The traffic is 300,000 UDP flows with a Zipf skew of 1, and no checked packet was wrong in any run.
Figures are nanoseconds a packet: the median of three runs, and the range. The links are veths, so read the ratios.

| | 64 bytes | times the kernel | mixed | times the kernel |
| --- | --- | --- | --- | --- |
| the kernel's VXLAN and nftables | 5971 (5936-6558) | | 6978 (6191-7111) | |
| 8a53ebb8 | 3787 (3777-4452) | 1.47-1.58 | 5694 (5177-5792) | 1.20-1.23 |
| with the tunnel endpoint's new duties, hashed next hops and source ports | 3929 (3730-4475) | 1.47-1.59 | 5699 (5345-5838) | 1.16-1.25 |
| and one turn a tick | 3715 (3328-4110) | 1.60-1.78 | 4657 (4633-4944) | 1.33-1.54 |
| and AF_XDP | 2464 (2436-2808) | 2.34-2.44 | 3648 (3305-3979) | 1.75-1.95 |
| that, without `deploy/ferry.sysctl` | | | 3648 (3474-4084) | 1.74-1.91 |
| that, with 1,000 more peers | | | 7961 (7100-8593) | 0.83-0.88 |
| the bound: an AF_XDP forwarder with no NAT and no second host | 2239 (2228-2771) | 2.37-2.68 | 2947 (2708-3060) | 2.29-2.37 |

The new duties cost the switch about 100 ns, and the instance nothing that shows. The row with 1,000 peers showed a scan of `edge.peers` for each datagram, which edge bundles had hidden. It is now a binary search.

A second sitting, with the batch of datagrams and that search (96e2c200):

| | 64 bytes | times the kernel | mixed | times the kernel |
| --- | --- | --- | --- | --- |
| the kernel | 5019 (5000-5249) | | 6019 (5936-6131) | |
| 8a53ebb8 | 3016 (3007-3419) | 1.54-1.67 | 4524 (4485-4735) | 1.27-1.36 |
| the first table's build with AF_XDP | 2003 (1808-2072) | 2.51-2.77 | 3188 (3118-3327) | 1.81-1.97 |
| **96e2c200** | 1830 (1807-1956) | **2.68-2.78** | 3303 (3036-3375) | **1.82-1.96** |
| that, with 1,000 more peers | 1904 (1817-2002) | 2.51-2.76 | 3222 (3090-3361) | 1.82-1.92 |
| that, with `--xdp off` | 2790 (2698-2801) | 1.79-1.88 | 3944 (3931-4423) | 1.36-1.55 |
| the bound | 1743 (1688-2090) | 2.51-2.96 | 2349 (2215-2377) | 2.56-2.68 |

The switch's own share fell from 254 to 215 ns, and from 577 to 558. Other changes came between those builds, so that is the most that the batch gains with one link. It does not show in the total.

## What is left
At 64 bytes the whole tier costs a twentieth more than the empty forwarder. On mixed sizes it costs 1.4 times as much, since every byte crosses a second link and is copied and authenticated there.
In a profile of the mixed case the worker has 53% of the cost, the kernel's receiving 24% and the switch 18%. The worker's largest items are the kernel cutting up runs, and the veth and sink behind that, which a card that segments UDP would take over.

**The half core is missed.** One switch of 200, with 64 instances of three workers and 125,000 mixed packets a second, took 0.60 cores (4770 ns a packet, 4399-4885), against 0.70 for 8a53ebb8 (5557, 5426-5849).
That was one sitting, before the batch. Reading the edge is 952 ns of it, receiving acknowledgements 926, and the switch's thread 2894, of which half is in the kernel. A datagram to a worker held only 3.9 packets, so what remains is a cost for each link, and not for each packet.
The profile also showed the switch sending by a socket for each destination, on a link that was not congested. That takes three system calls for each datagram.

## Choices
- **Receive only.** A prototype that also sent by AF_XDP was slower than GSO with few next hops (3190 against 2734 ns), and a queued frame cannot be recalled when a lease ends. io_uring was no faster than `recvmmsg`.
- **Copy mode.** Zero-copy would save a copy on real cards, but a frozen switch would then stop all traffic on its queues. It could not be measured on a veth.
- **Libraries.** `aya` loads the program and `xdp` has the rings. `xdp` 0.8 cannot bind for frames of several buffers, and its count of queues leaves out combined channels, so those two calls are ours.
  The program is C, and its object is committed, since neither clang nor a nightly Rust should be needed to build Ferry. The object embeds its source, so a test knows when it is stale.
- **Order between the two ways in.** The first idea was to merge by timestamp alone. That is wrong: the kernel stamps a socket's datagram later than XDP stamps the next frame. So a peer stays on the socket until it pauses.
  Jumbo frames were first meant to go to the socket too, which would have kept every busy peer of such a network there. They take several buffers instead.
- **The default** (since changed; see the review below). XDP runs before the firewall, and a firewall may be all that stops a forged peer. So `auto` declines when the host has any filter. The capabilities come in a drop-in and not in the unit,
  because some drivers reset the link when a program is attached, and that would hurt an instance on the same host.

## What failed
- **Huge pages for the buffers** gave 0.97 to 1.05 times the rate at 64 bytes and 1.00 to 1.13 on mixed sizes, and another build without them did as well. They were taken out again. The code is in 93ca947b.
- **Verifying the outer UDP checksum broke TCP from stock Linux hosts on veths.** They compute it as if the inner checksum were finished, and leave that to a card. The rig sends zero checksums, so only the test with real hosts showed it.
- **The first build waited on the UDP socket alone**, so only timers woke it for frames. Every functional test passed. The rig showed a full ring beside a sleeping switch. The case `wakes` now tests it.
- **The first port of `compare` sent 64 bytes when asked for mixed sizes**, and gave 2.5 times the kernel. It was noticed because the fabric's cost had not risen with the size. Those figures were thrown away.
- **One switch with 192 links is not one switch of 200.** Alone it may hold a packet for only 40 µs, so it sent 1.4 packets a datagram and carried 57,000 a second (8a53ebb8: 45,000). With `timing.linger` at 8 ms it took 0.70 cores,
  since workers still acknowledged as in a small tier. `--idle-switches 199` measures the real thing, with no special build.

## Review
- **The default is now `off`, and the drop-in sets `auto`.** A review found that a released command line, run as root, would attach a program unasked. That is what the drop-in was meant to prevent: a link that resets takes an instance on the same host with it.
  And filters that are themselves BPF programs are not found. The price is that a switch with no drop-in and no option has the figures of `--xdp off`, which miss the aims.
- **`auto` gives way to a later filter.** It looked only at the start, and a firewall that loads later in the boot is ordinary. A running switch lacks the capability to list rules, so it subscribes to netlink's notices before it gives that up.
  The program then stays attached and passes everything. The cases `later-firewall` and `later-filters` cover nftables, tc and `rp_filter`. IPsec and legacy iptables have no test.
- **A named tenant's `peers` and `via` were still scanned for each packet.** Both are now binary searches. That was not timed.
- The `xdp_` tests pass as root, as root without `CAP_BPF`, and as an ordinary user. Their probe now asks for the same kernel and capabilities as the documents do.
- Left: an address that the host gains after the switch has started is not refused as a source, and no test reaches the wait in `await_redirected`.
