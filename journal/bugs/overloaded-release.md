+++
status = "mended"
+++

# overloaded-release: an overloaded source released its slots though a sound next hop had not answered

It was the part of [unanswered-release](unanswered-release.md) and of [late-answer](late-answer.md) that needed no fault of the next hop's.

## How it showed
A review of [retried moves](../decisions/paced-moves.md#review) found it in the simulator. Half a second after a switch had stalled, an overloaded worker was scaled out just as its next hop stopped answering, and a packet waited for 632 ms.
If the path had stalled instead, packets would have been reordered once 64 MiB waited behind it.

## Cause
An overloaded source retried a move only once, and not at all within a second of a stall, so as to shed fewer packets. That gave up the time and the order of accepted packets for the sake of some that had not been accepted.

## Fix
The exceptions are gone, with their three constants and their state. Whatever its load, a source releases without an answer only if the next hop is silent, is always late, or has left its moves unanswered for 8 s.

## Cost
An overloaded tier sheds for longer: by up to 8 s for each source, behind a router that drops most pings or while the switches that carry the answers keep stalling.

## Tests
In `crates/sim/tests/races/overload.rs`:
- `nor_does_it_just_after_a_switch_has_stalled` failed before.
- `if_they_keep_back_a_sound_next_hops_answers_its_slots_move_as_soon_as_those_come_and_in_order`
- `nor_can_they_put_off_its_relief_for_over_ten_seconds` bounds the cost.
- `switches_that_keep_stalling_do_not_put_off_an_overloaded_workers_final_copies` demanded the old rule. It now has a silent next hop, so it still shows that the stalls by themselves put off no final copy.
