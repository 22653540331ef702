+++
status = "open"
severity = "low"
breaks = ["D102"]
when = "The log is put back to before a move that was released, the witnesses that stored its plan are cut off, and the log then plans another move of the same slot."
effect = "The switches that hear that leader send the slot to a worker that never had it, so its flows lose their packets though their owner lives."
remedy = "Restore the log, and restart those switches."
+++

# false-flip: a rewound log sends the switches a route for a move that never happened

## Cause
The leader sends a flip's routes [ahead of the witnesses](../decisions/routes-ahead-of-the-table.md), on the argument that they stored the plan before the move was granted.
But a flip needs no grant. A rewound log can give a lost move's epoch to another destination, ask the source how it ended, and log the flip on the source's word of the earlier release.

## Fix
Send a flip's routes only if this leader has seen a majority of the witnesses store the move's plan.

## Tests
Expected to fail: `a_rewound_log_announces_no_flip_of_a_move_that_the_witnesses_never_stored` in `crates/sim/tests/races/flips.rs`.
