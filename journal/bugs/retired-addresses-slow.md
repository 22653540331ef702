+++
status = "mended"
mechanism = "NAT and TCP tracking"
+++
# retired-addresses-slow: a large pool with many retired addresses makes new flows expensive

## How it showed
In an independent test at 2c715550 the pool had 16,384 addresses, and half were retired. 30,000 new flows a second then overloaded one worker that had carried them before.

## Cause
When a host's paired address is retired, `Pool::paired` hashes every shared address to find another. This is from reading.

## Fix
A worker remembers the address of the last 100,000 such hosts, so only a host's first flow searches. That search now scores only the positions that can still win, with one hash and one comparison each.
It finds the same address as before, so no host changes its address in an upgrade. A tenant with many addresses of its own gains in the same way.

A search in a time that does not grow with the pool would need other scores, and so would give those hosts other addresses.

## Cost
Up to 2 MB for each worker. A host's first flow after a change of the configuration still hashes about half of the shared addresses.

## Tests
- `a_hosts_later_flows_take_two_draws_however_many_addresses_are_retired` in `crates/flows/src/pairing.rs`
- `no_position_that_is_passed_over_could_have_won` in `crates/flows/src/pairing.rs`
