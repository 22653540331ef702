+++
status = "mended"
+++

# stall-never-ends: a NAT log on a slow disk never came back from a stall

## How it showed
An independent test had every sync take 400 ms, and all connections opened. After one stall of 2 s, none opened any more.

## Cause
A stall began when the log was a second behind, and ended only when it was less than 250 ms behind.

## Fix
It also ends once the log has been less than a second behind for a whole second. So any disk that could serve before the stall serves after it, and one that is too slow does not come and go.

## Cost
None.

## Tests
- `a_stall_ends_if_the_disk_can_serve_new_flows_again_and_only_then` in `crates/protocol/src/worker/nat_log.rs`
