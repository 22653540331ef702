+++
status = "mended"
+++

# slow-log-read: a large log was never read over a slow link

## How it showed

An independent test saw a coordinator's first read of a log of 6.6 MB time out at 100 Mbit/s. By the code, a slower link would never have finished.

## Cause

Every request had two seconds, and began again from nothing.

## Fix

After a timeout in which the member was in reach and reported no error, the next request gets twice as long, up to 64 s. Any other outcome brings back two seconds.
A request still goes to a better member as soon as there is one, so failing over takes no longer. The cost is that a hung etcd is reported less often.

A write that takes over 700 ms can still cost its leader the lead. That has not been tried.

## Tests

- `a_large_log_is_read_over_a_slow_link` in `crates/ferry/tests/log/contract.rs`
