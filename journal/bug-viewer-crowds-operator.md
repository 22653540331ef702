# viewer-crowds-operator: beside many viewers, a slow leader answers no command

**Open.**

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
The leader takes requests in their order, so each waits for every viewer's plan. A command gives each try 2 s, and so does a follower that passes it on. The next try goes to the back of the queue.
So once 250 plans take over 2 s, no try is ever answered, though the leader carries each out. The command gives up after 15 s.

That this is what the run at 596020bf met is inferred, since it timed no request. It had the same error, but while it followed its operation, and the third run above while it began one.

## Fix
None has been tried. The one to try, in `Leader::begin_write`: take the requests that are not plans first, and let plans fill only a part of the queue.

## Cost
None so far.

## Tests
`nor_do_they_keep_a_slow_leader_from_answering_a_command` in `crates/protocol/tests/rules/stalls.rs` is expected to fail. It shows the wait, and not the command's tries.

## Known issue
Someone with a viewer's token who asks for plans on some hundreds of connections can keep every command from an answer, if the leader takes over 8 ms for a plan. With 16,384 slots and 64 instances, that is a leader with a third of a core or less. The command exits with 3, and its operation may run all the same. Give the leader a core, and keep the token from those who might abuse it.

## Review
None yet.
