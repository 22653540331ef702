+++
status = "mended"
+++

# small-mss: segments were larger than their receiver's MSS

## How it showed

A server announced an MSS of 1,060, and got packets of 1,280 bytes from a tenant on a virtual link. Its link dropped them, which was 43% of an upload's packets.

## Cause

The switch cut large packets to a constant.

## Fix

A slot keeps the smaller MSS of a connection's two SYNs if that is under 1,240, and the worker cuts whatever exceeds it. [The decision](../decisions/in-a-cards-place.md#keeping-to-the-mss) has the options, and the first fix, which was taken out.

Segments are still cut to 1,280 bytes alone where the tier has seen no small MSS: if a SYN announces none, if the connection moved under format 8, or if its client began it anew on a record that seemed live.
An MSS under 216 counts as 216.

## Cost

Such a connection's packets leave the fast path. A slot that has had one takes two more bytes for each record.

## Tests

- `no_segment_exceeds_its_connections_mss_even_after_a_move` in `crates/ferry/tests/commands/offload.rs`
- `the_smaller_mss_of_the_two_ends_is_kept_and_moves_with_its_flow` in `crates/flows/tests/slot/small_mss.rs`, and the rest of that file
- `a_segment_is_cut_to_its_mss_unless_it_fits_is_damaged_or_is_larger_than_a_switch_leaves_one` in `crates/protocol/src/next_hop/mtu.rs`
