+++
status = "mended"
+++

# id-clash: two processes shared an instance, or one left workers behind

## How it showed

An independent test started a process with three workers under the id of a serving instance that had fewer, while no coordinator led. Its extra workers joined and were given flows, while the status said that it waited.
It also restarted an instance of four workers with one. The other three were listed as possibly paused for good, and 9,000 of 20,000 UDP flows were refused.

## Cause

The leader decided each worker's join by that worker's entry alone.

## Fix

A worker that is not listed may join only while no other process has its instance's id, in the table or in the same batch. A process that takes over a listed address also fences the old one's workers that it has no match for, before its own join, which shows that they have all exited.

## Cost

A replacement at another address waits until all of the old process's workers are fenced, and not only its own.

## Tests

- `a_second_process_does_not_join_with_the_workers_that_the_first_lacks` in `crates/protocol/tests/rules/coordinator/joins.rs`
- `nor_do_two_that_ask_at_once_share_an_id` in `crates/protocol/tests/rules/coordinator/joins.rs`
- `a_process_with_fewer_workers_ends_all_of_the_one_that_it_replaces` in `crates/protocol/tests/rules/coordinator/joins.rs`
