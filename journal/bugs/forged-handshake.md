+++
status = "mended"
+++

# forged-handshake: someone who can forge both ends of a connection can end it without seeing it

## How it showed

On the shipped program, a SYN in each tenant's name and a SYN-ACK in its server's ended 200 of 200 connections. The forger knew their addresses and ports, and none of their numbers.

## Cause

A record followed a client's new SYN once the server had acknowledged it. Whoever sends both chooses both numbers, and could send the last ACK too.

## Fix

No handshake replaces a connection that seems live: one that is established or half closed, and has had no reset at the end of its data. The tier answers the server's SYN-ACK with the old
connection's ACK, and likewise the client's resent SYN, as it did [for a retired backend](retired-backend.md). An end that has forgotten that connection resets it with the exact number, which no
forger knows, and the client's next SYN opens a flow afresh. An end that has not forgotten it sees a keep-alive. The ends take turns, since a firewall may drop either's challenge.

A connection that ended with data and a reset is still replaced at once, as [reused-port](reused-port.md) needs. So is one that is opening, or has had both FINs. Whoever has
[guessed both windows](blind-reset.md) can feign such an end, and that is open there.

To keep the old numbers beside the new was turned down: it takes 21 bytes, and a second forged handshake would push out one of the two.

## Cost

No memory. If both ends have lost a connection without a word, the next one from its port waits for a resend: 1.0 s with stock Linux, and 2.1 s if a firewall drops the server's challenge.
If firewalls drop both, see [unheard-challenge](unheard-challenge.md).

## Tests

- `a_handshake_that_is_forged_from_both_sides_does_not_end_a_connection` in `crates/flows/tests/slot/restarts.rs`
- `nor_does_it_after_a_guessed_reset` in `crates/flows/tests/slot/restarts.rs`
- `nor_does_a_forged_answer_to_them` in `crates/flows/tests/slot/restarts.rs`
- `either_end_that_has_forgotten_a_connection_frees_its_port_for_the_next` in `crates/flows/tests/slot/restarts.rs`

Four older tests let a handshake replace an established connection. Two now do so after a reset, and two answer the challenge first.
`tools/promises/run forged-handshake` again: 200 of 200 go on. In the three cases `linux:forgotten*`, 100 of 100 stock connections opened on such ports.

## Review

An independent review ran its mutants and all the cases `linux:*`, `tcp-state` and `forged-handshake`, which held, [reused-port](reused-port.md)'s too.
It put the established connection back into the test of stray answers. By reading, a challenge is routed to the address that was claimed, so a forger who cannot see that host's
packets learns no number. Challenges have no limit of their own, but each answers one packet on a known connection's ports, and is no larger.
