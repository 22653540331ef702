+++
status = "mended"
+++

# arp-probe-lost: packets for an unresolved next hop are lost if ARP fails

## How it showed
An independent test left ARP unanswered for 3.5 s. The first 4 packets, one for each path, were lost, and no counter rose. 1f2b04bf lost 317.

The test below once failed in a worse way: none of its 50 packets came out.

## Cause
A real packet is what makes the kernel resolve the next hop. The kernel discards it when it gives up, and the worker took its empty socket for a departure.

The worse loss had the same cause. A worker read the kernel's notices, and then looked at its socket. If the kernel gave up between the two, the worker took the address for known and handed over its whole queue, which the kernel discarded at its next failure.
That happened in none of 14 plain runs. With each look delayed by 300 µs, through strace, it happened in all of 3.

## Fix
Only a [transmit timestamp](neighbour-churn.md) now shows that a datagram has left. The worker keeps the first one until then, and sends it again if its socket empties with no timestamp. The order of the notices no longer matters.
The independent test then lost nothing, and nor did 3 runs with the delay.

An extra datagram that may be lost was rejected, since next hops would get traffic that they have not had before.

## Cost
Nothing beyond that of neighbour-churn. The fix relies on the kernel: one that sent a datagram and withheld its timestamp would have it sent again. IPsec and tunnels under the instance were not tried.

## Tests
- `none_is_lost_when_the_kernel_gives_up_on_the_link_address` in `crates/ferry/tests/commands/egress.rs`
- `a_packet_that_the_kernel_discards_for_want_of_an_address_is_sent_again_and_leaves_once` in `crates/node/src/driver/egress/tests.rs`
- `the_departure_of_a_packet_that_the_worker_has_dropped_is_not_taken_for_the_next_ones` in `crates/node/src/driver/egress/tests.rs`
