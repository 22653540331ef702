+++
status = "mended"
+++

# late-agreement: a late next hop and a short wait for a core abort a move

The fix of [unanswered-release](unanswered-release.md) brought it.

## How it showed
From outside at 950b9b53, in the case `slow-hop:uneven`, whose next hop answers each marker after 0 to 100 ms. One move in 22 rescales was aborted as `deadline`, and the longest hold was 33.6 ms.
Row D30 of [the promises](../../tools/promises/README.md) says that a late next hop cannot abort a move. The tier and the next hop had two cores between them, and 0.1% of their time was stolen.

## Cause
A source that has no answer may release only once its destination has agreed to keep packets back. It asked 10 ms before `hold_deadline`, and aborts if it has no agreement by then. So either party could stand still for less than 10 ms there, where a move whose next hop answers has 30.
And a source that stalled for over 5 ms as its hold began aborted at 35 ms, since the wait for its marker had begun too late to fit.

The simulator shows both. The case does not measure waits for a core, so that one caused its abort is inferred.

For diagnosis the case was run 16 more times, and failed once, with a hold of 35.4 ms. At 6604b81c it held in 16 of 16, which is too few to tell the two apart. These rules are the same in both.
But [copies of markers](late-answer.md) give the case's next hop more to do on those two cores, and may have made it likelier.

## Fix
- The source asks 5 ms into any hold that lasts so long, as it already did for a silent next hop or a slow destination. That leaves 25 ms, and one rule where there were two.
- A source that stalled before it sent releases 5 ms after the deadline, if it has the agreement. The destination keeps back for the rest of the wait, which counts from when the marker left.

A party that stands still from the first 5 ms of a hold until its deadline still aborts the move, as does one that misses the hand-over by as much.
To ask as the hold begins would gain those 5 ms, but then every release would have a wait to end.

## Cost
A hold of 5 to 20 ms now has up to four more messages. If its source dies between the answer and its word of that, the destination keeps back [for the whole wait](late-answer.md). Only longer holds risked that before:
with a next hop 7 ms away, a cut of 200 ms between the workers now delays packets by 530 ms. To send the word again would shorten that only to the length of the cut, and was not tried.

A source that stalls for 20 to 30 ms before its marker now has a silent next hop's packets wait 50 to 60 ms, where it used to resume at 35 and abort. No rule keeps order, the move and the time there, and time is the one that gives way.
Both are among the known issues of late-answer, with tests. No format has changed.

## Tests
In `crates/sim/tests/races/next_hops.rs`: `nor_one_whose_next_hop_is_late` and `whenever_in_the_hold_that_wait_comes` fail without the first change.
`a_source_that_stalls_before_it_sends_keeps_order` fails without the second. It expected an abort after stalls of 10 and 28 ms, and now expects a release at the same 35 ms, in order. It has a new stall of 32 ms, which still aborts.

`slow-hop:uneven` was run again once, and held: none of 24 rescales aborted a move, and the longest hold was 31.3 ms. It used to fail about once in 16 runs, so that shows little.

## Review
Found by the check from outside. A review then tried to break the fix.
- Each test fails with its rule taken out. `a_source_that_stalls_before_it_sends_keeps_order` still judges order: it finds an overtaken packet if the destination's wait is halved. It never judged the delay, so `a_short_stall_before_the_barrier_ping_to_a_silent_next_hop_delays_no_packet_by_over_50_ms` now does.
- Either worker was frozen, cut off from the other or killed at eight moments of a hold, with the next hop 7, 25 and 45 ms away. Those 144 races lost and reordered nothing that the checker forbids, and nor did 72 with a stall before the marker. They showed the two delays under Cost.
