+++
status = "mended"
+++

# readded-backend: a backend in a range that had once been removed lost its first answers

## How it showed
Seed 1900000048 lost five answers as `changed_hands`. A restore had taken a range from the backends, and the operator added it again two seconds later.

## Cause
A worker may take a packet to be 134 ms older than it is, and so to have come before its route. It excused that only for a range that the backends had never lost.

## Fix
It also excuses it if the range was lost before the packet can have come, and the switch knew of that loss. That switch has then accepted the packet by the new route. A switch itself is as strict as before, since the old holder's packet may wait in its socket.

## Cost
None.

## Tests
- `a_backend_in_a_range_that_was_removed_long_ago_loses_nothing_when_that_is_added_again` in `crates/protocol/tests/rules/hand_overs.rs`
