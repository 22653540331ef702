# forged-handshake: someone who can forge both ends of a connection can end it without seeing it

**Open.**

## How it showed

On the shipped program, a SYN in each tenant's name and a SYN-ACK in its server's ended 200 of 200 connections. The forger knew their addresses and ports, and none of their numbers.

## Cause

A record follows a client's new SYN once the server has acknowledged it. Whoever sends both chooses both numbers, and could send the last ACK too.

## Fix

None was tried yet. [forged-source](bug-forged-source.md) narrows it: the forger must be behind the same next hop as the tenant or the backend, and must forge from outside as well.

Two ways are left. The tier could challenge *every* restart, as it does [for a retired backend](bug-retired-backend.md), and believe only the client's exact reset. That costs each reused port a second or two, and
a client whose firewall drops the challenge could not reuse one. Or a record could keep the old numbers beside the new until the old connection times out, which takes 21 bytes more.

## Cost

Nothing.

## Tests

- `a_handshake_that_is_forged_from_both_sides_does_not_end_a_connection` in `crates/flows/tests/slot/restarts.rs`, expected to fail

The run above is `tools/promises/run forged-handshake`.

## Known issue

Someone who can forge a tenant's or a backend's address behind its own next hop, and the far end's address from outside too, can reset a TCP connection whose ports he knows. Have each gateway check its hosts' source addresses.
