+++
status = "mended"
+++

# stray-syn-ack: one stray SYN-ACK in 255 passed for the answer to a client's new SYN

## How it showed

By reading. While a client began a new connection on an old record, a late SYN-ACK or reset that was meant for an earlier client of that public port could reach it,
even at an heir that asks for proof.

## Cause

The record had room for one byte of the new SYN's number.

## Fix

It keeps the whole number and the SYN's length. An answer must acknowledge exactly that SYN, with or without its data, as in a first handshake.

## Cost

With [reused-port](reused-port.md) and [two-syn-acks](two-syn-acks.md), a record has 59 bytes where it had 52, in memory and in a move. The state's format changed. The cost in time was not measured.

## Tests

- `no_stray_answer_passes_for_that_to_a_new_syn` in `crates/flows/tests/slot/restarts.rs`
- `the_answer_to_a_new_syn_may_acknowledge_its_data_or_not` in `crates/flows/tests/slot/restarts.rs`

It was never seen on the shipped program, so the first test is its reproduction.

## Review

Only read, and nothing was found. Its two tests now restart a connection that was reset, since a live one is [no longer replaced](forged-handshake.md).
