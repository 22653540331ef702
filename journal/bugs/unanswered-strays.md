+++
status = "mended"
+++

# unanswered-strays: a ping to the tier, a tenant's echo reply and GRE got no answer

## How it showed
The protocol says that a packet which has no flow and cannot open one gets a reset or an ICMP error, which is D8 of [the promises](../../tools/promises/README.md). `tools/promises/run strays` sent four that got neither:
a ping to a VIP, a ping to a public address, and a tenant's echo reply and GRE.

## Cause
Only workers answer, and a packet reached one by its flow's key. These can have no key, so the switch dropped them.

## Fix
They are steered by their addresses alone, to a slot that refuses them with an ICMP error. From outside that is limited as for any stray, at an heir too, and only for the tier's own addresses.
A switch first takes out the answers to [markers](../decisions/next-hops.md). Fragments, damaged packets, and ICMP that is or may be an error still get nothing. A ping is refused, and not echoed.

## Cost
Such a packet now crosses the fabric and takes a worker's time, as a stray of UDP does. It is counted in a worker's `refused_total`, and no longer in a switch's `dropped_total`. Not timed.

## Tests
In `crates/flows/tests/slot/replies.rs`:

- `what_can_never_have_a_flow_is_answered_too`
- `from_outside_that_is_limited_like_any_stray_and_only_for_the_tiers_addresses`
- `but_no_icmp_error_is_answered_whatever_it_is_about`
- `nor_is_a_damaged_echo`
- `nor_is_a_fragment_or_a_packet_for_or_from_more_than_one_host`

`a_tenant_can_ping` and `each_fault_has_its_reason` each held the old silence in one line, and now expect an answer with the same reason.
On the shipped program `strays` holds. `garbage` and `replayed-markers` held just before the check of an echo's checksum was added.

## Review

It was not broken. The answer is an error, which nothing answers, so there is no loop. It is at most 28 bytes longer than its cause, and outside it shares the limit of all strays. Groups and fragments get none.
By reading, a flood of such packets can now fill a worker, as one of UDP always could. The two edited tests are as strict as they were.
