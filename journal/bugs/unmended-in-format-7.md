+++
status = "open"
severity = "medium"
breaks = ["D99", "D105", "N5"]
harm = "wrong answer"
summary = "Until an upgrade to format 8 is finalized, one customer's packets can still reach another, or pass for another's."
when = "Format 7 is still active. A range or a VIP changes hands, or two tenants on one public address send hairpinned fragments and one is lost."
effect = "A range's last holder goes on opening flows, a removed VIP's waiting packets reach its successor, or a datagram holds another tenant's bytes."
remedy = "Run `ferry upgrade finalize` once the new build has proved itself, and give no range or VIP to another customer before that."
+++

# unmended-in-format-7: several fixes that keep customers apart need format 8

## How it showed
A review found that these fixes do not work, or not wholly, in format 7. None was rerun in that format on real processes, and only the removed VIP has a test.

| fix | what still happens |
| --- | --- |
| [wider-hop-keeps-old-holder](wider-hop-keeps-old-holder.md) | The last holder opens flows through a wider route of its next hop, and the answers go to the new holder. |
| [bundled-old-holder](bundled-old-holder.md) | A removed tenant's bundled packets pass for those of the neighbour that shared its next hop. |
| [vip-same-network](vip-same-network.md) | A removed VIP's waiting packets reach its successor in the same network. |
| [hairpin-fragments-mix](hairpin-fragments-mix.md) | One wrong join of two tenants' fragments in 65,536 is delivered, and every one if their sums are equal. |
| [newcomer-changed-hands](newcomer-changed-hands.md) | A new worker passes a last holder's packet that a switch of format 7 has kept since before the hand-over. |

A restore has a like gap, which is [restore-before-finalize](restore-before-finalize.md).

## Cause
Each fix needs something that the builds of format 7 do not send or cannot read. Those builds must be able to run until the upgrade is finalized.

## Fix
None has been tried.

## Tests
- Expected to fail: `in_format_7_a_removed_vips_waiting_packet_does_not_reach_the_next_in_the_same_network` in `crates/protocol/tests/rules/tenants.rs`
