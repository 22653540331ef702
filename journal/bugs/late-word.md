+++
status = "mended"
+++

# late-word: a switch sheds by a word that is older than it knows

## How it showed
Three of 18,000 fresh overloaded seeds shed with no overloaded worker, all on rings. In 1000001900002509 and 1000001900005096 that was half a second and more after the overload, and in 1000001900004612 just over 50 ms.

## Cause
In the first two the network had kept acknowledgements back. A switch took the word of any whose mark was the latest, and on a link that uses its ring the mark stands still.

In the third a worker went on asking for shedding 35 ms after it was last saturated, and the switch kept to that word for 26 more. Each bound was under 50 ms, and their sum was not.

## Fix
A word counts only if its acknowledgement brings a new mark, or news of some packet. And it says how long ago the worker was last saturated, from which the switch counts its 44 ms.
That replaces the shorter life of a word on a link with nothing queued. In a large tier a word now outlasts the 44 ms by a busy worker's wait for an acknowledgement, which is 8 ms at most and not 64.

## Cost
The share is sent in 16 bits, beside its age, in acknowledgements and in rings.

## Tests
`shedding_stops_as_soon_as_the_worker_falls_silent_or_has_time_to_spare` in `crates/protocol/tests/backlog.rs`.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`a_late_copy_of_an_ack_sheds_nothing` and `a_link_sheds_for_under_50_ms_from_when_its_worker_was_last_saturated` in `crates/protocol/tests/backlog.rs`. `a_word_says_how_long_ago_the_overload_ended` in `crates/protocol/src/overload/mod.rs`.
The three seeds are in `failed-seeds.txt`.
None of over 20,000 overloaded seeds has shed for nothing since. `rescue-small` passed once. `rescue` was not run.

## Review
The edits to the old tests are sound. The test of the shorter life pinned a rule that is gone, and its successor pins the 50 ms themselves. The mutants of all of them still fail.
But the test of small bundles gave its word in an acknowledgement of nothing, which is now ignored, so it could no longer fail. It now acknowledges a packet.
A word in a ring was dated back by 4 ms at most, so after a freeze of 40 ms a switch shed until 81 ms after the worker's word. That limit is gone, and the test of a word in a ring has the case. This mend has had no second reader.
The time that an acknowledgement spends in the network is not counted, unless it is long enough to be a silence. That is read from the code.
