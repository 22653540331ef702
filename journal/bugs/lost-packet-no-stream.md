+++
status = "mended"
+++

# lost-packet-no-stream: one lost packet kept a flow to port 53 from ever becoming a stream

## How it showed

An independent test lost one packet, made 20 exchanges, and paused for 35 s. All 200 flows got another port.

## Cause

An exchange was counted only while no query was unanswered, which after one loss is never so.

## Fix

A query that follows an answer begins an exchange too. A flow that is [not DNS](not-dns.md) is ordinary UDP from the start.

## Tests

- `a_lookup_has_one_lifetime_whether_it_waits_is_answered_or_streams_wherever_it_has_moved` in `crates/flows/tests/slot/queries.rs`
