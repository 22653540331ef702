# unheard-challenge: a port could not be used again if both ends lost its connection and neither heard a challenge

**Partly mended.**

## How it showed

By reading the fix of [forged-handshake](bug-forged-handshake.md), which brought it, and then in a test of one slot.

## Cause

No handshake replaced a connection that seems live until one of its ends had reset a challenge. If firewalls drop both challenges, a true handshake looks just like a forged one.

## Fix

To replace the old connection after some tries would let a forger win by trying as often. But the tier need not choose, since both connections have the same mapping. After two challenges of the client the handshake passes,
and the record is *unfollowed*: every segment passes, for its receiver to judge. It ends only by `tcp_established`, or by the reset of a later challenge, whose number no forger knows.

An heir does not do this for `inherited_ports`, while only a segment's numbers keep it from the wrong client.

Nor is it done if the old backend or public address takes no new connections, and no sound fix was found there. Take two runs: in one both ends have lost the connection, and in the other it is idle, the handshake is forged and the challenges are lost.
The tier sees the same packets in both, so it does the same. Each way to let the new connection in then breaks a promise that comes before new connections. This is reasoned, and none of it was built.

| idea | why not |
| --- | --- |
| Replace the record, after more tries or more time. | In the second run that ends a live connection. |
| Share the record all the same. | A backend or an address that was retired gets a new connection, and each one renews the record, so it may never drain. |
| Keep two records for one key, and choose by sequence numbers. | Only those numbers would keep a live connection on its mapping. The two sets of windows move, a forger can move one set at will, and where they meet a segment may get the wrong mapping. |
| Share the record in an heir. | A shared record passes every segment, so a dead owner's connection on that port would reach the new client. |

## Cost

No memory. Such a connection opens at its fifth SYN, which Linux sends after 4 s, or 15 s before version 6.5. Its close is not seen, so its record stays for `tcp_established`, and the tier no longer drops segments outside its windows. Whoever can forge both ends can do that
to a live connection, which goes on as it would with no NAT. The bits of one byte of a record have changed, in a format of patches that has not been released.

## Tests

In `crates/flows/tests/slot/restarts.rs`:

- `a_port_is_freed_though_neither_end_hears_its_challenge`
- `a_forger_who_outlasts_the_challenges_ends_neither_connection`
- `a_move_at_every_step_forgets_neither_the_challenges_nor_the_sharing`
- `a_forger_who_is_only_outside_cannot_switch_off_the_checks_of_a_window`
- `an_heir_follows_every_connection_for_as_long_as_it_wants_proof`
- `a_record_that_two_connections_have_shared_keeps_no_retired_backend_either`
- `a_port_is_freed_from_such_a_backend_though_neither_end_hears_its_challenge`, expected to fail

On the shipped program the four cases `linux:forgotten*` hold, and so do `forged-handshake`, `linux:reused-port` and `tcp-state`.

## Known issue

If both ends lose a TCP connection without a FIN or a reset, both are behind firewalls that drop stray ACKs, and its backend or public address has since been retired or marked down, a new connection from the same port to the same server times out. That lasts until the old flow expires after `timeouts.tcp_established`, about two hours. `old_connection` counts the refusals. Another source port works at once. An instance that has inherited the slot refuses likewise, whatever the backend or address, until `timeouts.inherited_ports` after the death.

## Review

It was not broken. A forger who is only outside does use up the challenges of a VIP's client, but a backend that has the connection accepts no SYN, so the record stays followed. The marks outlive a move at each step.
By reading, a shared record keeps its mapping and is closed only by an old number. It is never followed again, and anyone who knows its ports can keep it alive. The mutants that were pointed at new code take out the same rules.
