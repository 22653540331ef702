+++
status = "open"
severity = "low"
breaks = ["D45"]
harm = "lost packets"
summary = "An instance that is out of descriptors, and has many dead next hops, can lose a packet while its host waits for ARP."
when = "An instance has more paths to next hops than half its limit on descriptors, and paths that wait for ARP hold its whole reserve of sockets. Another next hop then answers no ARP until the kernel gives up."
effect = "Each path to that next hop with no socket of its own loses one packet each time that the kernel gives up. None of Ferry's counters shows it."
remedy = "Raise the instance's limit on descriptors to ten times its workers times its next hops."
+++

# shared-socket-arp: paths that share a socket do not wait for ARP

Most of it is mended. [One case](#known-issue) is left.

## How it showed
It is what was left of [changed-core](changed-core.md) and [link-flap](link-flap.md), by a reading of the code. An instance with 256 descriptors and a hundred next hops then lost packets while one of them answered no ARP.

## Cause
A path learns from its own socket that the link address is known. A socket that paths share cannot tell whose datagrams the kernel still has.

## Fix
A path that shares a socket asks the kernel, by netlink, which neighbour its route uses and what state that is in. It keeps its packets until the address is known.
If nothing has made the kernel look for the address yet, the path borrows a socket from a reserve, and sends its first packet as any other path does.

## Cost
Two questions for each such path that sends, after each lost neighbour, and every 25 ms while it waits. Many kernels answer the second under the lock that changes to devices take, so those can delay a worker that is out of descriptors.
The reserve is a 32nd of the descriptors, and each worker has one more. None of this was timed.

## Known issue
If dead next hops hold the whole reserve, a path's first packet goes by the shared socket, and is lost if the kernel gives up. The next packet then takes the same risk.
A reading of the code found this, and the marked test shows it on a model of the kernel. No fix has been tried.

## Tests
- `nor_on_a_path_that_has_no_socket_of_its_own` in `crates/ferry/tests/commands/egress.rs`
- `so_it_is_for_a_path_with_no_socket_of_its_own` in `crates/node/src/driver/egress/tests.rs`
- `so_it_is_on_a_borrowed_socket_which_is_then_given_back` in `crates/node/src/driver/egress/tests.rs`
- Expected to fail: `so_it_is_with_no_socket_left_to_borrow` in `crates/node/src/driver/egress/tests.rs`
