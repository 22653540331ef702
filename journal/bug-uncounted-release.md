# uncounted-release: the log may call a move confirmed that was not

**Open.**

## How it showed
By reading: the protocol's page admitted it. The race below holds up a source's messages just as it releases [with no answer from a next hop](bug-unanswered-release.md).

## Cause
A forwarded packet proves the release to the destination, and says nothing of the hold. If it outruns both of the source's messages, the destination reports the release with no next hop named, and the log takes that for a move that was confirmed.

## Fix
None was tried. The log could record such a hold as unknown, or a forward could carry the word. Either changes a format.

## Cost
None.

## Tests
Expected to fail: `the_log_knows_of_an_unconfirmed_move_though_a_forwarded_packet_is_the_first_word_of_it` in `crates/sim/tests/races/next_hops.rs`.

## Known issue
An operation's output, `ferry history` and `ferry status` may count too few unconfirmed moves, if a source's connections were slow just as it released. The source's own log and `ferry_worker_unconfirmed_moves_total` are exact.
