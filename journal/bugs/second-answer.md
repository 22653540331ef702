+++
status = "open"
severity = "medium"
breaks = ["D11"]
when = "Over 330 lookups a second for each public address go to one DNS or NTP server, and it answers one of them again over 20 s later."
effect = "That answer can reach the port's next client, who may be of another tenant."
remedy = "Keep one public address for every 330 lookups a second to the busiest server."
+++

# second-answer: a very late second answer to a query can reach another client

## How it showed

By reading. Format 6 had no such case: it kept every query's port from its server for the whole `port_hold_down`, and refused the lookups beyond 330 a second.

## Cause

A slot that would otherwise refuse a query takes the port of one that was answered at least 20 s ago. The tier counts packets, and does not read them. So it cannot tell
a further answer to the old query from the new query's. It may even be the *first* answer to one of two queries, if a copy of the other's answer was counted in its place.

A stub resolver discards such an answer by its identifier and question. But its host has then seen what another client looked up.

## What would mend it

Not a longer wait alone: at 1,000 lookups a second, all the ports of an address come round in 64 s. A flow that takes a port early could remember the first two bytes of each of its
queries, which are DNS's identifier, and pass only answers that begin with one of them. That leaves one case in 65,536, and NTP needs other bytes. It has not been built.

## Tests

- `a_second_answer_within_the_hold_down_reaches_no_other_client_though_ports_are_short` in `crates/flows/tests/slot/queries.rs`, expected to fail
