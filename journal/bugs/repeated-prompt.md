+++
status = "open"
severity = "low"
breaks = ["D1"]
harm = "wrong answer"
summary = "The tier can send a client many ACKs that no server sent, with the sequence number 0xffffffff."
when = "A SYN is unanswered while its server sends bare ACKs of an earlier connection, as after a failover."
effect = "The client gets a made-up ACK for each, and `ferry-lab` calls those corrupted. No harm to a connection has been seen."
remedy = "None is needed."
+++

# repeated-prompt: the tier sends a client many ACKs with the sequence number 0xffffffff

## How it showed
In an independent test at 1f2b04bf. When owners died under load, `ferry-lab` found tens of ACKs that the tier had made, with the sequence number 0xffffffff, and called them corrupted, in two runs of two.
Audits have also found 1 and 11 ACKs that no repeated SYN explains.

## Cause
A server that still has an earlier connection answers a SYN with a bare ACK. The tier then sends the client an ACK of its own, so that it repeats its SYN at once (`prompt_after_old_answer` in `crates/flows/src/slot`).
No number of the server's is known yet, so that ACK has zero less one. It is sent for every bare ACK of the server's, and not once for each SYN. After a death, a late SYN can open such a flow at a successor while the old server goes on acknowledging.

The test shows such ACKs. That those of the runs had this cause is inferred: they were not traced one by one.

## Fix
None is in this tree. Each SYN should earn one such ACK. `ferry-lab` would still have to learn which ones have a reason.

## Tests
- Expected to fail: `one_syn_draws_one_ack_from_the_tier_however_many_the_server_sends` in `crates/flows/tests/slot/restarts.rs`
