+++
status = "mended"
+++

# long-turn: a worker with dear packets paused a flow for over 50 ms

## How it showed
In the simulator, where a packet may cost 100 µs. Seed 1999003503 held a slot for 54.9 ms. Seeds 1900060939, 1000001900060939 and 1900111854 delayed a packet by 50.3 to 56.9 ms.
Any change sends a seed elsewhere, so these pass or fail by chance, and races stand for them. When last run, 1900060939 still failed, with 55.6 ms, and its twin on rings passed by chance.
At ef4bd4e, seed 1000001920001497 delayed a packet by 53.2 ms: a hold waited out a mute next hop, and its destination came to the packet 30 ms after the release. That is the second cause, going by its transcript. It too now passes by chance.

## Cause
There are two.

1. A hold's deadline is looked at only between turns, and a turn took a whole datagram or more. One that began 28 ms into a hold took 27 ms.
2. All that a hold has gathered reaches the destination at once. If traffic steps up during the hold, or the destination has other work of the kind, that is more than it can do in the
   20 ms that are left. The leader's limit on what it grants together goes by the load before the hold.

## Fix
The first is mended unless a packet costs over 78 µs. During a hold, a turn takes 5 ms of packets, or 64 if that is more, and the rest wait for the next. In seed 1900111854 those 64 were the long turn.

A source that resumed served 64 held packets of one switch before any of the next, so the last switch's oldest packet could take 56 ms. They now take short turns.
See `a_source_that_resumes_serves_the_held_packets_of_all_switches_in_turn` in `crates/sim/tests/races/overload/hand_overs.rs`.

For the second, a source aborts a hold that would delay a packet by over 50 ms (`moves/long_holds.rs`). It compares the work that the hold has gathered with the load that it reported, by which the leader granted the move.
If the excess is over 5 ms, the hold ends that much before 35 ms. The same rule aborts a hold whose pings left 20 ms late for a silent next hop, and one that a [raised deadline](deadline-40.md) would let wait for a stalled destination.

Two sources do not abort. One is overloaded: its packets wait for longer in any case, and a first try that let it abort failed `a_source_sheds_most_of_its_queue_before_it_hands_the_rest_on`.
The other has had three tries in a row aborted so, and its slots must move in the end. The count is the source's. Commit 09de829f kept one for each slot, which let a lasting cause abort as many moves as there were slots.

## Cost
One comparison for each packet, not measured. At the shipped program's cost of a packet, 5 ms is over 10,000 of them, so the limit is not reached.
A move that meets a surge or a stall is tried again 10 ms later, three times at most. If the fourth try meets one too, its packets [can take about 60 ms](surge-in-every-try.md).

## Tests
In `crates/sim/tests/races/delays.rs`: `a_burst_for_another_slot_does_not_prolong_a_hold` for the first cause, and `a_step_in_traffic_during_a_hold_delays_no_packet_by_over_50_ms` for the second.
So are `one_turn_of_dear_packets_at_the_deadline_delays_no_held_packet_by_over_50_ms`, in which a burst stands for what a source is sent as another move's destination, and
`a_step_in_two_holds_for_one_destination_delays_no_packet_by_over_50_ms`. That one used to rely on random traffic to make both holds long: a slot that has sent nothing since its offer is released in 0.1 ms.
It now sends a packet in each slot, and checks that both holds outlast the step.
`a_slot_moves_in_the_end_though_every_try_is_too_long` has the limit on tries, and `nor_does_one_of_nearly_the_whole_hold` in `crates/sim/tests/races/next_hops.rs` the source that stalls.

## Review
An independent review of the first fix replayed the four seeds, added two of the races, and read the limit on a turn for a packet that it could strand or reorder. It found none.
