+++
status = "mended"
+++

# retired-backend: new connections went on reaching a backend that was retired or dead

## How it showed

Clients reused 100 source ports, as a busy proxy does. With one backend dead and then retired, the same 55 failed in every round. A live backend that was retired still got 61 of 100.
By reading, a backend that died under an established flow got that port's SYNs for two hours.

## Cause

A new SYN took over any record that was not closed, backend and all. So it was with a retired public address.

## Fix

A new SYN replaces a record whose own SYN was never answered. Any other record ends only on the word of one of its ends, since a SYN may be forged. If its backend takes no new connections:

- and it accepts the SYN, the tier resets it, or [challenges it](forged-handshake.md) if the old connection seems live, and the client's resent SYN chooses afresh;
- and it is silent or resets the SYN, the tier answers the resent SYN with the old connection's ACK, as RFC 5961 has a server do. A client that has forgotten that connection resets it,
  with the exact number. One that has not sees a keep-alive.

Two simpler rules were turned down. If a SYN replaced the flow of a backend that is down, one forged packet could end a connection to one that is only failing its checks. If an unanswered SYN cut the flow's
time, two could, because Linux rations its answers to them.

## Cost

Such a connection waits for one resend, which is a second in Linux, or for two if the old backend is dead. A client whose firewall drops the ACK, and whose old backend is dead, still fails from that one port until the record times out. That is a refusal, and was only reasoned about.

## Tests

- `a_new_connection_from_the_port_of_an_unanswered_one_avoids_a_retired_backend` in `crates/flows/tests/slot/restarts.rs`
- `a_new_connection_from_the_port_of_one_that_was_reset_avoids_a_retired_backend` in `crates/flows/tests/slot/restarts.rs`
- `a_new_connection_from_the_port_of_an_established_one_avoids_a_backend_that_is_down` in `crates/flows/tests/slot/restarts.rs`
- `forged_syns_do_not_end_a_connection_to_such_a_backend` in `crates/flows/tests/slot/restarts.rs`
- `a_client_that_hears_no_challenge_is_still_freed_by_its_backend` in `crates/flows/tests/slot/restarts.rs`

Both runs again, with stock Linux: 100 of 100 reached the right backend in each of three rounds. Under 100 established flows, 48 failed in every round before. Now none does, if it waits 5 s; with 1.5 s the first attempt still fails, and the next passes.

## Review

A forged SYN and a forged answer ended a live connection to a backend that only failed its checks. That is [mended](forged-handshake.md). No SYN alone does, however the checks flap. Both stock runs passed again.
