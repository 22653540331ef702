+++
status = "mended"
+++

# vip-reflects: every packet that a full VIP refused drew an answer

## How it showed
20,000 datagrams at a full VIP drew 20,000 ICMP errors, which a forger can aim at a third party. At an unused port they drew 219.

## Cause
Refusals of new connections at a VIP were exempt from `limits.stray_replies_per_s`.

## Fix
Each VIP has a token bucket of that rate in each worker. A successor still answers every packet that may be of a dead owner's flow, unless it is refused for want of room.

## Cost
Beyond the rate, the clients of a VIP that is full or has no backend wait for their own timeouts.

## Tests
`each_vip_answers_its_refusals_at_a_rate_of_its_own` and `a_successor_tells_every_client_of_a_dead_owners_vip_and_not_every_one_that_finds_it_full` in `crates/flows/tests/slot/replies.rs`.
