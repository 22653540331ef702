+++
status = "mended"
+++

# search-blames-leader: `vip add` said that no leader answered when a slot could not be searched

## How it showed
An independent test added a forward while one instance was cut off from the coordinators. After 16 s the command exited with 3 and "no leader answered", though the leader was well.

## Cause
A follower took every 503 from the leader to mean that it no longer led, and asked again until its own client timed out. The client made the same mistake.

## Fix
The leader's 503 has `Retry-After`, and a follower passes such an answer on. If it is the last before `--patience` runs out, the command gives its reason, which names `--force`, and exits with 2.

## Cost
None is known.

## Tests
- `a_client_of_a_follower_is_told_that_the_leader_cannot_finish_a_search` in `crates/node/src/api/repeat_tests.rs`
