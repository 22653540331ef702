+++
status = "mended"
+++

# named-side-many: 64 mute next hops hide that an instance has lost a whole side

It is what remains of [named-side](named-side.md).

## How it showed
In an independent test, 64 of a named tenant's next hops answered no pings, and had lower addresses than the one that did. An instance that lost the way to all of them still served after 76 s, beside an idle spare, in both of two runs.
With 60 mute next hops it was emptied after 34 s.

## Cause
A worker's report names only the first 64 silent next hops. The leader takes a full list for the loss of the whole side (`names_all` in `detector/sides.rs`), so the sound workers seem to have lost it too.

## Fix
A worker whose list is full also names, for each side, the next hop that answers best. The leader takes no side for lost that has one.

## Cost
An optional field in a worker's report, which is sent only in format 10.

## Tests
- `nor_does_it_matter_how_many_of_them_answer_nobody` in `crates/protocol/src/coordinator/detector/sides.rs`
- `a_report_that_is_full_of_silent_next_hops_names_one_that_answers` in `crates/protocol/src/next_hop/tests.rs`
