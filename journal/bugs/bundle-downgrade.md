+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "A next hop that is rolled back to edge bundles of version 1 loses about a second of packets."
when = "A next hop that has read padded bundles is replaced by one that reads only version 1."
effect = "It cannot read what it gets until it has answered a ping, which takes about a second."
remedy = "Have it answer in version 1 for two seconds first."
mechanism = "Next hops"
+++
# bundle-downgrade: a next hop that goes back to bundles of version 1 loses a second of packets

## How it showed
It was [known when padded bundles were designed](../decisions/padded-bundles.md), and has not been run.

## Cause
A worker learns a next hop's version from its answers to pings, and goes on sending padded bundles until the next one.

## Why it may be a limit
Take two runs. In one the next hop stays as it is, and in the other it is rolled back at some moment. The worker sees the same in both until the next hop next answers, so it sends the same bundles.
Either it never pads, or what it sends in that time cannot be read. More pings would shorten the time, and never to nothing.

An independent reading does not accept this as a limit. Never to pad costs only speed, which ranks below accepted packets. And padding could be an entry that version 1 can read and will discard, such as one with a VNI that nobody uses.

## Tests
- Expected to fail: `a_next_hop_that_goes_back_to_the_first_version_can_read_all_that_it_is_sent` in `crates/protocol/tests/rules/padding.rs`
