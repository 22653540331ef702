+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "Hundreds of unfinished handshakes with the API, from many addresses or the operator's own, keep out clients other than `ferry`."
when = "An attacker keeps opening hundreds of connections to the API and sends a first byte on each, from hundreds of addresses or from the operator's own."
effect = "Clients such as curl are kept out, and so are viewers. `ferry` with the operator's token is not, unless the attacker has read one of its handshakes. Traffic is unharmed."
remedy = "Let only operators' networks reach the API."
+++

# crowded-handshake: a flood of connections keeps an operator out of the API

## How it showed
It was reasoned in [viewer-crowds-operator](viewer-crowds-operator.md#cost), and then shown with the real server. A relay held an operator's first bytes back while 256 others connected, with no token. The operator's connection was closed, and its request failed. With three others it was answered.
That is one try. A command tries again, so the flood must overtake each.

## Cause
The API keeps 256 connections, and a newcomer closed the oldest that was not an operator's. A connection is known for an operator's only once its token has been read, which is after the handshake.

## Fix
It is mended in part. A newcomer now closes a connection of the address that has the most, and first one that has made a request without the operator's token. An IPv6 /64 counts as one address.
The kernel keeps a connection that has sent nothing to itself for 10 s (`TCP_DEFER_ACCEPT`), and after that it goes before any that has begun a handshake.
`ferry` and the coordinators now announce their token in the first message of the handshake, as a protocol name (ALPN) with 32 bits of an HMAC of it. A connection that announces the operator's is spared, for as long as such connections
leave half of the room to the others. So a flood no longer keeps commands out, from any number of addresses.

To turn newcomers away would let idle connections do the same more cheaply, and a higher bound only asks for a faster flood.

## Cost
A pass over the connections for each newcomer, while there are 256. The announcement is in the clear, so whoever reads it can test guesses at a token. The tokens that `ferry keys` makes have 256 random bits.

## Tests
- `nor_does_a_flood_of_them` in `crates/node/src/api/tests.rs`
- `nor_does_a_silent_flood_from_another_address` in `crates/node/src/api/tests.rs`
- `nor_does_a_silent_flood_from_the_operators_own_address` in `crates/node/src/api/tests.rs`
- `nor_does_a_flood_of_unfinished_handshakes_close_a_commands` in `crates/node/src/api/tests.rs`
- `so_does_one_that_begins_a_handshake_and_never_ends_it` in `crates/node/src/api/crowding.rs`, expected to fail

## Known issue
A stock client, such as curl, sends nothing before the end of its handshake that an attacker could not send. If the flood comes from its address too, or from as many addresses as there are places, no server can tell them apart.
A server has finite room, so whichever it closes or turns away is as likely to be that client's as any other. More room only asks for a faster flood. Let only operators' networks reach the API.

An independent reading does not accept that as a limit, for two reasons.

- A stock client can send a secret in its first message. curl sends whatever server name it is given, so a name that is derived from the token would serve as `ferry`'s protocol name does.
- A flood can be no faster than the link. A gigabit carries about half a million new connections a second, so room for 100,000 outlasts a handshake of 200 ms. That is a matter of some hundreds of megabytes. Today a few hundred connections are enough.

Neither was built, and the figures are arithmetic.
