+++
status = "mended"
+++

# dear-refusal: once the pool had grown, each refusal of a port cost eight times as much

## How it showed

A refusal in a full slot took 3.1 µs with 2,000 ports, and 24 µs with 32,000. At 100,000 SYNs a second from one tenant, in 32 slots, 0 of 200 connections to a VIP passed.

## Cause

The search for a free port passed every word of the slot's bitmap, eight times. The number of slots is fixed, so that bitmap grows with the pool.

## Fix

Each eighth of the ports has a bitmap of its own, with a smaller one above it that marks its full words, and so on up. A search reads two words at each level. It passes a run of retired addresses in one step too.
A lone scanner is now [refused before any search](port-scan.md).

## Cost

About 250 bytes more for each slot.

## Tests

- `a_refusal_costs_a_slot_of_32000_ports_little_more_than_one_of_2000` in `crates/flows/src/ports.rs`, which counts the words that are read
- `it_finds_what_a_plain_set_would` in `crates/flows/src/bitmap.rs`

The same flood again: 200 of 200 passed at each reading, and the workers were 8% busy. That shows the share of a host more than the search, which only the test measures.

## Review

Only read. The count of words is as strict as the timed test that it replaced, and does not depend on load.
