+++
status = "open"
severity = "medium"
breaks = ["D47"]
harm = "outage"
summary = "An instance that was cut off while most witnesses could not write loses its flows when they can again."
when = "Most witnesses' disks cannot be written, and an instance is cut off for over 2.2 s."
effect = "It serves again, and its connections are reset when the disks are mended. Meanwhile the leader keeps changing."
remedy = "Mend a switch's disk as soon as it warns."
+++

# unstored-fence: a fence that the witnesses cannot store resets connections once their disks are mended

## How it showed
An independent test made two of three state directories read-only, and cut an instance off for 3.5 s. It served again for 20 s. When the disks were mended its connections were reset. Meanwhile the leader changed about 40 times.

## Cause
The leader asked whether the witnesses were heard, and not whether they could write. Each leader was then blamed for the fence that did not arrive.

## What was tried
Each witness wrote its position again once a second, and reported a write that took half a second while it missed some worker. The leader fenced no owner unless most witnesses could write.
On real processes nothing was then reset, and the leader stayed. It cost a sync a second on each witness. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).

## Tests
- Expected to fail: `a_worker_keeps_its_flows_while_most_witnesses_cannot_write` in `crates/sim/tests/races/outages.rs`
