+++
status = "mended"
+++

# newcomer-changed-hands: a new worker drops the packets of a range that changed hands long ago

## How it showed
In an independent test a range of `edge.routes` got a new `mac` before any traffic. Later an instance was restarted and filled again. It dropped 1 to 13 packets as `changed_hands`, and 320 if a switch was frozen meanwhile.

## Cause
A worker drops a packet that reached its switch before both had a hand-over. It dated every hand-over in its first table by the arrival of that table.

## Fix
It dates those at the beginning of time. That alone would pass a last holder's packet that a switch has kept since before the hand-over.
So a switch that keeps such packets says so in each renewal, with the time for which it has had the change, and a new worker goes by that.

## Cost
About ten bytes in a renewal, while the switch keeps a packet from before a hand-over. A switch of format 7 does not send them, so a new worker trusts its backlog.

What remains is open as [unmended-in-format-7](unmended-in-format-7.md).

## Tests
- `a_worker_that_starts_after_a_hand_over_drops_only_what_its_switch_accepted_before_that` in `crates/protocol/tests/rules/hand_overs.rs`
