+++
status = "requirement"
severity = "medium"
breaks = ["D33", "D39"]
harm = "outage"
summary = "A slow link to an instance that is over half used can fall behind and never catch up."
when = "A slow link from the switches to an instance is 65% used or more, or 50% with large packets."
effect = "It can fall behind, after a stall or with none, and never catch up. Packets come ever later, until the switches' stores are full and drop them."
remedy = "Give those links more room."
+++

# jammed-link: one overflow of a queue between a switch and a worker jams that link for as long as traffic lasts

This is not mended. It is now [a requirement of the network](../../docs/design/link.md#what-the-network-must-provide): a gigabit or more, with queues of a megabyte. `ferry status` reports it as a network that is slow or loses bursts. [The race of the transports](../decisions/transport-race.md) has the argument.

## How it showed
On UDP, with 100 Mbit/s and a queue of 150 KB on the way to an instance, 60% used. After a plain drain, 23,929 of 30,073 accepted packets were stuck, and the switch resent 200,000 a second.

## Cause
There was no congestion control. A window that losses halve left a third of the modelled links jammed. Counting what those links carried showed four more causes:

1. Bundles that had arrived, and waited at the worker for a lost one, were sent again.
2. The worker dropped what had waited for 500 ms. So a link that was that far behind had to send everything twice, and stayed as far behind.
3. Each resend had the path's MTU probed, outside the window. A full queue drops large probes first, so the path then passed for narrow, and a search began. With 200 switches, probes took up to 87% of the link.
4. A window left in one burst, and was never less than one datagram in each round trip.

## Fix
The switch halves its window, once a round trip, while it loses over a sixteenth of what it sends and four datagrams more. The least windows of all switches add up to 48 KiB. And:

1. What is behind a known loss is left alone until that is made good (`switch/link/resend.rs`).
2. The worker keeps a waiting packet for as long as its switch is sending.
3. A resend that arrives vouches for its size for a second, and slows any search (`fabric/discovery.rs`).
4. A window that has been cut is paced (`switch/link/window.rs`).

The model ran 144 mixes, each after a cut: 3, 30 and 200 switches; `mtu` 1500 and 8900; six links from 20 Mbit/s to 1 Gbit/s, with queues of 6 to 150 KB; and four loads.

| load | mixes | gain on their backlog at the end | of the others |
| --- | --- | --- | --- |
| 50%, packets of 1,328 bytes | 36 | 36 | |
| 70%, packets of 1,450 bytes | 36 | 32 | all have 200 switches, and 20 Mbit/s or a queue of 6 KB |
| 85%, which is 92% with headers | 36 | 23 | all have 20 Mbit/s, a queue of 6 KB, or 200 switches at `mtu` 8900 |
| 50%, packets of 64,000 bytes | 36 | 33 | a queue of 32 KB on a gigabit link, or 200 switches on 20 Mbit/s |

That left two causes. A switch whose only datagram is lost waits for a probe, 72 ms with 200 switches, so a link with a very short queue stands idle for up to a quarter of the time.
And a path can still pass for narrow before any resend has arrived: the search and the smaller pieces then take a tenth of the link or more.

The fix of [slow-search](slow-search.md) made the second worse, so that 200 switches jammed at 65%. Three more changes ease both:

5. A link whose window has been cut, and is full, sends its first probe after two round trips and a third of the usual wait, or 10 ms if that is longer. Small tiers wait less anyway.
6. A repair vouches, and slows a search, for as long as the window takes to carry 128 KiB: 1 to 8 s. Five failed repairs still end that.
7. A slowed search also tries the old size alone, since a full queue drops the last probe of a round first.

The model ran 240 mixes, for 4 s after a cut of 500 ms: 3, 30 and 200 switches, both `mtu`s, and the six links of [reordered-link](reordered-link.md).

| load | mixes | jammed before | now |
| --- | --- | --- | --- |
| 50%, packets of 1,328, 8,000 or 64,000 bytes | 108 | 2 | 1 |
| 60%, packets of 300 bytes, up to 100 Mbit/s | 24 | 1 | 0 |
| 65%, packets of 1,328 bytes | 36 | 3 | 0 |
| 70%, packets of 1,450 bytes | 36 | 3 | 2 |
| 85%, packets of 1,328 bytes | 36 | 16 | 14 |

With up to 0.4 ms of jitter each way, 33 were jammed before and 23 are now. Near the edge one run says little: see the review.
In most that stay jammed, a full queue still passes for a narrow path, and pieces take the room.

Tried and left out: to spread a round's probes over time jammed links with a queue of 6 KB at 50%, and an unpadded small probe made more paths pass for narrow. To let any bundle vouch changed little.
To space all rounds by the window's pace left 10 jammed, but could put off finding a black hole by seconds. To cut the window to half of what was on its way starved a full link that reorders.
To cut it to all that was on its way left 12 jammed and not 17, but choked fast links that [reorder](reordered-link.md#review).

Counting again showed no needless resend. Pieces were up to 78% of what a jammed link carried, probes of the path up to 9% with ordinary packets, and with a queue of 6 KB it stood idle for 4 to 6%. So:

8. Once a size has been given up for less than 1,500 bytes, that size is tried alone up to 32 times before any search. A try that is dropped takes nothing from the link, and one that passes ends the pieces.
9. Until its first probe, a cut window that is full lets one more datagram go after each two round trips and 5 ms without an echo.

The model ran the four links of up to 100 Mbit/s, with cuts of 450, 500 and 550 ms:

| load | runs | jammed before | now |
| --- | --- | --- | --- |
| 85%, packets of 1,328 bytes | 72 | 39 | 18 |
| 75%, the same with 0.4 ms of jitter | 72 | 7 | 6 |
| 70%, packets of 1,450 bytes, two links | 36 | 6 | 6 |
| 50%, packets of 8,000 or 64,000 bytes, two links, with and without jitter | 144 | 12 | 10 |

One run of the last kind is newly jammed, in a mix that is on the edge. Some that count as jammed after 4 s are only slow: after 20 s, 200 switches on 20 Mbit/s had gained at 70%, but not at 85%. There, probes of both kinds take 8%, and only 7% is spare.
Tried and left out: smaller least windows changed little, and more patience with a path that had passed for narrow gained 3 runs of 72, but would find a black hole later.

## Cost
A link that loses several percent for another reason than congestion carries less: down to 16 KiB a round trip, or 245 bytes with 200 switches, where that was one datagram.
It made a switch slow to find a black hole, which is [slow-search](slow-search.md), and a repair that lasts longer leaves more black holes to be found by five failed ones. A slow link that has widened is found later, with rounds up to 8 s apart. With 200 switches a search takes 64 to 128 ms a round. On a path that is narrower than 1,500 bytes it begins 16 rounds later, after 48 KB of tries. Speed was not measured.

## Tests
In `crates/protocol/tests/rules/bottleneck.rs`: `a_gigabit_link_with_a_queue_of_a_thousand_packets_recovers_from_a_short_cut` and the tests after it that begin with `so_does`, and `a_link_that_loses_one_datagram_in_a_hundred_still_carries_its_traffic`.
The 200 switches were tried only in this model. Change 8 has `so_do_busy_ones_that_must_soon_go_back_to_whole_packets` and the test after it, and 9 has `so_does_a_busy_one_with_a_queue_of_four_packets_that_many_switches_share`. Expected to fail: `so_does_a_busy_and_slow_one_that_many_switches_share` and `a_busy_and_slow_link_with_jumbo_frames_keeps_up_if_nothing_fails`.

In `make links`: `a_move_does_not_jam_the_link_to_its_destination_for_good` and `nor_does_a_switch_that_stalls_for_a_moment` in `crates/ferry/tests/links.rs`, which are the first reproductions.
Run again, they lost none of 28,672 and 23,803 packets. The cases `jam:busy`, `jam:jumbo` and `jam:slow` of `tools/promises` hold. All these ran on a debug build.

## Known issue
After a cut or a stall, a link from the switches to an instance that is 65% used or more may never catch up, so that the instance's packets come later and later until the switches' stores are full. A model shows it with 200 switches on 20 Mbit/s: at 70%, at 65% with jumbo frames, and at 50% with those and packets of 8 KB or more. From 80% it also shows with jumbo frames, if there are 30 switches on 20 Mbit/s or 200 on a faster link, and from 75% with a queue of 6 KB. With 200 switches on 20 Mbit/s it needs no cut: at 85% soon after they start, and from 75% with jumbo frames. If the path reorders, a queue of 6 KB can jam at 70%, and packets of 8 KB or more can jam a slow link or a queue of 32 KB or less at 50%. With ordinary packets a half-used link always recovered, unless they were overtaken by tens of milliseconds. Give those links that much room, and if one falls behind, lower the traffic to that instance.

## Review
An independent review of changes 5 to 7 ran the model with each on and off, and the doubtful mixes with cuts of 8 to 40 lengths. It undid the deeper cut, and gave the early probe its floor of 10 ms.
Without that floor, 3 switches on a gigabit with a queue of 32 KB at 85% stayed jammed after 19 cuts of 40. They did after 6 before, and after 7 with no early probe: `so_does_a_busy_gigabit_one_with_a_short_queue_that_few_switches_share`.
The two mixes that the sweeps show as newly jammed, and one that the deeper cut had jammed, were on the edge already:

| mix | cuts | jammed before | now |
| --- | --- | --- | --- |
| 3 switches, `mtu` 8900, 100 Mbit/s, 32 KB, 85% | 16 | 7 | 8 |
| the same with jitter, 6 KB, and packets of 8,000 bytes at 50% | 16 | 8 | 7 |
| 200 switches, `mtu` 1500, a gigabit, 32 KB, 85% | 8 | 1 | 2 |

So is one that they show as mended: 200 switches with jumbo frames on 20 Mbit/s at 65% stayed jammed after 3 cuts of 16, and not all 16. With jitter and a queue of 6 KB, packets of 64,000 bytes jammed 3 switches at `mtu` 8900 after 11 cuts of 16, and 9 before.
Change 7 gains little, and has no test of its own: without it 33 runs of the doubtful mixes stayed jammed, and not 32.

On a debug build `make links` passed, as did the real narrow paths, and `jam:busy`, `jam:jumbo`, `jam:slow` and three cases of `busy-link` held.
`busy-link:late-hop` broke in 4 runs of 8, and in 1 of 7 without these changes. Each time nothing was lost, and the count after one move was out by one, as if a packet had been overtaken. That is most likely [the case's own error](../runs/promise-runs.md#every-run).

Two independent reviews of the window alone found that a stray loss starved a busy link, which is mended, and that many mixes stayed jammed. A third read the four fixes since. What waits at a worker is still bounded by `move_buffer`, and only a window that losses have cut is paced.
On the release build, by UDP, 800,000 packets a second on four cores went through three rescales with no violation, three times, with the delays of the code before. One more run, on a swamped host, shed 0.4%. A worker near its capacity was not tried.
Reasoned, and not shown: a split bundle's last piece is a little shorter than the rest, and vouches for their size. A path whose MTU lies between the two may be found narrow late.

A review of changes 8 and 9 kept both. Of 616 runs, with other loads, cuts and packet sizes, and with far and narrow paths, 80 jammed before and 44 now. Change 8 gains most of that. Each has a test that fails without it.

- **One of those runs is newly jammed,** the same as above: 200 switches, jumbo frames, 20 Mbit/s and packets of 64,000 bytes. After cuts of 15 lengths that mix jammed five times before, and three times now.
- **A path under 1,500 bytes** is searched later, but its packets go in pieces meanwhile. In 272 runs with three switches they waited about as long as before.
- **A link can fall behind with no cut,** which the Known issue did not say. That is why new tests had failed the check that a link carries its traffic before the cut, and had left it out. It is as it was before, and presumably the switches' probes do it:
  200 switches on 20 Mbit/s keep up at 85% if they have been idle for 30 s, and not a second after they start. With jumbo frames they do neither. The check is back, but for one link that has only just started, where it allows a packet for each switch.
- **A queue of 6 KB still jams** with few switches: at 85% after some cuts, at 80% with packets of 600 bytes, and at 75% with a round trip of 20 ms. The Known issue says so again.

## The conditions in full
After a cut or a stall, a link from the switches to an instance that is 65% used or more may never catch up, so that the instance's packets come later and later until the switches' stores are full. A model shows it with 200 switches on 20 Mbit/s: at 70%, at 65% with jumbo frames, and at 50% with those and packets of 8 KB or more. From 80% it also shows with jumbo frames, if there are 30 switches on 20 Mbit/s or 200 on a faster link, and from 75% with a queue of 6 KB. With 200 switches on 20 Mbit/s it needs no cut: at 85% soon after they start, and from 75% with jumbo frames. If the path reorders, a queue of 6 KB can jam at 70%, and packets of 8 KB or more can jam a slow link or a queue of 32 KB or less at 50%. With ordinary packets a half-used link always recovered, unless they were overtaken by tens of milliseconds. Give those links that much room, and if one falls behind, lower the traffic to that instance.
