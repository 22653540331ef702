+++
status = "mended"
+++

# early-hold: a move hands on the queue of an overload that has just begun

## How it showed
In seed 1000001900006905 a packet waited 55 ms, and no worker had been busy for long enough to explain it. A hold had begun 25 ms into an overload, with 29 ms queued.

## Cause
A source that is not yet saturated put a move off if packets alone had filled its last 10 ms, or if its queue was over 30 ms. This one had spent half a millisecond on the move itself, so neither held.

## Fix
Such a source waits whenever its last 10 ms were full, whatever filled them.

## Cost
A hand-over may wait a slice or two after a part that took a long time to export, and up to 400 ms, once, while another move's hurried copy fills the source's time. It pauses nothing meanwhile. That is reasoned.

## Tests
`a_source_whose_overload_has_just_begun_does_not_add_a_hold_to_its_queue` in `crates/sim/tests/races/overload.rs`.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`a_short_queue_puts_off_a_move_at_the_start_of_an_overload` in `crates/protocol/src/overload/mod.rs`. The seed is in `failed-seeds.txt`.

## Review
Read, and its two mutants fail their tests. The wait beside a hurried copy was added to the cost.
