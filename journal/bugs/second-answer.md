+++
status = "mended"
+++

# second-answer: a very late second answer to a query could reach another client

## How it showed

By reading. Format 6 had no such case: it kept every query's port from its server for the whole `port_hold_down`, and refused the lookups beyond 330 a second.

## Cause

A slot that would otherwise refuse a query took the port of one that was answered at least 20 s ago. The tier counted packets and did not read them, so it could not tell
a further answer to the old query from the new query's.

## Fix

[Answers are matched to queries](../decisions/queries.md) by their identifiers.

## Tests

- `a_second_answer_within_the_hold_down_reaches_no_other_client_though_ports_are_short` in `crates/flows/tests/slot/queries.rs`
- `lookups_are_refused_instead_if_their_answers_cannot_be_told_apart` in `crates/flows/tests/slot/queries.rs`

The marked test had a thousand hosts send the same three bytes, and asked both that none be refused and that no late answer pass. A late answer and a new one were then the same packet.
So it is now two tests: one with real identifiers that asks for both, and one with the old bytes that allows refusals above 330 a second.
