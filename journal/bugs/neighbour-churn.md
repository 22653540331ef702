+++
status = "mended"
+++

# neighbour-churn: unrelated neighbour entries starve every path

## How it showed
In an independent test a bulk sender shared an instance's 40 Mbit/s link, with about 20 ms of queue. An unrelated neighbour entry was added and deleted about 100 times a second. In two runs 41,439 of 55,224 and 50,197 of 56,649 packets were dropped. None was at 50 a second, or with no standing queue. It is new since 1f2b04bf, and came with the fix of [link-flap](link-flap.md).

## Cause
Any notice from the kernel put every path in doubt, and a path left that state only when its socket had emptied twice. An empty socket was the wrong sign: it cannot tell a wait for ARP from a wait in the device's queue.

## Fix
A path in doubt asks for a transmit timestamp on its next datagram (`SOF_TIMESTAMPING_TX_SCHED`). The kernel makes that after it has found the link address, and before the device's queue. If the address is known, the timestamp is there when the call returns, and the path goes on in the same turn.
These sockets now discard all that they receive, since one stray datagram would fill the buffer that timestamps need.

To heed only notices about a path's own neighbour was rejected. A worker would have to repeat the kernel's choice of route, with its rules and its several gateways, and follow each change of it.

In that test 51,254 of 56,966 packets were lost just before the fix, and none of 51,551 with it. Six were overtaken, on a host that had lost half of its processor time. So was one with no churn, and one by 1f2b04bf. The test's veth pair probably does that, which was not traced.

## Cost
Each notice costs each path that is sending six more system calls. That was not timed.

## Tests
- `notices_about_other_neighbours_do_not_starve_a_path_on_a_shared_link` in `crates/node/src/driver/egress/tests.rs`
- `nor_do_they_take_any_of_a_links_rate` in `crates/node/src/driver/egress/tests.rs`
