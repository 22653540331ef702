+++
status = "mended"
+++

# default-slots: with one public address, the default `slots` left each 1,000 ports and not the promised 1,500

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

## Review
Only read. An existing tier keeps its number when its file names none. The simulator and the checks from outside set their own, and the runner takes more if its workers need them.
A tier of one address can now give slots to 32 workers at most, unless it is founded with more.
