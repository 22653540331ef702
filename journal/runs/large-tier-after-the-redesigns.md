# The large tier after the redesigns

At 2d9b32af a packet of `harborline-half` cost two to three times what it did at 8a53ebb8, and millions were shed. This page records the search for the causes.

The processor time has since been [mended](../decisions/packet-cost.md). [At fa8572a1](earlier-performance.md#fa8572a1-against-8a53ebb8) a packet costs about what it did at 8a53ebb8, and three runs shed nothing.
**Its scales are still slower, and two of those runs failed on delay.**

## How it showed

On a crowded 32-core EPYC (family 25), run alternately. That host is too slow for either commit to pass.

| scenario | commit | ns a packet in instances | in switches | longest delay | shed |
| --- | --- | --- | --- | --- | --- |
| `harborline-half` | 8a53ebb8 | 1010, 1094, 1351 | 642, 708, 829 | 0.6, 3.9, 8.3 s | 0, 177,000, 338,000 |
| | 2d9b32af | 1841, 2543 | 2592, 2485 | 16, 19 s | 10 and 13 million |
| `eighth` | 8a53ebb8 | 652, 717, 1045 | 404, 411, 525 | | |
| | 2d9b32af | 858, 817, 849 | 485, 492, 488 | | |

At 2d9b32af the first scale of `harborline-half` never finished. In a third run, with 470 s of stolen time, the tier never started.
The scales of `eighth` took 0.35 to 0.4 s, against 0.2.

## Method

A quiet 32-core EPYC ran `harborline-half` shortened to 12 s, 9 Mpps, 4 million flows and 300,000 new ones a second, with the scales at 4
and 8 s. "New" is c6fd4e20 with switches that turn one suspect off at a time: 0b066ada in the first series, and 2bda4fb9 in the second,
which was built with frame pointers. Both commits have the script, `trials/run.py`. Each series had a machine of its own, and
alternated old and new. Runs marked * were under `perf record`. **Every run failed the scenario**, those of 8a53ebb8 too: even
where nothing was shed, some packet took over 50 ms.

| first series | ns in instances | in switches | scales, s | longest delay, ms | shed | egress datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| 8a53ebb8* | 998 | 803 | 1.3, 1.3 | 102 | 0 | 2.2 M |
| 8a53ebb8 | 958 | 790 | 1.1, 1.3 | 66 | 0 | 2.0 M |
| 8a53ebb8 | 1030 | 821 | 1.5, 1.7 | 67 | 0 | 2.1 M |
| new* | 1363 | 920 | 3.3, 2.6 | 195 | 62,350 | 5.3 M |
| new | 1327 | 907 | 2.6, 2.8 | 237 | 60,724 | 5.3 M |
| new | 1354 | 935 | 3.3, 2.9 | 604 | 187,969 | 5.3 M |
| new, state on tmpfs | 1365 | 924 | 3.5, 3.0 | 335 | 174,134 | 5.4 M |
| new, no windows | 1273 | 849 | 2.1, 2.4 | 200 | 0 | 5.2 M |
| new, next hop by remainder | 1158 | 938 | 2.6, 2.4 | 321 | 42,384 | 2.1 M |
| new, both of those | 1124 | 894 | 2.0, 2.3 | 179 | 0 | 2.1 M |

| second series | ns in instances | in switches | scales, s | longest delay, ms | shed | forwarded |
| --- | --- | --- | --- | --- | --- | --- |
| 8a53ebb8* | 1035 | 853 | 1.3, 2.1 | 113 | 3,453 | 0.73 M |
| 8a53ebb8 | 854 | 719 | 0.9, 1.0 | 97 | 2,078 | 0.71 M |
| 8a53ebb8 | 1039 | 847 | 1.5, 1.8 | 78 | 0 | 0.70 M |
| new | 1314 | 918 | 3.4, 2.6 | 492 | 64,653 | 1.2 M |
| fuller bundles* | 1042 | 856 | 1.7, 1.7 | 296 | 60,807 | 1.2 M |
| fuller bundles | 1119 | 922 | 2.2, 2.1 | 545 | 20,236 | 1.2 M |
| fuller bundles | 1056 | 900 | 2.0, 2.0 | 340 | 113,853 | 1.3 M |
| fuller bundles, 128 more packets a window | 1105 | 915 | 2.0, 1.9 | 136 | 0 | 1.1 M |
| the same | 1075 | 876 | 1.8, 2.1 | 299 | 7,798 | 1.5 M |
| fuller bundles, no wait for witnesses | 1161 | 907 | 1.5, 2.6 | 228 | 16,407 | 0.84 M |
| all three | 1045 | 831 | 1.7, 1.4 | 76 | 0 | 0.93 M |

## Causes

1. **The hashed next hop costs about 190 ns a packet in instances.** With 40 workers and 8 or 10 shards, the remainder happened to give each
   worker one next hop. Now each has all of them, as it should, and sends 2.5 times the datagrams. Part-filled bundles are meant to
   wait for one another, but the gap is measured only on datagrams from switches, so on rings it is zero. "Fuller bundles" waits 300 µs
   for each further next hop. By itself that gains about 240 ns and a third of a scale's time, and adds 0.2 ms to the median delay.
2. **The windows turn a scale's queue into loss.** Without them nothing was shed, in two runs. Wider ones shed a tenth as much or less,
   at no cost in time. They are no mend as they stand, since a fixed 128 packets for each of 200 switches breaks the bound on a slow
   worker's queue. Why they are too small is not known (see the third series).
3. **A flip reaches the switches later, since it waits for the witnesses.** Sources forward 1.2 million packets, against 0.7 before and 0.9
   without the wait (two runs). State on tmpfs changed nothing, so it is probably the round trip through crowded switches.
4. **`Watermark::review` takes 5.0 core-seconds of a run, against 1.6**, half of them in searching trees. That is 27 ns a packet.

The copy slows down as cores fill, so a fifth more work can double the time of a scale. The failure to start was not
reproduced, and the collapse only in part (see the fourth series).

Wrong guesses: the disks; the clock (5.9 core-seconds against 3.6); the tagged encoding (about 3, of 470). Sockets for each
destination do not show in the profile.

## Two mends, and two that failed

- e4261b11 keeps `Routing` in a vector (cause 4). It was not timed by itself, and its gain is below the noise.
- 612f29da takes the gap between edge bundles from the worker's rate too (cause 1).

They have been compiled and timed, and **no test has run on them**. The second may change the course of the simulator's seeds, and
needs a test of its own. The third series has both at 41840588, with two switches for the speed that the windows go by.

| third series | ns in instances | in switches | scales, s | longest delay, ms | shed | traffic sent late by, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 787b1aa9, with no mend | 1324 | 907 | 2.7, 2.3 | 181 | 24,773 | 39 |
| | 1224 | 860 | 2.3, 2.1 | 177 | 1,853 | 19 |
| | 1280 | 896 | 2.6, 2.1 | 402 | 281,290 | 203 |
| both mends | 1047 | 884 | 1.7, 1.9 | 242 | 55,941 | 101 |
| | 1060 | 878 | 1.7, 1.8 | 196 | 54,135 | 31 |
| | 1076 | 910 | 2.3, 1.6 | 589 | 173,590 | 525 |
| and a speed without the time on moves | 1081 | 899 | 2.3, 2.0 | 1607 | 28,895 | 1519 |
| | 1054 | 847 | 1.5, 1.9 | 157 | 23,278 | 12 |
| | 1096 | 951 | 1.8, 1.9 | 470 | 324,177 | 182 |
| or the speed on a core, until overloaded | 1044 | 861 | 1.7, 1.9 | 229 | 38,847 | 128 |
| | 1001 | 834 | 1.7, 1.8 | 416 | 173,350 | 250 |
| | 1132 | 931 | 2.2, 1.9 | 230 | 87,679 | 73 |

The mends take 17% off the instances' time and a quarter off a scale's. **They shed no less**, and every run still fails. Neither other
speed helps, so the guess that a destination underrates itself while it installs flows was wrong.

What to look at next: in most of the runs that shed most, the lab sent its own traffic 100 ms or more late, and then in a burst. At 9 Mpps that never
exceeded 50 ms at 8a53ebb8, with no windows or with wider ones. Which is cause and which effect is not known.

## At the full rate

The same shortened scenario at 12.5 Mpps, with 2bda4fb9 as "new", and 3 to 13 s of stolen time a run. This host carries that rate with
neither commit. The first run failed, and the lab called the other five invalid. Each variant ran once, so this is only a hint.

| fourth series | ns in instances | in switches | scales, s | longest delay, s | shed | traffic sent late by, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8a53ebb8 | 1069 | 598 | 3.9, 3.6 | 0.4 | 17,499 | 0.3 |
| | 1107 | 627 | 3.6, 3.7 | 0.8 | 16,861 | 0.7 |
| | 1152 | 670 | 4.1, 3.6 | 1.5 | 203,823 | 1.4 |
| new | 1341 | 978 | 4.3, 7.4 | 4.8 | 1,695,191 | 4.7 |
| fuller bundles | 1073 | 814 | 4.2, 7.0 | 3.5 | 896,785 | 3.4 |
| fuller bundles, no windows | 1121 | 735 | 4.3, 4.8 | 2.0 | 0 | 1.9 |

The delays of seconds are nearly all the lab's own lateness, on cores that it shares with the tier. A switch's cost a packet falls with
the rate at 8a53ebb8 (805 to 630 ns) and rises in the new tier (920 to 980). The guess is that packets which wait for a window cost
a switch more (a second copy, and a look at the ring every 200 µs), which on a full host makes more of them wait.
