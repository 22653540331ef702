+++
status = "mended"
mechanism = "The NAT log"
+++
# who-old-tiers: old NAT logs of two tiers in one folder can mislead `ferry who`

## How it showed
It is what was left when [who-two-tiers](who-two-tiers.md) was mended. It is known from reading, and has not been run.

## Cause
A file from before that fix names its tier only when a slot moves, or by joining on to a file that does. Files with neither cannot be told apart, so one tier's failover seems to end the other's flows.

## Fix
No reader can know which tier such a file is of, but none need guess. A worker's files that name no tier now count as a tier of their own. So no other file ends their flows or covers their gaps, and where they do not reach, the answer is uncertain.
Files that are older still, whose moves name no tier either, have no sums, and no answer from them was ever certain.

## Cost
From files of format 7 or earlier in which a worker neither took nor gave a slot, `ferry who` still names a port's holder. But it exits with 3 where it said that nobody had the port, unless that worker had every slot.

## Tests
- `nor_do_they_if_the_flows_own_files_are_too_old_to_name_their_tier` in `crates/node/src/nat_log/tests/files.rs`
