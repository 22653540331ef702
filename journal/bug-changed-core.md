# changed-core: a worker that changes cores overtakes its own packets

**Partly mended.**

## How it showed
On a device with two slow transmit queues, one for each core (XPS), a socket like a path's sent ten datagrams from one core and then ten from the other. They came out interleaved. A connected socket kept their order.

## Cause
The fix of [forged-icmp](bug-forged-icmp.md) left a path's socket unconnected. The kernel remembers a transmit queue only for a connected socket, and picks any other's by the core that sends. By default workers are not pinned.

## Fix
The socket is connected to a random address and port of loopback, and still names its next hop in each call. A forged error would have to guess 39 bits.

A socket that is bound to no address takes loopback's as its source when it is connected. So each of its calls tells the kernel to take the source from the route instead (`IP_PKTINFO`).

IPv6 has no such range of addresses. Another could be found, but by a reading of the kernel it forgets an IPv6 socket's queue for good at the next change of routes, unless the socket sends to its peer. So those stay unconnected, and look at their core before each call.
After a change they send nothing until the kernel's queue is empty. That leaves a thread which is moved between the look and the end of its call.

The socket that paths share when [descriptors run out](bug-no-descriptors.md) is connected too. Another holds the port, and takes the ICMP errors that tell of a path's MTU.
With IPv6 the shared one does not look at its core either, since one dead next hop would keep its queue from emptying.

## Cost
Two more system calls when a path is opened. An unconnected path waits for its link once at each change of core. Each worker has four more descriptors, and one that is bound to no address has a control message in each call. None of this was measured.

## Tests
- `a_paths_socket_is_connected_and_so_keeps_to_one_transmit_queue` in `crates/node/src/sys/udp.rs`. Only root can give cores their queues, so this checks no more than that the socket is connected.
- In `make links`: `a_path_keeps_to_one_transmit_queue_though_its_worker_changes_cores` in `crates/ferry/tests/links.rs`, on such a device, and `so_does_one_that_is_bound_to_no_address` and `so_does_the_socket_that_paths_share` beside it.
- `one_that_is_not_connected_waits_for_its_queue_to_empty_before_it_sends_from_another_core` in `crates/node/src/sys/udp.rs`.
- `so_is_one_that_is_bound_to_no_address` in `crates/node/src/sys/udp.rs`, and `the_socket_that_paths_share_is_connected_and_so_keeps_to_one_transmit_queue` in `crates/node/src/driver/egress/socket.rs`.
- Expected to fail: `so_is_one_of_ipv6` in `crates/node/src/sys/udp.rs`.

## Known issue
If an instance listens on an IPv6 address, or its loopback is down, a worker that the kernel moves to another core can reorder the packets that its network card has yet to send. It must be moved in the very instant of sending, unless the instance has run out of descriptors for its paths. That takes a card that picks a transmit queue by the core (XPS), as most do. Pin the workers with `FERRY_CORES`, which rules it out.

## Review
An independent review looked for a return of forged-icmp or squatted-ports, and found none: two floods of ICMP errors lost no packet. The test of two transmit queues passed twice, and the sockets' own tests twenty times on a busy machine. A second one only read the look at the core, and found nothing: what it refuses is queued in order, and tried again.
