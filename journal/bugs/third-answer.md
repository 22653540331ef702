+++
status = "mended"
mechanism = "NAT and TCP tracking"
+++
# third-answer: only a server's first two different SYN-ACKs pass

## How it showed
It was a known cost of mending [two-syn-acks](two-syn-acks.md). An independent test at 2c715550 showed it with a mock server that answered each SYN from a new number: only two answers passed, in three runs of three.

## Cause
A flow's record has room for two of the server's numbers, and `answer_again` in `crates/flows/src/tcp.rs` drops an answer that it cannot remember.

## Fix
A third answer passes once the client has repeated its SYN since the second, and takes the second's place in the record. The first is kept, since a client behind a long delay takes that one.
Without a new SYN it is still dropped: the answers to a backlog of SYNs come together, and the client may then take either of the first two.

## Cost
If the first answer is lost, and the second reaches the client only after a third has passed, the client's ACK is reset. That takes a round trip longer than its time between SYNs.

## Tests
- `a_client_that_asks_again_gets_any_number_of_answers_and_may_take_the_first_or_the_latest` in `crates/flows/tests/slot/tcp.rs`
- The case `handshake:third-answer` in `tools/promises/cases/handshakes.py`
