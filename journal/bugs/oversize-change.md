+++
status = "mended"
+++

# oversize-change: one large change left the tier with no leader

## How it showed

An independent test added 4,000 tenants in one change, on an etcd with its default limits. Half a minute later no coordinator led.

## Cause

The leader took etcd's refusal for a lost answer, and repeated the write for ever. The client then gave its request to each next leader.

## Fix

The refusal is now an answer of its own. The leader writes the batch again without the change, and refuses the request once that has landed. `ferry init` is refused in the same way.
The second write has another head than the first. So if some member with a higher limit did take the first, the leader finds a conflict, and tells nobody that it was refused.

## Tests

- `a_change_over_the_request_limit_is_refused_and_a_snapshot_over_it_stops_nothing` in `crates/ferry/tests/log/stock.rs`
