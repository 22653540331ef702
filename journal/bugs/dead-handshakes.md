+++
status = "mended"
+++

# dead-handshakes: closed connections and abandoned handshakes filled a VIP's `max_flows`

## How it showed

In an independent test a backend was silent for 3 s, and its VIP refused all clients for four minutes. In another, called closed-count, a client with one connection at a time had 2,800 of 4,000 refused.

## Cause

The limit counted every record.

## Fix

It counts [live flows](dead-switch-quota.md). At the limit, handshakes that have been silent for 4 s give way, as in a flood.

## Cost

A slot that refuses for a limit searches its handshakes twice a second.

## Tests

- `closed_connections_do_not_count_against_a_vips_limit` in `crates/flows/tests/slot/limits.rs`
- `at_the_limit_handshakes_give_way_once_they_have_been_silent_for_four_seconds` in `crates/flows/tests/slot/limits.rs`
