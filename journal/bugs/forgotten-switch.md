+++
status = "open"
severity = "medium"
breaks = ["B8", "D55"]
harm = "lost packets"
summary = "A forgotten switch that returns with no leader can say that it is ready, and lose its packets."
when = "A forgotten switch starts from its own disk while no coordinator leads, and a fenced instance still has the old table."
effect = "It is ready, and the packets that it is sent are lost."
remedy = "Empty the state directory of a switch that you forget."
+++

# forgotten-switch: a switch that was forgotten comes back, says that it is ready, and loses packets

## How it showed
In an independent test a forgotten switch started from its own disk with no leader, just as a frozen and fenced instance woke. Over 400 packets were lost.

## Cause
One worker's answer ended the recovery, and the fenced one still had the old table. The others' silence counted for nothing.

## What was tried
The switch fetched the newest table from the workers, and gave up since that lacked it. It then stayed unready on real processes. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).

## Tests
- Expected to fail: `a_forgotten_switch_is_not_ready_though_a_fenced_worker_still_lists_it` in `crates/sim/tests/races/old_copies.rs`
