+++
status = "mended"
+++

# uncounted-release: the log may call a move confirmed that was not

## How it showed
By reading: the protocol's page admitted it. The race below holds up a source's messages just as it releases [with no answer from a next hop](unanswered-release.md).

## Cause
A forwarded packet proves the release to the destination, and says nothing of the hold. If it outruns both of the source's messages, the destination reports the release with no next hop named, and the log takes that for a move that was confirmed.
A party that a new leader asked about a move named no next hop either.

## Fix
A source releases with no answer only once the destination has agreed to [keep back](unanswered-release.md), and that request names the next hop. Both parties remember it until the log has closed the move.

## Cost
If the answer comes after that request and before the release, and the source's word of it is held up, the log counts the move as unconfirmed. Nobody who could tell it knew better.

## Tests
- `the_log_knows_of_an_unconfirmed_move_though_a_forwarded_packet_is_the_first_word_of_it` in `crates/sim/tests/races/next_hops.rs`.
- `both_parties_remember_that_a_move_went_unconfirmed` in `crates/protocol/tests/rules/next_hops.rs`.

## Review
An independent review read it, and found no order of messages that hides such a move. In the three `slow-hop` cases, on the shipped program, the commands and the history counted alike.
