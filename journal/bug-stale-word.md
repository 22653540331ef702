# stale-word: a switch that wakes sheds by a word that has waited for it

**Mended.**

## How it showed
Seed 1000001978000911: a switch was frozen for 174 ms, and shed on waking for an overload that was over.

## Cause
The old acknowledgement emptied the link, so it no longer looked silent. And the switch noticed its own stall only at its next poll.

## Fix
It notices the stall before it takes the word, and a link that is catching up sheds nothing.

## Cost
One comparison for each acknowledgement.

## Tests
`a_word_that_has_waited_for_a_frozen_switch_sheds_nothing` in `crates/protocol/tests/backlog.rs`. The seed passes.
