+++
status = "mended"
+++
# Every rescale let a full VIP go further past its `max_flows`

Found by an independent test. 1f2b04bf has it too.

## How it showed

A VIP with a limit of 16,000 had 17,702 flows after 16 rescales.

## Cause

The limit used the count that a slot makes a few records at a time. That reads as zero until it is done, and begins again after each move and each change of the tenants' routes.

## Fix

A slot always counts each VIP's live flows, as they open, arrive in a move and end. To finish the count at the first new flow would have held up a worker that has just been given many slots.

## Cost

One step in a small sorted list whenever a balanced flow opens, closes or is imported. That was not timed.

## Tests

`a_full_vip_takes_no_more_flows_after_a_move` in `crates/flows/tests/slot/limits.rs`
