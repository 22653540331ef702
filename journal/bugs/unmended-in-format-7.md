+++
status = "open"
severity = "medium"
breaks = ["D99", "D105", "N5"]
harm = "wrong answer"
summary = "During an upgrade to format 8, one customer's packets can still reach another, or pass for another's."
when = "A node of the old build still runs, or a switch has its table from one, and a range or a VIP changes hands or hairpinned fragments are lost. Or format 7 is active, and a worker starts just after a VIP has changed hands, or a tier is restored, or an instance that has UDP flows dies."
effect = "A range's last holder goes on opening flows, a removed VIP's waiting packets reach its successor, a datagram holds another tenant's bytes, a late DNS answer reaches another tenant, or a restore brings back backends that were removed."
remedy = "Run `ferry upgrade finalize` once the new build has proved itself, and give no range or VIP to another customer before that."
+++

# unmended-in-format-7: several fixes that keep customers apart need the new build or format 8

## How it showed
A review found that several fixes did not work in format 7. None was rerun in that format on real processes.

## What is mended
These now hold on nodes of the new build, whichever format is active.

| fix | how it works in format 7 |
| --- | --- |
| [wider-hop-keeps-old-holder](wider-hop-keeps-old-holder.md), [bundled-old-holder](bundled-old-holder.md) | Each node works out the removed routes from the changes that it applies, once every switch has the new build. An old build skips that field. Finalization gives all nodes the leader's list, since coordinators must agree on it from then on. |
| [vip-same-network](vip-same-network.md) | A VIP counts as removed once all its backends have been made gone, and are no longer listed. |
| [hairpin-fragments-mix](hairpin-fragments-mix.md) | A switch checks the identification as soon as every worker in its table speaks format 8. |

## What is left
No new build can mend these, since the old program makes the decision or has dropped the facts:

- An old switch admits a last holder, and joins fragments unchecked. It does not say which of its packets are [older than a hand-over](newcomer-changed-hands.md).
- A table or a snapshot from an old build has no removed routes. It is the same whatever `mac` and next hop the last holder had.

These need something that format 7 does not record, and have not been tried:

- After a failover, the fixes of [late-answer-same-id](late-answer-same-id.md), [dns-socket-remapped](dns-socket-remapped.md) and [endless-orphan](endless-orphan.md) are off.
- A worker that starts after a VIP has changed hands [cannot tell that it has](newcomer-vip.md).
- A restore cannot tell that [a waiting change was undone](restored-undone-change.md), and takes no removed routes from a survivor that is first heard after the slots are dealt out.

## Tests
- `in_format_7_a_removed_vips_waiting_packet_does_not_reach_the_next_in_the_same_network` in `crates/protocol/tests/rules/tenants.rs`
- `in_format_7_a_wider_route_does_not_admit_the_last_holder_either`, `at_finalization_a_coordinator_that_lacks_the_removed_routes_gets_the_leaders` and `nor_are_they_if_their_bytes_have_the_same_sum` in `crates/protocol/tests/rules/hand_overs.rs`
- Expected to fail: `a_switch_whose_table_came_from_a_leader_of_format_7_refuses_the_last_holder` in `crates/protocol/tests/rules/hand_overs.rs`
