+++
status = "mended"
+++

# no-descriptors: a worker that is out of descriptors drops accepted packets, and anybody can bring that about

## How it showed
With a limit of 1,024 and 1,000 next hops, a drain lost 8,000 of 37,000 packets. With the same limit, three workers and 1,500 idle connections that had no key, 65 of 200 flows passed, and `/metrics` did not answer.

## Cause
Each path takes a socket, and dropped its packets if it got none. Each worker let in 512 strangers, whatever the limit.

## Fix
A path with no socket of its own sends by the one that reserves its port, through the same queue and under the same lease. It keeps to that until it falls idle.
An instance's paths take half of the limit at most. Its strangers take an eighth, and 16 more for each listener, so that a flood at one shuts no other. The unit sets `LimitNOFILE`.

## Cost
The shared socket has a large buffer, or one dead next hop would stop the rest. So a full link on such a path drops in the device, where only `tc -s qdisc` counts it (reasoned). With IPv6 it is also open to [changed-core](changed-core.md).

## Tests
- `paths_that_get_no_socket_of_their_own_lose_nothing` in `crates/node/src/driver/egress/tests.rs`.
- `neither_paths_nor_strangers_take_all_of_an_instances_descriptors` in `crates/ferry/tests/commands/egress.rs`.
- In `make links`: `a_destination_that_runs_out_of_descriptors_drops_nothing` in `crates/ferry/tests/links.rs`.

Both first reproductions, run again: the drain lost none of 30,335 packets, and beside the 1,500 connections all 200 flows passed and `/metrics` answered.

## Review
An independent review read the fix, and ran its tests again. It found nothing but what the cost says.
