# stale-word: a switch that wakes sheds by a word that has waited for it

**Partly mended.**

## How it showed
Seed 1000001978000911: a switch was frozen for 174 ms, and shed on waking for an overload that was over.

## Cause
The old acknowledgement emptied the link, so it no longer looked silent. And the switch noticed its own stall only at its next poll.

## Fix
It notices the stall before it takes the word, and a link that is catching up sheds nothing. A word in a ring wakes nobody, so it is dated from the look before the one that found it, by 4 ms at most (seed 1000001900000181).

A freeze of under 50 ms is no stall, and the word that waited through it still counts as fresh. Dating every word by the switch's own lateness should mend that, and was not tried.

## Cost
One comparison for each acknowledgement.

## Tests
`a_word_that_has_waited_for_a_frozen_switch_sheds_nothing` in `crates/protocol/tests/backlog.rs`. `a_word_in_a_ring_is_as_old_as_the_look_that_missed_it` in `crates/protocol/tests/rules/rings.rs`. The seeds pass.
Still failing: `a_word_that_has_waited_through_a_short_freeze_lasts_no_longer_for_that` in `crates/protocol/tests/backlog.rs`.

## Known issue
If a switch stands still for up to 50 ms just as a worker's overload ends, it may go on shedding that worker's packets for some 25 ms after it wakes. No accepted packet is affected.

## Review
Shorter freezes were tried, and showed the remainder. The dating of a ring's word got its scripted test.
