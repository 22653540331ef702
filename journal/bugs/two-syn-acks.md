+++
status = "mended"
+++

# two-syn-acks: a client that acknowledged the first of two different SYN-ACKs was reset

## How it showed

In a slot alone. A SYN is resent, and the server's SYN cookie changes in between. Both answers passed, and the client's ACK of the first got a reset.

## Cause

The second answer took the place of the first in the record.

## Fix

The record keeps both, follows the one that the client acknowledges, and allows the wider of their windows. A third number does not pass, since it could not be remembered.

To pass a second answer only after a second SYN would not do: the first answer and the resent SYN may cross.

## Cost

It shares its seven bytes with [stray-syn-ack](stray-syn-ack.md). If a server answers from three numbers, and the first two are both lost beyond the tier, that attempt to connect times out.

## Tests

- `a_client_may_acknowledge_either_of_two_answers_to_its_syn` in `crates/flows/tests/slot/tcp.rs`
- `the_windows_are_wide_enough_for_either_answer` in `crates/flows/tests/slot/tcp.rs`

The first test is its reproduction. It was never seen on the shipped program.

## Review

Only read, and nothing was found.
