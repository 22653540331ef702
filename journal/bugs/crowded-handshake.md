+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "Hundreds of idle connections to the API keep operators' commands out."
when = "An attacker keeps opening hundreds of connections to the API."
effect = "Operators' commands are kept out. Traffic is unharmed."
remedy = "Let only operators' networks reach the API."
+++

# crowded-handshake: a flood of connections keeps an operator out of the API

## How it showed
It was reasoned in [viewer-crowds-operator](viewer-crowds-operator.md#cost), and then shown with the real server. A relay held an operator's first bytes back while 256 others connected, with no token. The operator's connection was closed, and its request failed. With three others it was answered.
That is one try. A command tries again, so the flood must overtake each.

## Cause
The API keeps 256 connections, and a newcomer closes the oldest that is not an operator's. A connection is known for an operator's only once its token has been read, which is after the handshake.

## Fix
None was tried. To turn newcomers away would let idle connections do the same more cheaply, and a higher bound only asks for a faster flood.
To close a connection of the address that has the most would stop a flood from a few addresses, but not one from many, or from behind the operator's own proxy.

## Cost
None.

## Tests
- `a_few_newcomers_do_not_close_an_operators_connection_during_its_handshake` in `crates/node/src/api/tests.rs`
- `nor_does_a_flood_of_them` in `crates/node/src/api/tests.rs`, expected to fail

## Known issue
Someone who can reach a coordinator's API, and opens 256 connections to it during each of an operator's handshakes, keeps that operator's commands out. He needs no token. The tier's traffic does not use those connections. Let only operators' networks reach the API, or limit each address's connections in a firewall.

## Review
None yet.

## The conditions in full
Someone who can reach a coordinator's API, and opens 256 connections to it during each of an operator's handshakes, keeps that operator's commands out. He needs no token. The tier's traffic does not use those connections. Let only operators' networks reach the API, or limit each address's connections in a firewall.
