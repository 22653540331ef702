# A ring that is the store

## The problem

Harborline has 200 switches and 64 instances, and so 12,800 links. At 25 Mpps each carries two packets in a millisecond. A datagram costs about 5 µs to send, receive,
seal and acknowledge, however little it holds. On one machine at a fifth of that rate, the datagrams alone filled 29 of 32 cores before any move began.

## The options

A prototype tried each on `ea7ab77`. It is commit `45ad096`, with its presets and every run in `tools/ladder`, and `c2bdbf8` removed it. All of its runs had real-time priority and edge bundles,
and most were shortened to about 10 s. Costs are in ns a packet.

| design | the most that passed | quiet p99 | switch / instance | why it stops there |
| --- | --- | --- | --- | --- |
| UDP, with a `linger` of 16 ms | 12.5 Mpps; at 18, 0 of 5 | 28 ms | 460 / 450 | a datagram for every few packets |
| UDP through four relays | 12.5, and not tried higher | 17 ms | 470 / 500, and the relays | every packet crosses twice |
| sealed bundles through rings | 18; at 25, 0 of 6 | 17 ms | 340 / 380 | each bundle is still built, sealed, stored and acknowledged |
| **the ring is the store** | 25, in 5 whole runs of 5 | 2.4 ms | 150 / 230 | |

Only the last removes the cost of a bundle, rather than making it smaller. But it had no way to keep a held packet, to shed, or to outlive its neighbour, and lost 355,000 packets in one overloaded run.

## What was built

[The protocol](../../docs/design/link.md#rings) has the rules. The choice behind them was to **give the ring the usual case alone**. Whatever is unusual is taken out of the ring and handed to the
UDP link, which already resends, paces a backlog and probes. So there is one set of rules for trouble, and the ring has none of its own.

- **Held and forwarded packets.** Leaving the read position behind them would block the ring for the length of a move. So the worker lists them, and the switch copies them out.
- **Taking back.** The switch cannot know where a frozen worker is reading. It begins a new lap, and writes nothing until the worker confirms it. Packet numbers make the overlap harmless.
- **Two memories, not one.** Each end maps the other's read-only, so garbage can only be data, and is checked like a datagram.
- **No seal.** A neighbour must have the same user, and so can read the keys.

The simulator runs every race and half of its seeds on rings, and the fault suites run on both transports.

## What went wrong

- To answer a marker, the switch looked for the oldest packet by walking the ring. With a backlog that was quadratic, and the first whole runs collapsed. It now reads one header.
- Parking a forwarded packet for 200 ms, to spare a resend, broke the bound on a pause whenever a forward was lost. It now follows the time that a flip takes. In a tier of more than about
  40 members, a lost forward together with a late flip can still exceed 50 ms.
- Reading all of a backlog in one pass kept hand-overs waiting. A pass is now four turns at most. It then read each ring in proportion to its length, which starved the thin ones.
- A reader who had not written it found three defects in the first version: `f4f287c`, `908810c` and `10c0ca7`.

## What is left

- A ring keeps every page that a backlog has touched: 23 MB in one instance. That is why a run with backlogs reports over 200 bytes a flow, and why `eighth` went from 113 to 173.
- A lost wake-up waits for the worker's next tick, 20 ms at most.
- A neighbour that writes a false demand can make a saturated worker shed more for a moment.
- The audit and the real clients see rings only where a switch and an instance share a namespace.
