+++
status = "open"
severity = "low"
breaks = ["B16", "D48"]
harm = "refusal"
summary = "After both ends lose a TCP connection in silence, the first new one from that port can be reset."
when = "Both ends silently lose a TCP connection behind firewalls. Its backend or address is then retired, or its slot has lately failed over."
effect = "The first new connection from the same port is reset."
remedy = "Connect again, or from another port."
+++

# unheard-challenge: a port could not be used again if both ends lost its connection and neither heard a challenge

Part of it is mended. 

## How it showed

By reading the fix of [forged-handshake](forged-handshake.md), which brought it, and then in a test of one slot.

## Cause

No handshake replaced a connection that seems live until one of its ends had reset a challenge. If firewalls drop both challenges, a true handshake looks just like a forged one.

## Fix

To replace the old connection after some tries would let a forger win by trying as often. But the tier need not choose, since both connections have the same mapping. After two challenges of the client the handshake passes,
and the record is *unfollowed*: every segment passes, for its receiver to judge. It ends only by `tcp_established`, or by the reset of a later challenge, whose number no forger knows.

An heir does not do this for `inherited_ports`, while only a segment's numbers keep it from the wrong client.

Nor is it done if the old backend or public address takes no new connections. In those cases the tier gets the client's word in another way. Every firewall passes the answer to a SYN, so after two challenges in vain
every second one is such an answer, from a number 1 to 3 GiB away from the old connection's. A client that has that connection ignores it. One that acknowledges it has not, and no forger knows the number. The tier then ends the old flow,
and resets the connection that it has just accepted, which has no server. The next one from that port opens afresh.

That one reset is what is left. Until the client has acknowledged an answer, a run in which both ends have lost the connection looks just like one in which it is idle, the handshake is forged and the challenges are lost.
So the answer must come before the old flow may end, and these are the ways to let a true server give it:

| idea | why not |
| --- | --- |
| Replace the record, after more tries or more time. | In the second run that ends a live connection. |
| Share the record all the same. | A backend or an address that was retired gets a new connection, and each one renews the record, so it may never drain. |
| Keep two records for one key, and choose by sequence numbers. | Only those numbers would keep a live connection on its mapping. The two sets of windows move, a forger can move one set at will, and where they meet a segment may get the wrong mapping. |
| Give the tier's own answer, and join the client to a server afterwards. | The server chooses another number, so the tier would have to change the numbers of every later segment and of its options. That is a proxy. |
| Share the record in an heir. | A shared record passes every segment, so a dead owner's connection on that port would reach the new client. |

## Cost

No memory. Such a connection opens at its fifth SYN, which Linux sends after 4 s, or 15 s before version 6.5. Its close is not seen, so its record stays for `tcp_established`, and the tier no longer drops segments outside its windows. Whoever can forge both ends can do that
to a live connection, which goes on as it would with no NAT. The bits of one byte of a record have changed, in a format of patches that has not been released.

Where the tier answers itself, it does so by the sixth SYN. The client takes itself to be connected for one round trip. It is offered no window, and nothing that it sends is acknowledged.

## Tests

In `crates/flows/tests/slot/restarts.rs`:

- `a_port_is_freed_though_neither_end_hears_its_challenge`
- `a_forger_who_outlasts_the_challenges_ends_neither_connection`
- `a_move_at_every_step_forgets_neither_the_challenges_nor_the_sharing`
- `a_forger_who_is_only_outside_cannot_switch_off_the_checks_of_a_window`
- `a_successor_follows_every_connection_for_as_long_as_it_wants_proof`
- `a_record_that_two_connections_have_shared_keeps_no_retired_backend_either`
- `a_port_is_freed_from_such_a_backend_though_neither_end_hears_its_challenge`, whose client now answers a SYN as a real one does
- `so_it_is_in_a_successor_and_across_a_move`
- `the_tiers_own_answer_ends_no_connection_that_its_client_still_has`
- `a_forged_acknowledgement_does_not_tell_the_number_of_the_tiers_own_answer`
- `the_very_first_connection_from_such_a_port_gets_another_backend`, expected to fail

On the shipped program the four cases `linux:forgotten*` hold, and so do `forged-handshake`, `linux:reused-port` and `tcp-state`.
The fifth, `linux:forgotten-retired`, came with the tier's own answer. On a debug build its 100 deaf Linux clients all reached a live backend within two tries and 5.5 s.

## Known issue

If both ends lose a TCP connection without a FIN or a reset, both are behind firewalls that drop stray ACKs, and its backend or public address has since been retired or marked down, the first new connection from the same port to the same server is reset as it opens, by its sixth SYN. The next one works, and so does another source port at once. `old_connection` counts the challenges. An instance that has inherited the slot does likewise, whatever the backend or address, until `timeouts.inherited_ports` after the death.

## Review

It was not broken. A forger who is only outside does use up the challenges of a VIP's client, but a backend that has the connection accepts no SYN, so the record stays followed. The marks outlive a move at each step.
By reading, a shared record keeps its mapping and is closed only by an old number. It is never followed again, and anyone who knows its ports can keep it alive. The mutants that were pointed at new code take out the same rules.

The tier's own answer was broken once. Its number came from the client's last acknowledgement alone, which a forger outside can set if it hits the windows while data is on its way. It could then end a live connection with a few SYNs and one ACK.
The number now also has 31 bits of the one that a reset needs, which only the server sets. `linux:forgotten-retired` was not run again. The test that was expected to fail is unchanged but for its name.

## The conditions in full
If both ends lose a TCP connection without a FIN or a reset, both are behind firewalls that drop stray ACKs, and its backend or public address has since been retired or marked down, the first new connection from the same port to the same server is reset as it opens, by its sixth SYN. The next one works, and so does another source port at once. `old_connection` counts the challenges. An instance that has inherited the slot does likewise, whatever the backend or address, until `timeouts.inherited_ports` after the death.
