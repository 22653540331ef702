+++
status = "mended"
+++

# guard-after-loss: a successor's guard of streams ran from the death, though a loss came later

## How it showed
In an independent test, a host with a switch and an instance was down for one and a half timeouts, and streams then paused for under two. 2,994 of 20,000 reached another client. None did if the instance lived.

## Cause
An owner takes a loss for its flow's last packet, and guards the stream for two timeouts from then. A loss prolonged a successor's quarantine by one timeout, and [its guard](paused-stream.md) by no more.

## Fix
For unheard streams, a successor waits two timeouts after a loss. [Some gaps are left](short-guards.md), among them a move in the second timeout.

## Cost
The eighth of the ports, and the refusals where a slot has no safe port or backend, last two timeouts after any loss that began within them.

## Tests
- `and_for_two_timeouts_after_a_loss_that_outlasts_its_quarantine` in `crates/flows/tests/slot/listeners.rs`
