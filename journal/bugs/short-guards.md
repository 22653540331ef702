+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "After a failover and a second event, such as a loss and a move, a paused UDP stream is guarded for one timeout and not two."
breaks = ["D12"]
when = "An instance dies, and the tier loses packets for longer than the quarantine. One to two timeouts later the slot moves to a worker that did not see that loss. Or the timeout was lowered just before the death, a forger has used up the slot's notes, or the tier was restored."
effect = "A server's stream that pauses for between one and two timeouts can reach another client, or pass in another VIP's name."
remedy = "Leave two UDP timeouts between a failover and a scale."
+++

# short-guards: what is left of a successor's shorter guard

## How it showed
By reading, in an independent check of the fix of [guard-after-loss](guard-after-loss.md). It has not been seen on real processes. [The decision](../decisions/paused-streams.md) lists each gap.

## Cause
A move passes a loss on for one longest timeout (`crates/protocol/src/age/continuity.rs`), and the guard of streams needs it for two. In the other gaps a note of a stream lasts for one timeout.

## Tests
None has been written.
