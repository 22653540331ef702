+++
status = "mended"
+++

# in-force: `ferry config` says "in force everywhere" while a switch has not got the change

## How it showed
A peer was struck off while one switch was cut off from the coordinators. The command exited with 0, and that switch went on admitting the peer.

## Cause
Switches were waited for only if a change added an address or a peer. By the code, a VNI could also pass to another side in two changes while a switch lacked the first.

## Fix
The ledger remembers the version in which a key last changed that a switch acts on, and every switch is awaited until it has that. That is every key but the VIPs, the timeouts and autoscaling,
and it includes the second step of a change that has two. While any switch or worker lacks the last change of VNIs, that change can be undone, and any other is refused.

## Cost
With a dead switch in the table, more changes make `ferry config` exit with 1 and the API answer 202, though they take effect on every other node. A snapshot has two more fields.

## Tests
- `a_peer_is_not_struck_off_everywhere_while_a_switch_still_has_it` in `crates/protocol/tests/rules/upkeep.rs`
- `a_peer_that_makes_way_for_another_is_not_struck_off_until_every_switch_has_the_second_step` in `crates/protocol/tests/rules/upkeep.rs`
- `no_key_that_a_switch_acts_on_is_in_force_while_one_lacks_it` in `crates/protocol/tests/rules/upkeep.rs`
- `a_vni_passes_to_another_side_only_once_every_node_has_given_it_up` in `crates/protocol/tests/rules/upkeep.rs`

On the shipped program the command exits with 1, and names the switch.

## Review
Only read, with changes of VNIs that are undone, made again, or wait in a rollout. Nothing was found.
