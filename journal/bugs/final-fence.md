+++
status = "open"
severity = "low"
breaks = ["D47"]
harm = "ended flows"
summary = "A fenced instance loses its connections even if it returns before its slots have gone to another."
when = "An instance is cut off for over 2.2 s while others are not, and the log or most switches fail in the milliseconds between its fence and its successors."
effect = "Its connections are reset, though it may be back before its slots have gone to another."
remedy = "None: clients connect again."
+++

# final-fence: a worker that returns after its fence, and before its successors, loses its flows

## Cause
A worker should keep its flows until its slots have really gone to another. It keeps them only until its fence. The leader logs that when a successor could start at once, so the two are a few commits apart as a rule.
They are further apart if the log or the witnesses fail just then, and up to a lease apart for a worker that can send and not receive.

## A fix
A record that takes a fence back, while no successor has been named. [The decision](../decisions/outages.md) lists what rests on a fence being final: a move's destination discards its copy, the switches close the link, and the expiry counts on no later renewal. It has not been built.

## Tests
- Expected to fail: `a_worker_that_returns_between_its_fence_and_its_successors_keeps_its_flows` in `crates/sim/tests/races/outages.rs`
