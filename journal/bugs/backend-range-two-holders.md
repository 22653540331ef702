+++
status = "mended"
+++

# backend-range-two-holders: a range of backends had two holders between the steps of a change

## How it showed

An independent test killed a switch, and gave a range on the side `backends` another next hop and MAC address. While the change waited for the dead switch, the new hosts called out, and all 600 answers went to the old holder.

## Cause

The first step admitted the new next hop and kept the old route. Only tenants' routes were removed at once, so that a VIP could go on serving from its old backends while the change waited.

## Fix

The first step also removes the route of any backends whose range the change gives to others. Backends that only lose their route still serve until the second step.
The old VIPs stay until then too, and a flow that one opened meanwhile would reach the new holder afterwards. So no flow opens to a backend that has lost its route.

Every coordinator works out the first step for itself, so the route is removed early only from format 8 on. The cost is that such backends serve nobody while the change waits.

## Tests

- `while_a_hand_over_waits_for_a_switch_the_range_is_nobodys_on_either_side` in `crates/protocol/tests/rules/hand_overs.rs`
- `a_vip_whose_removal_waits_with_its_backends_range_opens_no_flow_for_the_next_holder_to_get` in `crates/protocol/tests/rules/hand_overs.rs`
