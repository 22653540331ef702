+++
status = "mended"
+++

# billed-unsent: packets that never left were billed

## How it showed
Two independent tests compared `ferry traffic` with what came out. Of 1,500 packets, 500 were too big for their route and 500 had none, and all were billed: 1,280,000 bytes for 16,000. At a full link the instance dropped 14,000 of 20,000 packets, and billed them all.

## Cause
A packet was counted when it was translated. Only the wait for the NAT log took a count back, and every other place that can drop a packet kept it.

## Fix
Translation counts nothing. It yields a `Charge` of 16 bytes, which goes with the packet through every queue, and is counted in one place: when the kernel has taken the datagram (`node/src/driver/egress/queue.rs`). A drop that nobody thought of therefore bills nothing. The code that took counts back is gone.

What a full link drops is a discard of its account, as `full_link`, and what the kernel answers with an error is one as `send_error`. A translated packet that is discarded now counts for its VIP as well as its tenant. A packet that leaves in fragments is billed with the first.

## Cost
See [the measurement](../decisions/accounts-and-traces.md#when-a-packet-is-counted).

## Tests
- `a_packet_that_has_no_route_is_a_discard_and_is_not_billed` in `crates/sim/tests/races/accounts.rs`
- `a_full_link_bills_what_it_carries_and_counts_the_rest_as_dropped` in `crates/node/src/driver/egress/tests.rs`
- `a_datagram_that_the_kernel_will_not_send_is_not_billed` in `crates/node/src/driver/egress/tests.rs`
