+++
status = "mended"
+++

# urgent-data: cutting a segment changed a stream that had urgent data

## How it showed

Over a virtual link, 7 to 18 of 20 streams with one urgent byte were read with other bytes than were written.

## Cause

A piece that began after the urgent byte kept URG, with its pointer lowered to 0. Linux then took that piece's first byte for the urgent one.

## Fix

Such a piece has no URG. [The decision](../decisions/in-a-cards-place.md) has the other rules for cutting.

## Tests

- `a_stream_with_urgent_data_keeps_its_bytes` in `crates/ferry/tests/commands/offload.rs`
- `every_piece_before_the_end_of_urgent_data_points_to_it_and_no_later_one_is_urgent` in `crates/wire/tests/offload.rs`
