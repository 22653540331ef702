+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "With about a thousand next hops, a move delays packets by up to 100 ms, or by half a second if some are dead."
when = "About a thousand next hops are in use."
effect = "A move can delay packets by 55 to 100 ms, and by 530 ms if some of those next hops are dead."
remedy = "Route through a few gateways."
+++

# many-hops: with 1,000 next hops, a move delays packets by 70 to 211 ms, and sheds on an idle tier

Part of it is mended. 

## How it showed
Each of 1,000 tenant hosts had its route, and the tier carried 10,000 packets a second. In each of eight runs of rescales the slowest packet took 70 to 102 ms, and three runs shed packets.

After the first fix, its test in `make links` still failed twice on idle cores, with 55 and 64.5 ms. That had [a fourth cause](#the-fourth-cause).

## Cause
- The offer marked all 4,000 paths in one turn, and their timeouts were over before an answer was read: 30,468 markers for one move.
- The destination opened 3,000 sockets on its packet thread, and each doubling of the kernel's table of descriptors put it to sleep for 18 to 39 ms.
- Every turn of a move looked up each of its markers, those that had been answered too.

## Fix
A turn sends 32 new markers and repeats 8. The table is grown as the process starts. A move forgets its markers as they are answered, and asks whether any is still on the host only when its wait is over.
With the first two alone, five runs gave 77, 17, 25, 12 and 76 ms.

Since a destination [keeps back](unanswered-release.md) for late answers, a move also thins out its markers before its hold. An answer that is late all the same now delays that next hop's packets: that page has the runs.

## The fourth cause
This is how it was before its fix.

The source starves its own packets while it sends the offer's 4,000 markers. It sends 32 in every turn, so it has no time to spare and counts as behind. It then reads from its rings only as many packets a turn
as have lately taken 300 µs (`Overload::packets_per_turn`). But the markers' time is not counted as a move's, so it passes for the cost of those packets. The fewer it reads the dearer they seem, until it reads one or two a turn.
The rest wait in the ring until the markers have all gone.

Three runs of the test in `make links` had their loopback captured, on crowded cores. They took 25, 40 and 89 ms, and were alike:
- The delay grew while the offer's markers left, before any hold, and the source itself sent the slowest packet.
- In the slowest run the source sent 38 to 50 packets in each of three spans of 20 ms, where 400 came. It sent 596 to 748 markers in each, so that is two packets a turn.
- Meanwhile every marker was answered, within 2.5 ms.

So [late answers](late-answer.md) were not the cause there. Nor do they fit the failures on idle cores, whose holds took 6.3 and 3.8 ms: one thread answers all the echoes in order, so those from before a hold had been answered by its end, unless they were lost.
A slow run has more markers because more paths are used while its first round lasts (reasoned).

The scripted test has the real one's routes, flows and rate, a real switch and ring, and no fault. It charges the source 20 µs for each datagram, where the captures had 14 to 34 for each marker. A packet then takes 66 ms, with 6,841 markers.
The real failures had 7,013 and 7,301. If the markers' time is reported as the move's, and nothing else changes, it takes 21 ms.

**That the test has the cause of the two failures on idle cores is thought, and not known.** Those runs were not captured, and no real worker's allowance was read: the captures show only its effect.

**Now** the worker says when a turn's markers are for a move (`Outbox::marks_for_move`). The driver then counts as the move's time that poll, and the markers' share of the time that their paths took to send.
Probes at rest do not count. The scripted test goes by the same word, and takes 21 ms. The test in `make links` has since [passed on idle cores](#review). It failed in both runs on a host with twenty threads to a core. The one that was read had delays of 250 ms at rest, and so says nothing.
Links by datagram were not tried. The simulator cannot show this, since it has two next hops and its markers take no time.

## The fifth cause
Each turn still had 32 markers and 300 µs of packets, whatever the packets needed. At 34 µs for a marker, which the captures had, that leaves them 22% of the worker's time where they need 40%. The queue then grows for as long as the markers last.
The scripted test charged a marker only 20 µs. With 34 a packet takes 74 ms there. With 60 it takes 175 ms, and 2,883 packets are shed.

**Now** a full turn of markers is followed by up to eight with none, while packets are left waiting and no slot is held. The three cases take 2, 4 and 6 ms, where the first took 21.
That this is what `make links` met at 6c20f9a1 is thought, and not known: those runs were not captured. With the fix it was run once, at idle priority with seventeen threads to a core, and failed with 239 ms, which says nothing.
The scripted test is never granted, so it does not show how many markers are left for the hold.

## Cost
A worker that has a backlog takes longer over an offer's markers, by up to 2.4 ms for each 32.
The table takes 512 KB of the kernel's memory for each process. A copy rests for its markers' time too, as for any of a move's, so with thousands of paths it may begin up to 200 ms later. The driver reads its clock once more for each path that has a marker. A turn that has markers due still looks at every path. Nothing was measured beyond 1,000 next hops, though 16,384 are allowed.

## Tests
- `the_barrier_pings_of_many_paths_go_a_few_in_each_turn` in `crates/protocol/tests/rules/next_hops.rs`.
- `the_table_of_descriptors_is_grown_before_any_packet_could_wait_for_that` in `crates/node/src/sys/descriptors.rs`.
- In `make links`: `a_move_with_many_next_hops_keeps_its_bound` in `crates/ferry/tests/links.rs`. Only this shows the third cause, which is one of time alone.
- For the fourth cause: `the_barrier_pings_of_a_thousand_next_hops_delay_no_packet_by_over_50_ms` and `probes_are_no_work_of_a_moves` in `crates/protocol/tests/rules/many_hops.rs`,
  `the_time_of_a_moves_barrier_pings_is_the_moves` and `and_so_is_the_time_that_they_take_to_send` in `crates/node/tests/driver/datagrams.rs`, and `the_time_of_barrier_pings_is_told_from_that_of_packets` in `crates/node/src/driver/egress/tests.rs`.
  The first plays the driver itself, so it shows only the worker's half. Its control, which took every marker for the move's, is now the same test and has gone.
- For the fifth: `nor_do_barrier_pings_that_take_longer_than_packets` in `crates/protocol/tests/rules/many_hops.rs`.

Run again five times, the one in `make links` gave 22, 11, 11, 8 and 13 ms, with about 5,500 markers. The rescales of the shipped program, checked from outside, lost nothing, and their slowest packets took 34, 33 and 37 ms,
and 46 with next hops that answer no echo. That was on four cores and unpinned, beside builds. The old program there took 106 ms and shed 36 packets.

## Known issue
With about a thousand next hops in use, a move has now and then delayed packets by a little over 50 ms though nothing had failed: 55 ms has been seen, in a debug build on idle cores, in about one run of five of `make links`. A likely cause has since been mended, and six runs of six on idle cores have passed, which is too few to be sure. The reported hold does not show it. Route through fewer next hops, such as a few gateways.

## Review
An independent review read the fix, and ran the test in `make links` again. `make test` shows the first two causes, and not the third.

The test in `make links` passed at 069545a with 40 ms, and failed at fea032f with 56. At 6ce746f it failed three times in nine, with 59, 84 and 86 ms, and the other six took 9 to 26. Builds shared the cores in all
those failures, so they may be [waits for a core](core-wait.md). Those were not traced.

With the keeping back it failed twice in eight runs beside builds, with 50 and 84 ms. Then it passed 31 times with probes for kept packets and for waits for a core, so those failures were not traced either.
None of those 31 kept a packet back.

At 6604b81c it **failed on 16 cores that nothing else used**, with 55 ms, where the longest hold was 6.3 ms and no move aborted. So builds do not explain it.

After the fix of [late-answer](late-answer.md) it was run at idle priority on a crowded machine, and failed twice in five, with 78 and 119 ms. Twelve more runs had probes, on a machine that was more crowded still.
Those that were read took 412 to 709 ms, and their workers often waited 15 to 68 ms for a core. So they say nothing of the failure on idle cores.

At 950b9b53 it **failed again on 16 cores that nothing else used**, with 64.5 ms, where the longest hold was 3.8 ms and no move aborted. It sent 7,301 markers.
Six more runs, on eight cores each, sampled every thread's wait for a core each 20 ms. They took 7, 10, 21, 38, 47 and 61 ms. In the last no worker waited over 2 ms between two samples, and no thread over 8, so **such waits do not explain it**.
The two slowest sent over 7,000 markers, and the two quickest under 5,200. That pointed to late answers, but the captures [show another cause](#the-fourth-cause).

At 3545aa52 it **failed a third time on such cores**, with 65.9 ms, where the longest hold was 2.2 ms and no move aborted. It sent 7,878 markers.

A review of the fourth fix ran `make links` three times on eight idle cores, and all 16 tests passed each time. This one took 15.6, 12.3 and 17.7 ms, with 10,167, 9,046 and 10,016 markers. That is more markers than the failures had, which was not traced.
It passed in some runs before the fix too, so three runs are no proof. The case `many-hops` of `tools/promises` was run once, and held: 33 ms in seven rescales, with nothing lost or shed.
No test saw whether the driver counts the time to send the markers, since the scripted one plays the driver itself. `and_so_is_the_time_that_they_take_to_send` now does, and fails without that.

At 6c20f9a1, with the fourth fix, it **failed again on 16 cores that nothing else used**, with 55.5 ms. The longest hold was 1.9 ms, no move aborted, and it sent 9,417 markers. Eight more runs, on eight cores each, took 3, 7, 9, 12, 12, 17, 25 and **50.1** ms.
The machine's other cores were busy, and neither waits for a core nor stolen time were measured. A [fifth cause](#the-fifth-cause) has since been found.

At a2a8ebea, with the fifth fix, it passed on 16 cores that nothing else used, with 37 ms. Five more runs, on eight such cores, took 26, 14, 6, 4 and 9 ms, and all 17 tests passed each time. Under 2% was stolen from any.
If one run in five still failed, six would pass one time in four, so that is no proof. In the same check `many-hops:two` [had 26 packets take up to 100 ms](../runs/promise-runs.md#every-run), in a run where a hold ended with next hops yet to answer.
At a841be38 it passed again, with 4 ms, and both cases held.

## The conditions in full
With about a thousand next hops in use, a move has now and then delayed packets by a little over 50 ms though nothing had failed: 55 ms has been seen, in a debug build on idle cores, in about one run of five of `make links`. A likely cause has since been mended, and six runs of six on idle cores have passed, which is too few to be sure. The reported hold does not show it. Route through fewer next hops, such as a few gateways.
