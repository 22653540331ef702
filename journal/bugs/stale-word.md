+++
status = "mended"
+++

# stale-word: a switch that wakes sheds by a word that has waited for it

## How it showed
Seed 1000001978000911: a switch was frozen for 174 ms, and shed on waking for an overload that was over.

## Cause
The old acknowledgement emptied the link, so it no longer looked silent. And the switch noticed its own stall only at its next poll.

## Fix
It notices the stall before it takes the word, and a link that is catching up sheds nothing. A word in a ring wakes nobody, so it is dated from the look before the one that found it (seed 1000001900000181).

A freeze of under 50 ms is no stall, so every word that comes by datagram is dated from when the switch should have woken, if that is past. While an acknowledgement is owed it wakes to probe, 8 ms after that was due, so little of a freeze goes unseen.

## Cost
One comparison for each acknowledgement. A switch that runs late keeps to a word for that much less.

## Tests
`nor_does_one_that_has_waited_for_a_frozen_switch` in `crates/protocol/tests/backlog.rs`, and `a_receipt_in_a_ring_sheds_what_is_overdue_unless_it_has_waited_for_a_frozen_switch` in `crates/protocol/tests/rules/rings.rs`.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`a_word_that_has_waited_for_a_frozen_switch_sheds_nothing` in `crates/protocol/tests/backlog.rs`. `a_word_in_a_ring_is_as_old_as_the_look_that_missed_it` in `crates/protocol/tests/rules/rings.rs`. The seeds pass.
And `a_word_that_has_waited_through_a_short_freeze_lasts_no_longer_for_that` in `crates/protocol/tests/backlog.rs`.

## Review
Shorter freezes were tried, and showed that their word still counted as fresh. The dating of a ring's word got its scripted test.
A second review found that the fix had brought [stalling-switch](stalling-switch.md), and that a word which the network has delayed was [still believed](late-word.md). Both are mended. No seed of 18,000 showed a fault in the dating by lateness.
