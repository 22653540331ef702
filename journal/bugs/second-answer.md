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

At first a host could also follow itself on a port if the server had echoed the same bytes. A late copy then reached a later socket of that host. The exception is gone: [only DNS and NTP](not-dns.md) reuse a port early.
Such probes are now refused above about 250 a second for each public address.

A review found that the exception covered NTP too. Simple clients leave the transmit timestamp at zero, so one could be given a time that was over 20 s old. And the note of who had asked was a digest of 32 bits, which matched other hosts by chance. Both are mended.

## Tests

- `a_second_answer_within_the_hold_down_reaches_no_other_client_though_ports_are_short` in `crates/flows/tests/slot/queries.rs`
- `lookups_are_refused_instead_if_their_answers_cannot_be_told_apart` in `crates/flows/tests/slot/queries.rs`
- `a_second_echo_reaches_no_other_host` in `crates/flows/tests/slot/queries.rs`
- `nor_does_it_reach_a_later_socket_of_the_same_host` in `crates/flows/tests/slot/queries.rs`

The marked test had a thousand hosts send the same three bytes, and asked both that none be refused and that no late answer pass. A late answer and a new one were then the same packet.
So it is now two tests: one with real identifiers that asks for both, and one with the old bytes that allows refusals above 330 a second.
The latter failed with 219 late deliveries, and was relaxed to allow those to the same host. A review put the strict form back, and it now passes.
