+++
status = "mended"
+++

# no-hourly-line: flows got no hourly line if their instances restarted more often than that

## How it showed
An independent test restarted the instances in good order every 50 minutes. After 200 minutes, the last two hours of logs named none of 20 open connections.

## Cause
Each process listed its flows an hour after it had started.

## Fix
Each slot has a time of its own (`node/src/nat_log/listing.rs`). A slot that a move brings is taken to be overdue, and is listed 30 s later. That needs no new field in a move, so it holds during an upgrade too.

## Cost
A NAT flow that lasts for 30 s after a move has one more line, of 200 bytes. A slot that moves more often than that for hours is still not listed, and `ferry who` then says that it is unsure.

## Tests
- `a_flow_is_listed_by_each_worker_that_a_move_brings_it_to` in `crates/node/src/nat_log/tests.rs`
