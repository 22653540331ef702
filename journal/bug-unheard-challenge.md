# unheard-challenge: a port cannot be used again if both ends lost its connection and neither hears a challenge

**Open.**

## How it showed

By reading the fix of [forged-handshake](bug-forged-handshake.md), which brought it, and then in a test of one slot. It was not tried with real firewalls.

## Cause

No handshake replaces a connection that seems live until one of its ends has reset a challenge. If firewalls drop both challenges, a true handshake looks just like a forged one.

## Fix

None was tried. To give way after some tries would let a forger win by trying as often. The fix stays, since the old bug ended live connections, and this one refuses one pair of ports.

## Cost

None so far.

## Tests

- `a_port_is_freed_though_neither_end_hears_its_challenge` in `crates/flows/tests/slot/restarts.rs`, expected to fail

## Known issue

If both ends lose a TCP connection without a FIN or a reset, and both are behind firewalls that drop stray ACKs, a new connection from the same port to the same server times out, until the old flow expires after `timeouts.tcp_established`, about two hours. `old_connection` counts the refusals. Another source port works at once.
