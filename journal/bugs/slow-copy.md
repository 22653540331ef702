+++
status = "mended"
+++

# slow-copy: a full, busy slot does not leave a slow host that is to exit

## How it showed
A review found that the races of SIGTERM had been replaced only at the shipped program's speed. On a host that copies half as fast, a full and busy slot stayed, and its flows ended with the instance. At 8a53ebb8 they moved.

## Cause
This was left of [large-hand-over](large-hand-over.md). The cap on a slot is sized so that a final copy of all its flows just fits a hold at 430 ns each. A source begins no hold that
it would not finish, and nothing else gave the copy more time.

## Fix
A worker that is to exit begins a rescue if it has released no slot for 2 s and a move fails for too many changes. It also does after 10 s, if the pass that is under way would not end by 25 s.
From then on copies get half of its time, and at least a quarter of the destination's, and a move repeats its pass until the changes fit a hold. The destination is told by the flag that overloaded sources already use.

A longer pause was not built. The leader gives a granted move 200 ms, and the buffers for held packets are sized for the usual hold.

## Cost
During a rescue, packets may be delayed by more than 50 ms, or shed. Open flows count for more. A drain with no SIGTERM still leaves such a slot until it is quieter, which ends no flow.

## Tests
- `so_it_does_on_a_host_that_copies_half_as_fast` in `crates/sim/tests/races/delays.rs`.
- `a_worker_that_is_to_exit_hands_over_a_slot_though_packets_leave_too_little_time_to_copy_it` in `crates/sim/tests/races/delays.rs`.
- `a_worker_that_is_to_exit_hands_over_a_slot_however_long_a_pass_takes` and `but_a_long_pass_that_will_end_in_time_delays_no_packet` in `crates/sim/tests/races/delays.rs`. Their flows are now in eight slots, because of the cap.
