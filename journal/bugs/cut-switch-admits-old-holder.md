+++
status = "mended"
+++

# cut-switch-admits-old-holder: a switch with an old table opened flows for a range's last holder

## How it showed

An independent test cut one switch off from the coordinators, and gave a /24 in `edge.routes` to the customer who had the /16 around it. The old holder went on sending through that switch. All 200 of its flows opened again on other ports, and all answers reached the new holder, even after the cut had healed.

The same test froze an instance for 1.2 s during a hand-over (frozen-worker-changes-holder). About 1,000 answers to the old holder's waiting packets reached the new one.

## Cause

The hosts of `edge.routes` are one tenant whoever holds them, so a packet's label does not say whose it is. The worker applied the removal, and then took the old holder's packets for the new one's.

## Fix

A worker takes a packet from such a host only if both it and the packet's switch had the change when the packet arrived. Each lease already carries the version of the switch's table. The check covers both sides, and the fast path too, on which the old holder's packet could have joined a flow of the new one's.
[The decision](../decisions/hand-overs.md) has the other designs and the cost.

## Tests

All are in `crates/protocol/tests/rules/hand_overs.rs`.

- `a_switch_that_lacks_a_hand_over_opens_no_flow_for_the_last_holder`
- `nor_does_a_packet_that_it_accepted_then_and_delivers_once_it_has_caught_up`
- `nor_does_it_pass_the_last_holders_packets_in_a_flow_of_the_next`
- `a_packet_that_waits_for_its_worker_during_a_hand_over_opens_no_flow_on_either_side`
