+++
status = "mended"
+++

# large-hand-over: a slot whose flows change faster than they are copied was paused for too long, or did not move

## How it showed
At the simulator's costs, 100 µs a packet and 10 µs a record. With no fault, a worker that was 91% busy held a slot of 12,000 active flows for 73 ms, and then aborted.
The shipped program takes about 430 ns a record, so there it needs some hundreds of thousands of active flows in one slot.

## Cause
Nothing bounded a slot's size, and so nothing bounded its final copy.

## Fix
A slot refuses new flows beyond 32,768. At 430 ns each, all of them are exported in 14 ms and imported in as long, which fits a hold of 30 ms. A source still times its parts, and
begins no hold whose export would take over half of `hold_deadline`.

The first fix let slots grow, and gave their copy more time: further passes for 8 s, and on SIGTERM half of the worker's time. That delayed packets by seconds, still could not drain a worker with no time
to spare, and could not move a slot of a million flows at all. It is deleted. The last commit that has it is b3088bf0.

## Cost
A tier holds no more than `slots` times 32,768 flows, and `slots` is fixed. The default of 512 gives 16 million, and a tier without a pool now gets 1,024 and not 64. One with VIPs and fewer than six
public addresses gets fewer than the 245 that `max_flows_per_instance` needs, and is warned.

There is [little slack](slow-copy.md). On a host that takes over 450 ns a record, a full slot whose flows all send within 100 ms does not move until it is quieter, unless its instance has had SIGTERM.

## Tests
In `crates/sim/tests/races/delays.rs`:

- `the_largest_slot_moves_within_the_bound_though_it_changes_faster_than_it_is_copied`
- `a_slot_grows_no_larger`
- `a_final_copy_is_not_begun_with_more_changes_than_a_pause_has_time_for`
- `no_hold_begins_for_changes_that_it_would_have_no_time_for`
- `a_hold_that_has_no_time_left_for_its_export_ends_without_it`

And `a_tier_has_slots_enough_for_an_instances_flows_or_is_warned` in `crates/wire/tests/config.rs`.

The first replaces six races at the simulator's usual costs. At 10 µs a record, their 12,000 to 150,000 flows stood for 280,000 and more in the shipped program, which no slot can now have.
