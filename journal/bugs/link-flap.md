+++
status = "mended"
+++

# link-flap: a link that drops for half a second loses thousands of accepted packets

## How it showed
An independent test took an instance's carrier away for 0.3 to 0.8 s, with the next hop on the instance's own segment. At 2,000 packets a second, two flaps in five lost 1,200 to 2,700 packets, and no counter showed it. Others were overtaken within their flows.

## Cause
Linux forgets a device's neighbours when its carrier goes. An ARP request during the flap is lost, and the next goes a second later. The switches get through sooner, so the worker sent their backlog while the next hop's link address was unknown.
The kernel keeps 208 KiB for such a neighbour, and drops the oldest in silence. Each drop gave the worker's sockets room for more.

The guard of [changed-core](changed-core.md) would have kept the packets in the worker. But it was off for connected sockets, and for the others it guessed from the next hop's silence, which comes too late.

## Fix
Each worker listens to the kernel's notices about its neighbour table, by netlink, and reads them before it sends. When an entry is deleted or its lookup fails, every path gives the kernel one datagram, and keeps the rest until that one has left. This replaces the guess.

A larger `unres_qlen_bytes` ended the loss in the test, but not the reordering, and it would not have been a default.

## Cost
One more descriptor for each worker, and one more system call in each turn that sends. An instance does not start where netlink sockets are forbidden. Any lost entry makes each path wait twice for its socket to empty, since a worker does not know which gateway a path uses.
Packets for a dead host on the instance's own segment now wait in the worker for up to 5 s, and are then counted in `ferry_worker_full_link_drops_total`. None of this was measured.

## Tests
- `packets_wait_in_the_worker_while_the_host_has_lost_their_next_hops_link_address` in `crates/ferry/tests/commands/egress.rs`.
- `only_one_packet_waits_in_the_kernel_for_arp` in `crates/node/src/driver/egress/tests.rs`.
