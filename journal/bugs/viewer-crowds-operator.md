+++
status = "mended"
+++

# viewer-crowds-operator: beside many viewers, a slow leader answers no command

## How it showed
At 596020bf, in the case `viewer`, `ferry scale` lost sight of its operation after 18.3 s, with a fifth of the time stolen. The case held at a2a8ebea.

Its tier and its 250 viewers were then run four times, on three cores, for diagnosis. A plan cost the leader about 3 ms of its core. Three requests for an operation were timed in each run. With no viewers they took 0.14 s at most.

| the leader | its share of a core | plans a second | a request waited | `ferry scale` |
| --- | --- | --- | --- | --- |
| left alone | 0.83 | 283 | 0.8 to 1.0 s | done in 2.4 s |
| stopped for 7 ms after each 10 | 0.49 | 156 | 1.5 to 1.9 s | done in 5.6 s |
| stopped for 20 ms after each 10 | 0.27 | 82 | 2.5 to 3.4 s | **exit 3 after 16.2 s:** no leader answered, timed out. The operation completed |
| on one core with two busy loops | 0.04 | 7 | 1.9 to 9.5 s | done in 6.5 s, since another coordinator took over |

## Cause
The leader took requests in their order, so each waited for every viewer's plan. A command gives each try 2 s, and so does a follower that passes it on. The next try goes to the back of the queue.
So once 250 plans take over 2 s, no try is ever answered, though the leader carries each out. The command gives up after 15 s.

That this is what the run at 596020bf met is inferred, since it timed no request. It had the same error, but while it followed its operation, and the third run above while it began one.

## Fix
The API tells the leader which token a request came with. Operators and viewers each have a queue for plans and one for the rest, and a write takes its eight requests from the four in turn.
So however many viewers' requests wait, an operator's waits only for the write that is out and for its own. To put plans last would not have done: `--dry-run` would still have waited behind the viewers' plans.

## Cost
Four queues of 256 may wait, where one did. No format changes. Viewers still take the leader's time, up to eight plans for each write, and a viewer's plan still waits behind other viewers'.
A worker may have two surveys' queries at a time from one coordinator, where it had one.
The API's 256 connections are still shared. A newcomer closes the oldest that is not an operator's, but a connection counts as an operator's only once its token has been read. So a flood of 256 connections within every handshake still keeps a command out, and needs no token: [crowded-handshake](crowded-handshake.md).

## Tests
- `nor_do_they_keep_a_slow_leader_from_answering_a_command` in `crates/protocol/tests/rules/stalls.rs`
- `no_crowd_of_viewers_holds_up_an_operator_or_another_kind_of_request` in `crates/protocol/tests/rules/stalls.rs`
- `the_leader_is_told_whose_request_it_is_even_through_a_follower` in `crates/node/src/api/tests.rs`
- `newcomers_do_not_close_a_connection_on_which_an_operator_waits` in `crates/node/src/api/tests.rs`
- `a_viewers_survey_does_not_take_an_operators_turn` in `crates/node/src/api/tests.rs`

The third run above was repeated once, with a debug build on busy cores, where the leader had 0.04 of a core. Requests waited 0.7 to 2.6 s, a `--dry-run` took 0.8 s, and `ferry scale` completed in 15.3 s.

## Review
The review found two more ways to starve an operator, both older than the fix. Each is mended, with a test that failed before.
- 256 new connections closed the one on which an operator waited for the leader. Up to 128 connections of operators are now spared.
- Viewers' audits and searches took the one turn that an operator's needed, which then saw no slot. Each token now has its own.

By reading: the token is noted inside the process, and a follower passes on the caller's own, so no viewer can pass for an operator. All changes share one queue, and keep their order.
A plan or a look may overtake a request that is still unanswered, but is still answered only after a write that began after it came.
Before a tier is founded there is one queue for all, and what is left in it at the founding, 256 requests at most, is queued once as operators'.
