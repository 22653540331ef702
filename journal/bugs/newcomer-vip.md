+++
status = "mended"
+++

# newcomer-vip: a new worker gave a VIP's waiting packets to its next tenant

## How it showed
In an independent test a switch that was cut off kept 300 datagrams for a VIP, which then went to another tenant. A spare was restarted and filled, and delivered its 98 to the new tenant. 1f2b04bf delivers all 300.

## Cause
The fix of [newcomer-changed-hands](newcomer-changed-hands.md) compared the version by which a switch had accepted a packet only with the hand-overs of ranges.

## Fix
A worker also compares it with the hand-overs of VIPs that its first table lists.

## Cost
That table does not say whose a VIP was. So if a VIP was added again for the same tenant, a new worker also drops what a switch accepted before it heard of that.

## Tests
- `a_worker_that_starts_after_a_vip_has_changed_hands_drops_what_its_switch_accepted_before_that` in `crates/protocol/tests/rules/hand_overs.rs`
