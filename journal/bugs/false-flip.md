+++
status = "mended"
+++

# false-flip: a rewound log sends the switches a route for a move that never happened

The switches that heard such a leader sent a slot to a worker that never had it, so its flows lost their packets though their owner lived.

## Cause
The leader sends a flip's routes [ahead of the witnesses](../decisions/routes-ahead-of-the-table.md), on the argument that they stored the plan before the move was granted.
But a flip needs no grant. A rewound log can give a lost move's epoch to another destination, ask the source how it ended, and log the flip on the source's word of the earlier release.

## Fix
A leader sends a flip's routes only if it has seen a majority of the witnesses store the move's plan.

## Tests
`a_rewound_log_announces_no_flip_of_a_move_that_the_witnesses_never_stored` in `crates/sim/tests/races/flips.rs`.
