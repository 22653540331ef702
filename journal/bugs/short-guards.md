+++
status = "mended"
+++

# short-guards: after a failover and a second event, a paused stream was guarded for one timeout and not two

## How it showed
By reading, in an independent check of the fix of [guard-after-loss](guard-after-loss.md). Tests of the slots alone then showed each case.

## Cause and fix

| the second event | cause | fix |
| --- | --- | --- |
| A loss, and then a move | The offer passed a loss on for one timeout. | In format 10 it lists each loss, for as long as the source remembers it. |
| A loss, after a stream has outlasted the successor's own guard. Or a lookup on its port. | Only unheard streams, and only towards other UDP, had two timeouts after a loss. | Every guard of a stream is judged by one reading, `Slot::streams_due_ns`. |
| A forger has used up the notes. | A stream without a note of its own counted as an orphan for one timeout. | It counts for two. |
| The timeout was lowered. | It counted as fallen once its flows had ended. | It falls once their streams' guards fit into twice the new one. |

[The case of a restore](restored-guard.md) has an entry of its own. While format 9 is active a move still passes a loss on for one timeout. A flow that has timed out by then has the second in its note, and 2c715550 has no such guard at all.

## Cost
A lowered `timeouts.udp` shortens quarantines up to one old timeout later. Each UDP flow that ends looks up one more digest. Beside a forger, clients are refused once for a timeout longer.

## Tests
- `a_move_passes_each_loss_on_as_it_is_for_as_long_as_its_source_remembers_it` in `crates/protocol/src/age/continuity.rs`
- `so_it_does_for_streams_that_have_outlasted_that_guard` in `crates/flows/tests/slot/listeners.rs`, and those after it
