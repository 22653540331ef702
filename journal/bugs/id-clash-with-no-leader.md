+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++
# id-clash-with-no-leader: two instances with one id displace each other while no coordinator leads

## How it showed
It was [known when automatic ids were designed](../decisions/instance-ids.md), and has not been run since.

## Cause
Only a leader reports a clash. Until then, each process's connection to a coordinator takes the place of the other's.

## Fix
A coordinator remembers the addresses from which a worker's name has only asked to join. It turns such a caller away while another process reports under that name as a member (`crates/node/src/streams/namesakes.rs`).
So the second process displaces the first once at most, whether or not any coordinator leads. The clash is still reported by the next leader.

## Cost
A replacement that has called before is let in a second after the old process has fallen silent.

## Tests
- `a_second_process_with_a_members_id_takes_its_connection_only_once_that_is_silent` in `crates/node/src/streams/tests.rs`
