+++
status = "mended"
+++

# confirmation-forgotten: a confirmation was answered, and then lost with its leader

## How it showed

An independent test ran `ferry confirm` just after a power cut, and restarted the leader. The tier then waited for a confirmation again, and served nothing.

## Cause

The leader noted the operator's word in memory, and answered at once. It logged the resumption up to a lease later, and only after the switches had stored that did the head say that the log was trusted.

## Fix

The answer waits until the log is trusted, and comes after a write whose head says so. If the leader goes before that, the client sends the request to the next.

To log the word itself would have been quicker, but an old copy of the log could then carry it into a later restart. Every other request is answered only after the write that has its records.

## Cost

The command takes up to a lease and a tenth longer. If most witnesses cannot store the resumption, it exits with 3, which says that the outcome is not known.

## Tests

- `a_confirmation_that_has_been_answered_outlasts_its_leader` in `crates/sim/tests/races/resumptions.rs`
