+++
status = "mended"
+++

# cut-worker-keeps-holder: a worker with an old table sent the next holder's answers to the last

## How it showed

An independent test cut an instance off from the coordinators while a range changed hands. A third of the new holder's answers went to the old holder for as long as the cut lasted.
With named tenants behind one gateway it took a switch and an instance that were both cut off (cut-rack-keeps-tenant): 70 of 200 answers went to the removed tenant's MAC address.

## Cause

Such a worker goes on serving under the switches' leases, with its old routes. Nothing told it that they were old, and the switches sent it the new holder's packets.

## Fix

A switch sends a worker no packet of a host that has changed hands since the version with which that worker asks for its leases. With each lease it also tells the worker which ranges and VIPs it has missed, and the worker then drops all their packets, from whichever switch.
[The decision](../decisions/hand-overs.md) has the other designs and the cost.

A switch and a worker that are cut off from every node that has the change cannot know of it. The command does not return 0 meanwhile.

## Tests

All are in `crates/protocol/tests/rules/hand_overs.rs`.

- `a_worker_that_lacks_a_hand_over_gets_no_packet_of_the_next_holder`
- `a_worker_that_lacks_a_hand_over_hears_of_it_from_any_switch_that_has_it`
- `nor_does_it_send_a_vips_clients_to_the_last_holder`
