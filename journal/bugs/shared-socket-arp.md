+++
status = "mended"
+++

# shared-socket-arp: paths that share a socket do not wait for ARP

## How it showed
It is what was left of [changed-core](changed-core.md) and [link-flap](link-flap.md), by a reading of the code. An instance with 256 descriptors and a hundred next hops then lost packets while one of them answered no ARP.

## Cause
A path learns from its own socket that the link address is known. A socket that paths share cannot tell whose datagrams the kernel still has.

## Fix
A path that shares a socket asks the kernel, by netlink, which neighbour its route uses and what state that is in. It keeps its packets until the address is known.
If nothing has made the kernel look for the address yet, the path borrows a socket from a reserve, and sends its first packet as any other path does.

If dead next hops held the whole reserve, that packet went by the shared socket, and was lost when the kernel gave up. A reading of the code found this.
The path now sends one byte in its place, which no next hop reads as a packet, and keeps all its packets until the address is known.

## Cost
Two questions for each such path that sends, after each lost neighbour, and every 25 ms while it waits. Many kernels answer the second under the lock that changes to devices take, so those can delay a worker that is out of descriptors.
The reserve is a 32nd of the descriptors, and each worker has one more. None of this was timed.
With no socket to borrow, a next hop gets that one byte each time that its address is looked for, and may count it as an error. The first packet waits up to 25 ms, as the others did.
That case has been run only against a model of the kernel.

## Tests
- `nor_on_a_path_that_has_no_socket_of_its_own` in `crates/ferry/tests/commands/egress.rs`
- `so_it_is_for_a_path_with_no_socket_of_its_own` in `crates/node/src/driver/egress/tests.rs`
- `so_it_is_on_a_borrowed_socket_which_is_then_given_back` in `crates/node/src/driver/egress/tests.rs`
- `so_it_is_with_no_socket_left_to_borrow` in `crates/node/src/driver/egress/tests.rs`
