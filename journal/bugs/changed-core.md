+++
status = "mended"
+++

# changed-core: a worker that changes cores overtakes its own packets

It was mended in two steps. The last section has the second, and those before it tell how things stood after the first.

## How it showed
On a device with two slow transmit queues, one for each core (XPS), a socket like a path's sent ten datagrams from one core and then ten from the other. They came out interleaved. A connected socket kept their order.

## Cause
The fix of [forged-icmp](forged-icmp.md) left a path's socket unconnected. The kernel remembers a transmit queue only for a connected socket, and picks any other's by the core that sends. By default workers are not pinned.

## Fix
The socket is connected to a random address and port of loopback, and still names its next hop in each call. A forged error would have to guess 39 bits.

A socket that is bound to no address takes loopback's as its source when it is connected. So each of its calls tells the kernel to take the source from the route instead (`IP_PKTINFO`).

IPv6 has no such range of addresses. Another could be found, but by a reading of the kernel it forgets an IPv6 socket's queue for good at the next change of routes, unless the socket sends to its peer. So those stay unconnected, and look at their core before each call.
After a change they send nothing until the kernel's queue is empty. And the thread confines itself to its core while it sends, so the kernel cannot move it between the look and the end of its call.
Then it asks again for the cores that were asked for before, which may be more than its cpuset has now.

To connect is not enough on a kernel with `net.core.txq_reselection_ms`, which picks the queue again each second: after 1.2 s a connected socket's datagrams lay in both queues. So an IPv4 socket is treated like those of IPv6,
unless that setting is 0 as the socket is opened. `deploy/ferry.sysctl` sets it so.

The socket that paths share when [descriptors run out](no-descriptors.md) is connected too. Another holds the port, and takes the ICMP errors that tell of a path's MTU.
One dead next hop would keep its queue from emptying. So if it is not connected, the thread goes back to the core from which it last sent, for as long as that queue has anything.

What has waited for ARP is sent by another core, and only a connected socket keeps that to its queue. No way is known to close this for the others.

## Cost
Two more system calls when a path is opened. An unconnected path waits for its link once at each change of core. Each worker has four more descriptors, and one that is bound to no address has a control message in each call. None of this was measured.
A worker with unconnected sockets makes four more system calls in each turn that sends: 9 µs on a busy virtual machine. If it is pinned, it makes one: 0.4 µs. No idle core can take it over while it sends (reasoned).
A `taskset` from outside is undone if it comes between the thread's look at its cores and its own call, or names just the core that it is staying on. A thread that stayed every 100 µs undid 18 of 400.

On a kernel that picks again, IPv4 now has these costs and the known issue too. In two ways that is worse than before:
- What had waited for ARP used to share a queue with what followed within a second, and a pinned worker had no other change of core to fear. But after that second it was overtaken all the same.
- A marker that waits for ARP now keeps later ones in the worker after a change of core, where no time counts. So a next hop whose address is never learnt may be found silent seconds later (reasoned).

Against that, any change of core could reorder a busy path, with no fault at all. So the fix stays.

## Tests
- `a_paths_socket_is_connected_and_so_keeps_to_one_transmit_queue` in `crates/node/src/sys/udp.rs`. Only root can give cores their queues, so this checks no more than that the socket is connected.
- In `make links`: `a_path_keeps_to_one_transmit_queue_though_its_worker_changes_cores` in `crates/ferry/tests/links.rs`, on such a device, and `so_does_one_that_is_bound_to_no_address`, `so_does_one_whose_queue_was_picked_over_a_second_ago` and `so_does_the_socket_that_paths_share` beside it.
- `one_that_is_not_connected_waits_for_its_queue_to_empty_before_it_sends_from_another_core` in `crates/node/src/sys/udp.rs`.
- `so_is_one_that_is_bound_to_no_address_unless_the_kernel_would_pick_again` in `crates/node/src/sys/udp.rs`, and `the_socket_that_paths_share_is_connected_and_so_keeps_to_one_transmit_queue` in `crates/node/src/driver/egress/socket.rs`.
- `one_that_is_not_connected_keeps_its_thread_on_one_core_while_it_sends` in `crates/node/src/sys/udp.rs`. It replaces `so_is_one_of_ipv6`, which asked for a connection.
- `a_thread_goes_back_to_the_core_whose_packets_the_shared_socket_still_has` in `crates/node/src/driver/egress/socket.rs`.
- `a_thread_follows_its_cpuset_as_far_as_its_operator_allows`, on a model of the kernel, and `it_keeps_the_cores_that_it_is_given_between_stays_or_during_one` in `crates/node/src/sys/core.rs`.
- In `make links`: `so_does_such_a_one_if_it_is_connected` in `crates/ferry/tests/links.rs`, for what has waited for ARP.
- In `make links`: `so_does_one_whose_packets_have_waited_for_arp` in `crates/ferry/tests/links.rs`.

## What was left
If an instance listens on an IPv6 address, its loopback is down, or `net.core.txq_reselection_ms` is not 0 as in `deploy/ferry.sysctl`, packets that have waited in the kernel for a next hop's link address can be overtaken by later ones. The core that learns the address sends them. That takes a next hop that is new or has just come back, and a card that picks a transmit queue by the core (XPS), as most do. `FERRY_CORES` does not help. With IPv4, set that to 0 in the instance's own network namespace before it starts.

## Review
An independent review looked for a return of forged-icmp or squatted-ports, and found none: two floods of ICMP errors lost no packet. The test of two transmit queues passed twice, and the sockets' own tests twenty times on a busy machine. A second one only read the look at the core, and found nothing: what it refuses is queued in order, and tried again.

A third attacked the confining. The thread put back only the cores that it had been shown, so each change of its cpuset could take some away for good. That was reasoned and is mended, with no real cpuset to try it on.
The test that is expected to fail did so only on a kernel that picks again, since a loopback that has been up keeps its routes. It now takes loopback's address away, and a second reader saw it fail for the right reason, with nine packets in each queue. The new tests fail without the fix.
If the kernel refuses to confine the thread, it only looks at its core, as before. A shared socket then waits to empty too (both by reading).

`make links` passed. Its tiers are on loopback, where sockets stay connected, so it was also run with none connected. Nothing was lost or reordered, but `a_move_with_many_next_hops_keeps_its_bound` missed its 50 ms on a swamped machine.
In turns with the unchanged program it then missed it in three runs of four, and that one in four of four. So the delay of unconnected sockets is not known.

## The rest of the fix
A path's socket that is not connected gives the kernel one datagram when it is new, and again for each burst while its next hop is silent. The rest wait in the worker
until that one has left, so there is never a backlog behind ARP for another core to send. The kernel gives up a neighbour entry only after seconds without an answer, and by then the next hop is silent.
That wait counts against the next hop and not against the link, or a dead host would never be found silent.

Two cases are not covered: the socket that paths share when descriptors run out, and an entry that is deleted under a busy path, as by `ip neighbour flush`.

The kernel also forgets an entry when the carrier goes. [link-flap](link-flap.md) replaced the guess from silence by the kernel's own notices, for connected sockets too, and so covers a deleted entry.
The shared socket is [shared-socket-arp](shared-socket-arp.md).
