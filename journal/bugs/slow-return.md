+++
status = "mended"
mechanism = "Next hops"
+++

# slow-return: tenants came back to a restarted next hop at 20 a second

It came with the fix of [shared-check](shared-check.md). 2c715550 does not have it.

## How it showed
In a unit test that was written for [checked-tenants](checked-tenants.md). Two seconds after a next hop had come back, 2,959 of 3,000 tenants still avoided it. In a second test their other next hop was restarted then, and 153 of 300 tenants did not leave it. It was not run on real processes.

## Cause
A next hop that answers a repeated ping is taken to limit its answers, and its routers are then probed slowly. After an outage every router's first answer looked like that, and each renewed the slow pace for a minute. A router gets its flows back only once it has answered.

## Fix
An answer that ends a silence does not slow those probes, and nor does any in the second after the whole next hop was down.

## Cost
A next hop that does limit its answers may get up to a second of probes at the full pace as it comes back.

## Tests
- `all_tenants_keep_a_live_next_hop_when_their_two_are_restarted_in_turn` in `crates/protocol/src/next_hop/tests.rs`
- `thousands_of_routers_are_probed_in_few_turns_and_only_slowly_while_none_answers` in `crates/protocol/src/next_hop/tests.rs` showed it.
