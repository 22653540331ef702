+++
status = "mended"
+++

# folded-limits: limits that assume equal slots were far too low in a home slot

## How it showed

An independent test showed three cases, each with a folded tenant in a tier of 16,384 slots:

- After a switch died, every new connection to its VIP was refused, with 5,800 flows in room for 16 million.
- After an instance died, 11,000 of 16,000 lost connections had no reset.
- Sixteen such VIPs with 4,000 idle flows each took an idle worker from 4% to 30% busy.

## Cause

Each limit went by the worker's room divided among its slots, though a folded tenant has all its flows in 16 of them. So each VIP also seemed near its default share, and was counted in every slot every 20 ms.

## Fix

`Context::room_in_slot` gives a folded tenant the room of all the slots that a home slot stands for, up to a slot's 32,768 flows. Every limit on a slot's flows and notes now goes by it. A folded VIP is counted only when it is near its share of the worker's room, and only in its home slots.

## Cost

While a switch is silent, floods at folded VIPs may keep more handshakes than before, until the worker is three quarters full.

## Tests

- `while_a_switch_is_silent_a_folded_vip_keeps_as_many_handshakes_as_its_slots_stand_for` in `crates/flows/tests/slot/folded_room.rs`
- `a_successor_resets_as_many_of_a_folded_vips_connections_as_a_home_slot_can_have_had` in `crates/flows/tests/slot/folded_room.rs`
- `a_folded_vip_is_counted_only_near_its_share_and_only_in_its_home_slots` in `crates/flows/tests/slot/folded_room.rs`
