# heavy-slot: a slot that fills half of a switch's store within one hold never moves

**Open.**

## How it showed
By reading: the list of failures admitted it. The race below shows it with a store of 128 KiB and a next hop that is 10 ms away.

## Cause
A hold is given up before it can fill a switch's store, since a full store drops packets. Every try meets the same traffic, and a slot cannot be split.

## Fix
None was tried. To go on would drop packets, which promise 5 forbids, and a hold cannot be shorter than the round trip to the next hop.
With the default store of 512 MiB it takes some 70 Gbit/s for one worker through one switch, for all of a hold of 30 ms. So it needs a store that was set small, or one that dead workers' packets have left little of.

## Cost
None.

## Tests
Expected to fail: `a_slot_moves_though_it_fills_half_a_store_in_every_hold` in `crates/sim/tests/races/packets.rs`.

## Known issue
If `limits.switch_store` is so small that one slot's traffic fills half of it during a pause, that slot's moves abort as `buffer` for as long as the traffic lasts, and a drain cannot complete. No packet is lost. Raise the limit: the default is far above this.
