+++
status = "mended"
+++

# viewer-stalls-leader: a viewer's token keeps a dead instance from ever getting heirs

## How it showed

With 16,384 slots and 64 instances, 250 connections asked for plans in a loop. A killed instance had no heir after 40 s, against 2.0 s.

## Cause

The leader answered all waiting requests in one turn, at 2 ms a plan. A coordinator that stood still for 250 ms forgot whom it suspected, a fence needs 750 ms of suspicion,
and a follower takes over only after 700 ms. So any stall between those, if it recurred, stopped all fences.

## Fix

A write takes eight requests at most. And a stall of up to 1.2 s no longer makes a coordinator forget: it only counts against a worker 250 ms later, once
what came meanwhile has been read, or when the next stall ends.

## Cost

Stalls that recur put a fence off by a few of their lengths. Viewers could still fill the leader's queue of 256 requests, and so stop an operator's commands, until [they were given their own](viewer-crowds-operator.md). Before, 250 connections stopped every fence; now they stop none.

## Tests

- `viewers_who_ask_in_a_loop_do_not_keep_a_dead_worker_from_its_fence` in `crates/protocol/tests/rules/stalls.rs`
- `a_leader_that_stalls_again_and_again_still_fences_a_dead_worker` in `crates/protocol/tests/rules/stalls.rs`
- `a_workers_silence_does_not_count_the_stall_that_the_leader_has_just_woken_from` in `crates/protocol/tests/rules/stalls.rs`

On the shipped program, `tools/promises/run viewer` holds.

## Review

A stall at first counted 25 ms after it. So a worker whose cut healed during the stall was fenced if its word took longer, as one that TCP sends again does. The last test now has that case, and the wait is 250 ms.
A second review read that wait: only the last stall is left out of a silence, so stalls that recur still cannot stop a fence.
