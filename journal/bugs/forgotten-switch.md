+++
status = "mended"
+++

# forgotten-switch: a switch that was forgotten comes back, says that it is ready, and loses packets

## How it showed
In an independent test a forgotten switch started from its own disk with no leader, just as a frozen and fenced instance woke. Over 400 packets were lost.

## Cause
One worker's answer ended the recovery, and the fenced one still had the old table. The others' silence counted for nothing.

## Fix
The switch [catches up](rewound-hosts.md) first, at the cost that is given there. Workers answer it whether or not they list it, and it gives up once the newest table lacks it.

## Tests
- `a_forgotten_switch_is_not_ready_though_a_fenced_worker_still_lists_it` in `crates/sim/tests/races/old_copies.rs`
