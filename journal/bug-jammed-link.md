# jammed-link: one overflow of a queue between a switch and a worker jams that link for as long as traffic lasts

**Partly mended.**

## How it showed
On UDP, with 100 Mbit/s and a queue of 150 KB on the way to an instance, 60% used. After a plain drain, 23,929 of 30,073 accepted packets were stuck, and the switch resent 200,000 a second.

## Cause
There was no congestion control. The window was a fixed 1 to 4 MB, and a whole one was resent at once. The queue dropped most of it, and the rest came out of turn and was sent again.

## Fix
The worker tells of every gap in the marks. The switch halves its window, once a round trip, while it loses over a sixteenth of what it sends and four datagrams more. It grows it by a sixteenth of what arrives.

At first no window fell below 16 KiB. With 200 switches that is 3.2 MB, and a gigabit link that was half used stayed jammed after a cut of 500 ms: some 33,000 packets still waited 2 s later.
So the least windows of all switches now add up to 48 KiB, and that link is clear after 1.5 s, with a queue of 1.5 MB or of 150 KB.

At first, too, every loss halved the window. Three switches with 500 Mbit/s between them, a round trip of 2 ms and a loss of 1% then fell behind by 22,000 packets a second, for as long as that lasted. Now under 100 wait, as with no halving at all.
To take from the window only what is lost was tried as well, and left the link of 200 switches jammed.

The jam is left where a link is slow, busy or shallow. In the model, after a cut of 500 ms, the backlog still grew 4 s later in each of these. It does so too if every loss halves the window, but for the first, which then barely gains.

| switches | `mtu` | link | queue | use |
| --- | --- | --- | --- | --- |
| 3 | 1500 | 100 Mbit/s | 150 KB | 85% |
| 3, 30 or 200 | 8900 | 100 Mbit/s | 150 KB | 60% |
| 30 or 200 | 1500 | 20 Mbit/s | 64 KB | 50% |
| 200 | 1500 | 100 Mbit/s | 32 KB | 50% |

So did that of three switches on a half-used gigabit link with a queue of 32 KB and a round trip of 2 ms, after a cut of 200 ms. With a queue of 150 KB or more such a link always recovered.
Part of the cause may be that each switch can always send one datagram, and that nothing paces a window. No fix for this part was tried.

## Cost
A link that loses several percent, or many datagrams at once, for another reason than congestion now carries less: down to 16 KiB a round trip, or one datagram with 200 switches.
In the model, those three switches get through three quarters of their traffic at a loss of 5%, and catch up once it ends. A burst into a shallow queue is still late:
the drain above delayed packets by up to 98 ms in one run, and 154 in another.

## Tests
- `a_gigabit_link_with_a_queue_of_a_thousand_packets_recovers_from_a_short_cut`, `so_does_one_with_jumbo_frames` and `so_does_one_that_two_hundred_switches_share` in `crates/protocol/tests/rules/bottleneck.rs`. The 200 switches were tried only in this model.
- `a_link_that_loses_one_datagram_in_a_hundred_still_carries_its_traffic`, beside them.
- Expected to fail: `so_does_a_busy_one` and `so_does_a_slow_one_that_many_switches_share` in `crates/protocol/tests/rules/bottleneck.rs`.
- In `make links`: `a_move_does_not_jam_the_link_to_its_destination_for_good` and `nor_does_a_switch_that_stalls_for_a_moment` in `crates/ferry/tests/links.rs`.

The two in `make links` are the first reproductions. Run again, they lost none of 26,061 and 22,235 packets.

## Known issue
After a cut or a stall, the link from the switches to an instance can stay full of resent packets although it has room for the traffic, so that the instance's packets come later and later until the switches' stores are full and they shed. A model shows it on links of 100 Mbit/s or less that are 85% used, carry jumbo frames or serve many switches, and on a gigabit link with a queue of 32 KB; a half-used gigabit link with a queue of 150 KB or more always recovered. Give those links that much room and queue, and if one jams, lower the traffic to that instance.

## Review
An independent review gave the model random loss of 1% and 5%, and round trips of up to 20 ms, with 3 switches and with 200. A stray loss starved a busy link, which is mended above. Without the halving, all three tests of recovery fail.
A second review tried 66 mixes of switches, rates, queues and cuts, with and without the tolerance for stray losses. Many stay jammed either way, so the bug is open again.
