# default-slots: with one public address, the default `slots` left each 1,000 ports and not the promised 1,500

**Mended.**

## How it showed
By comparing `docs/failures.md` with `Config::default_slots`. Slots of 1,000 ports run out in about one death of eight in a full pool.

## Cause
The default was never under 64.

## Fix
One address now gives 32 slots. A tier with no public address still gets 64.

## Cost
Such a tier balances more coarsely over more than two workers, unless it sets `slots`. A tier that exists keeps its number.

## Tests
`the_default_number_of_slots_leaves_each_1500_ports` in `crates/wire/tests/config.rs` is the first reproduction, and passes.
