+++
status = "mended"
+++

# stale-overload: packets were shed on the word that a worker wrote before it froze

## How it showed
In three [overloaded seeds](overload-by-chance.md), such as 1961001380 at 1ebdd369. A packet that came during a freeze was shed 27 ms after it, though the worker had not been overloaded since.

## Cause
The worker froze between writing an acknowledgement and sending it. That said `Overloaded`, and the switch dated it by its arrival. So every packet that had come during the freeze counted as having met an overload.

## Fix
An overload that the first acknowledgement after a silence tells of is forgotten, unless the next one says the same. And nothing is shed on one that ends a silence of 100 ms and itself took that long.

## Cost
A worker that is still overloaded after a stall must show it again for 55 ms, as it already had to when its first word was fresh.

## Tests
- `an_overload_before_a_freeze_sheds_nothing_that_came_during_it` in `crates/sim/tests/races/overload/stalls.rs`
- `an_overload_that_only_the_first_ack_after_a_stall_tells_of_is_no_reason_to_shed` in `crates/protocol/src/overload/admission.rs`

The second half of the fix was tried only on seed 1000001961501755.
