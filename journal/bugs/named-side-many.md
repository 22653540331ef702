+++
status = "mended"
+++

# named-side-many: 64 mute next hops hide that an instance has lost a whole side

## How it showed
In an independent test, 64 of a named tenant's next hops answered no pings, and had lower addresses than the one that did. An instance that lost the way to all of them still served after 76 s, beside an idle spare.

## Cause
A worker's report names only the first 64 silent next hops. The leader took a full list for the loss of the whole side, so the sound workers seemed to have lost it too.

## Fix
A worker whose list is full also names, for each side, the next hop that answers best. A side with such a next hop is not lost.
So a worker that only the first 64 ignore is no longer taken for cut off either.

## Cost
An optional field in the report, which format 7 skips.

## Tests
- `nor_does_it_matter_how_many_of_them_answer_nobody` in `crates/protocol/src/coordinator/detector/sides.rs`
- `a_report_that_is_full_of_silent_next_hops_names_one_that_answers` in `crates/protocol/src/next_hop/tests.rs`
