+++
status = "mended"
+++

# flap-backend: repeated health checks passed together

## How it showed
In an independent test a backend answered for 0.7 s in every 6, and a dead switch was then forgotten. Five to eight checks reached the backend in one good moment, and it was in service for up to 25 s, in two runs of two.
It came with the fix of [shed-checks](shed-checks.md). The fix of [retried-checks](retried-checks.md) covers only failures.

## Cause
Each round's check was repeated by itself, and each repeat that passed counted as one of the two successes in a row. And since timeouts were not reported meanwhile, two passes counted as in a row however far apart they were.

## Fix
Only a backend that is in service gets the benefit of the doubt. One that is down has one check in each round, which is not repeated, and whose timeout always counts. A repeat that passes keeps a backend in service, and brings none back.

The first idea was for the leader to count one pass for each round. That leaves the second cause, and one good moment can also lie across two rounds.

Run again, the backend got one check in each good moment and stayed down. Without the fix it got six, and was up for 24 s.

## Cost
While the tier loses the answers of a backend that has recovered, it comes back later: it needs two passes with fewer than three timeouts between them.

## Tests
- `while_packets_are_shed_a_backend_that_is_down_gets_one_result_for_each_round` in `crates/protocol/tests/rules/health.rs`
- `a_check_that_is_made_again_and_passes_speaks_for_a_backend_that_is_up` in `crates/protocol/tests/rules/health.rs` shows what had to stay.
