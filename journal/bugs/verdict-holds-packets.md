+++
status = "mended"
+++

# verdict-holds-packets: with very many backends, each change of health held all packets

## How it showed
In an independent test at 2c715550 with 32,768 backends, one backend that went down held all packets for about 100 ms. Three verdicts a second held them for up to 245 ms.

## Cause
Each verdict rebuilt the whole policy, on every packet thread.

## Fix
A verdict now changes only its own VIP's list of backends, in place.

## Cost
None. A verdict still takes time in proportion to the backends of that one VIP.

## Tests
- The case `largest:verdict` in `tools/promises/cases/largest_tiers.py`, which was expected to fail
- `verdicts_that_come_one_by_one_give_the_same_choices_as_a_new_policy` in `crates/flows/tests/slot/balancing.rs`
