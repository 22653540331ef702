+++
status = "open"
severity = "low"
breaks = ["D62", "N123"]
harm = "outage"
summary = "An instance that has lost all of the named tenants' next hops keeps its flows, if the 64 lowest of them answer no pings."
when = "The 64 next hops with the lowest addresses answer no instance's pings, and one instance loses its way to all of the named tenants' next hops."
effect = "That instance is not emptied, and its flows' packets for those tenants are lost."
remedy = "Let next hops answer pings, or drain the instance."
+++

# named-side-many: 64 mute next hops hide that an instance has lost a whole side

It is what remains of [named-side](named-side.md).

## How it showed
In an independent test, 64 of a named tenant's next hops answered no pings, and had lower addresses than the one that did. An instance that lost the way to all of them still served after 76 s, beside an idle spare, in both of two runs.
With 60 mute next hops it was emptied after 34 s.

## Cause
A worker's report names only the first 64 silent next hops. The leader takes a full list for the loss of the whole side (`names_all` in `detector/sides.rs`), so the sound workers seem to have lost it too.

## Fix
Commit 9d3d1b0f has one: a worker whose list is full also names, for each side, the next hop that answers best.
It has yet to be merged. The lost packet for which it was once left out [was the test's own](shared-check.md#fix).

## A fix that is not merged
Commit a7c6f456 has a fix, with its tests. It is in the history by a merge that changes nothing, since it has not been through all of the races and the seeds.

## Tests
- Expected to fail: `nor_does_it_matter_how_many_of_them_answer_nobody` in `crates/protocol/src/coordinator/detector/sides.rs`
