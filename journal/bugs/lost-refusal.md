+++
status = "limit"
severity = "medium"
breaks = ["B13", "N1"]
harm = "wrong answer"
summary = "After a failover, a UDP client that gets neither of its two ICMP errors has another port or backend unawares."
when = "An instance dies, and neither of the two ICMP errors that a UDP client is sent reaches it."
effect = "The client's next packet, a second or more later, has another port or backend with no word of that."
remedy = "Let ICMP *destination unreachable* through to UDP clients. Drain an instance before you stop it."
+++

# lost-refusal: a client that gets none of its errors is remapped unawares

## How it showed
By reading. A successor admitted a UDP client a second after one ICMP error, whether or not that had arrived. A client that sent less than once a second had only that one.

## What was narrowed
A client that has not sent again 0.3 s after its first refusal is sent the error once more. So every client has been sent two errors before it is admitted. If each is lost once in a hundred times, independently, one client in 10,000 is remapped unawares, and not one in 100.

To admit a client only after two of its own packets were refused would do as much. But a client that tries just twice would never get in, and one that sends every 25 s would be out for 50.

What is left:

- Both errors are lost, as in an outage of the path that lasts for over 0.3 s.
- The client's host or firewall drops ICMP, or its socket is not connected, so that its program sees no error.
- A slot has refused more clients in one timeout than it has room for flows. The rest get no second error, but are not admitted early either.

## Why the rest is a limit
Nothing acknowledges ICMP. Take two runs, in one of which the errors arrive and the client tries again, and in the other they are lost and it sends its next packet. The tier sees the same in both, for any number of errors.
So it admits both or neither, and to admit neither refuses that port for as long as its client keeps trying.

## Cost
One more packet for each refused client that is silent. A program that has read the first error may find the second at its next call on that socket, and so lose one try. A forged datagram draws two errors, within the same bound on notes.

## Tests
- `a_client_that_does_not_send_again_at_once_is_sent_its_error_a_second_time` in `crates/flows/tests/slot/retries.rs`
- `a_client_has_been_sent_two_errors_by_the_time_that_it_is_admitted` in `crates/sim/tests/races/retries.rs`
- Expected to fail: `a_client_whose_errors_are_all_lost_keeps_its_port_or_is_refused` in `crates/flows/tests/slot/retries.rs`
