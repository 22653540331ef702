+++
status = "mended"
+++

# woken-lost-log: a restored tier gave out the ports of an owner that was only paused

## How it showed
In an independent test an instance crashed after the backup, and its successor was paused and fenced. After a restore it woke, and 3 to 8 of the answers to its 11 to 17 stale requests reached other clients.

## Cause
A restore forgot the list of workers that may wake, and went by the backup's count of deaths. So the first owners had the paused one's order of ports.

## Fix
A restored table lists the lost log's fenced workers and its owners, from the newest survivor's table or else from the backup. Its first owners pass over those workers' orders, and keep to their own eighth until each has stopped. This needs format 10. [Some cases are left](woken-answer.md).

## Cost
An instance that does not come back at its address after a restore is named by the status, and its former slots have an eighth of the ports until `ferry forget --instance`.

## Tests
- `a_restored_tier_gives_out_no_port_of_an_owner_that_was_paused_in_the_lost_one` in `crates/sim/tests/races/old_streams.rs`
