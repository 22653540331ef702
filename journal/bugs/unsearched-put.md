+++
status = "mended"
+++

# unsearched-put: `PUT /v1/config` ended flows on a new backend's port without `force`

## How it showed
A reading of the code found it, and the test below showed it on real processes.

## Cause
Only `ferry config` and the requests under `/v1/vips` searched for flows on the ports that a change takes from the NAT.

## Fix
The leader makes the same search for a request that replaces the whole configuration.

## Cost
`ferry config --set` has the slots searched twice, since it cannot know that the leader will do so.

## Tests
- `so_it_does_if_a_request_replaces_the_whole_configuration` in `crates/ferry/tests/commands/watching/editing.rs`
