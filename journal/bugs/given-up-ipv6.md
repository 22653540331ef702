+++
status = "mended"
+++

# given-up-ipv6: an IPv6 flow that was given up was ended in silence

## How it showed
Two independent tests killed a switch and filled a worker. No end of the IPv6 UDP flows that it gave up was told, and the errors went to addresses such as `239.247.140.95`. Beside a slow router, each such flow went on at another backend.

## Cause
Three places ended flows and announced that, each in its own order. The one that gives flows up freed their aliases first, and then looked them up.

## Fix
`end_flow` takes the cause, and announces the end before it frees anything. Nothing else announces one.

## Cost
None.

## Tests
- `both_ends_of_a_flow_that_is_given_up_are_told_at_their_own_addresses` in `crates/flows/tests/slot/ipv6.rs`
