+++
status = "mended"
+++

# large-snapshot: nothing could be logged once a snapshot outgrew etcd's request limit

## How it showed

A reading of the manual found it, which gave it as a caveat.

## Cause

A snapshot that was due went with every write, so an operator's own etcd refused them all.

## Fix

A snapshot only shortens the log. One that is too large beside a batch is tried by itself, and one that is too large by itself is left out, with a warning, until the next is due.
The cost is that the log grows until the limit is raised. To split a snapshot over several requests would avoid that, but it needs a new layout of the keys.

## Tests

- `a_change_over_the_request_limit_is_refused_and_a_snapshot_over_it_stops_nothing` in `crates/ferry/tests/log/stock.rs`
