+++
status = "mended"
+++
# Long after a failover, a stray that followed a move barred its server

Found by the simulator, with seed 1000002112 at the parent of 85266f65. It had been taken for [late-orphan](late-orphan.md), but the simulator's checker excuses that.

## How it showed

A slot whose quarantine had been over for nearly four seconds moved to another worker. A server's packet for a flow that had timed out came 3 ms later, and the client's next packet was refused as in a quarantine.

## Cause

The new owner had no watermark just then. A slot judges a stray by the watermark if that is far behind, so this one seemed to have come in the quarantine, and made an orphan.

## Fix

A stray is judged by the furthest that the slot's watermark has been under any owner, as a new flow already was. With that change alone, the seed passes at that commit.

## Tests

`a_stray_is_no_orphan_once_the_quarantine_is_over_though_the_next_owner_has_yet_to_hear_a_switch` in `crates/flows/tests/slot/orphans.rs`
