+++
status = "open"
severity = "low"
breaks = ["B16"]
harm = "lost packets"
summary = "A connection times out if its server answers each SYN from a new number, and the first two answers are lost."
when = "A stateless server answers each SYN from a new sequence number, and the first two answers are lost between the tier and the client."
effect = "The later answers are dropped, and that attempt to connect times out."
remedy = "Connect again."
mechanism = "NAT and TCP tracking"
+++
# third-answer: only a server's first two different SYN-ACKs pass

## How it showed
It was a known cost of mending [two-syn-acks](two-syn-acks.md). An independent test at 2c715550 showed it with a mock server that answered each SYN from a new number: only two answers passed, in three runs of three.

## Cause
A flow's record has room for two of the server's numbers, and `answer_again` in `crates/flows/src/tcp.rs` drops an answer that it cannot remember.

## A fix to try
Let a later answer replace the older of the two.

## Tests
- Expected to fail: the case `handshake:third-answer` in `tools/promises/cases/handshakes.py`
