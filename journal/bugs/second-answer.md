+++
status = "open"
severity = "low"
breaks = ["D11"]
harm = "wrong answer"
summary = "A very late second copy of an echo from port 53 or 123 can reach another socket of the same host."
when = "Ports towards a server that echoes datagrams at port 53 or 123 are short, and a second copy of an echo comes over 20 s late."
effect = "It can reach a later socket of the same host, if that sent the same bytes, or once in 65,536 times other bytes."
remedy = "Add public addresses, to stay under 330 such exchanges a second for each."
+++

# second-answer: a very late second answer to a query could reach another client

It is mended for DNS and NTP, and between hosts.

## How it showed

By reading. Format 6 had no such case: it kept every query's port from its server for the whole `port_hold_down`, and refused the lookups beyond 330 a second.

## Cause

A slot that would otherwise refuse a query took the port of one that was answered at least 20 s ago. The tier counted packets and did not read them, so it could not tell
a further answer to the old query from the new query's.

## Fix

[Answers are matched to queries](../decisions/queries.md) by their identifiers.

One exception is left. If the data is neither DNS nor NTP, and the server echoes it, a host may follow itself on a port with the same identifier. That lets one host send the same probe 1,000 times a second.
The late copy then has the bytes that the new socket waits for, unless the 16-bit hashes have collided. To remove the exception would mend this, and refuse that host above 330 a second.

A review found that the exception covered NTP too. Simple clients leave the transmit timestamp at zero, so one could be given a time that was over 20 s old. And the note of who had asked was a digest of 32 bits, which matched other hosts by chance. Both are mended.

## Tests

- `a_second_answer_within_the_hold_down_reaches_no_other_client_though_ports_are_short` in `crates/flows/tests/slot/queries.rs`
- `lookups_are_refused_instead_if_their_answers_cannot_be_told_apart` in `crates/flows/tests/slot/queries.rs`
- `a_second_echo_reaches_no_other_host` in `crates/flows/tests/slot/queries.rs`
- `nor_does_it_reach_a_later_socket_of_the_same_host` in `crates/flows/tests/slot/queries.rs`, expected to fail

The marked test had a thousand hosts send the same three bytes, and asked both that none be refused and that no late answer pass. A late answer and a new one were then the same packet.
So it is now two tests: one with real identifiers that asks for both, and one with the old bytes that allows refusals above 330 a second.
The latter failed with 219 late deliveries, and was relaxed to allow those to the same host. A review put the strict form back, as the marked test.
