+++
status = "mended"
+++

# repeated-prompt: the tier sends a client many ACKs with the sequence number 0xffffffff

## How it showed
In an independent test at 1f2b04bf. When owners died under load, `ferry-lab` found tens of ACKs that the tier had made, with the sequence number 0xffffffff, and called them corrupted, in two runs of two.
Audits have also found 1 and 11 ACKs that no repeated SYN explains.

## Cause
A server that still has an earlier connection answers a SYN with a bare ACK. The tier then sends the client an ACK of its own, so that it repeats its SYN at once (`prompt_after_old_answer` in `crates/flows/src/slot`).
No number of the server's is known yet, so that ACK has zero less one. It was sent for every bare ACK of the server's, and not once for each SYN. After a death, a late SYN can open such a flow at a successor while the old server goes on acknowledging.

The test shows such ACKs. That those of the runs had this cause is inferred: they were not traced one by one.

## Fix
Each copy of a SYN earns one such ACK. The record notes that it has been sent, in a bit that means nothing else before the server's SYN. An earlier build reads that bit as a gap, which the handshake's last step clears.

The one ACK still has the number 0xffffffff. A client that is opening a connection ignores that number, and the server's own may be of another client's connection.

## Cost
If that ACK is lost, the client repeats its SYN after its own timeout. `ferry-lab` has not been taught that one such ACK for each SYN has a reason.

## Tests
In `crates/flows/tests/slot/restarts.rs`:

- `one_syn_draws_one_ack_from_the_tier_however_many_the_server_sends`
- `each_copy_of_the_syn_draws_one_more_wherever_the_slot_has_moved`
