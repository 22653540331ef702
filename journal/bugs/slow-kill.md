+++
status = "mended"
+++

# slow-kill: with a slow log, `ferry flow kill` ended nothing

## How it showed
An independent test delayed etcd's answers by 350 ms. Other commands worked, but a kill ended none of 20 flows, and gave up after 20 s with every slot left out.

## Cause
A kill has 1.2 s, and its waits for the log counted against that. [Logging its key first](kill-twice.md) added one, so the time was up before the walk through the slots began.

## Fix
The time starts afresh once the key has been looked up, and again once it has been logged. Time that has run out is not renewed, so a leader that was frozen meanwhile still ends nothing.

## Cost
With a slow log a kill may outlast the client's first try. The repeat then gets the count without the flows' details. A single wait for the log of more than 1.2 s still leaves every slot unseen.

## Tests
- `a_kill_walks_though_its_waits_for_the_log_add_up_to_more_than_a_turn` in `crates/node/src/api/repeat_tests.rs`
