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
If that ACK is lost, the client repeats its SYN after its own timeout.

## Whether the remaining ACKs are right
`ferry-lab` went on calling up to 67 of them corrupted in a run. They are right. A client in SYN-SENT finds an ACK of its SYN's own number unacceptable, and resets it. Linux then repeats the SYN at once,
and by then the tier has reset the server's old connection. The ACK has no data, and no number of any other connection.

So the runner now accepts one for each SYN that one of its servers has answered for an old connection, until the client has had a SYN-ACK. It must go to that client from that server, on the client's side, with the
sequence number 0xffffffff, the SYN's number, no other flag, option or data, and right checksums. Anything else is still corrupted.

With one server and a killed owner (`probes/short2.toml` of bafc9a01), c7a89452's runner called 286 packets corrupted, and its server had answered exactly 286 SYNs so. The new runner passed a run that had 238.

An old connection's own bare ACK can draw a prompt too, if it arrives just after the SYN. The runner would take that for corrupted if the old connection had been reset in between, which no run has shown.

## Tests
In `crates/flows/tests/slot/restarts.rs`:

- `one_syn_draws_one_ack_from_the_tier_however_many_the_server_sends`
- `each_copy_of_the_syn_draws_one_more_wherever_the_slot_has_moved`

`crates/lab/src/traffic/tests/prompts.rs` has the checker's.
