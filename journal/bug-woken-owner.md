# woken-owner: a fenced instance that wakes sends under its old mappings, beside its heir

**Partly mended.**

## How it showed
A busy instance was frozen for 4 s. When it woke it sent 29 to 112 packets, 1.8 s after its heir had begun, in 10 tries of 12. No harm to a client was seen.

## Cause
The lease was checked once a turn, before a batch that took many system calls to send. What waited for a full link was sent with no check at all.

## Fix
The worker tells its driver when its lease ends, and the driver reads the clock just before each `sendmmsg`. What may not go stays in its path's queue, whose clock stands
still meanwhile. It leaves if the lease returns, and is dropped when the life ends.

The audit now excuses one call for each waking: 256 datagrams, from one source port. The runner excuses one path. It cannot count datagrams, since its next hops take bundles.
The simulator runs no driver, and still sends a frozen node's whole turn.

**The rest cannot be closed in the sender.** Some instruction reads the clock last, and the thread, or the whole virtual machine, can stop between that one and the one that
gives the datagram to the card. To the receiver that is a packet which the network has delayed. A deadline on each datagram (`SO_TXTIME`) would move the gap into the kernel,
needs a queueing discipline that root must set up on each device, and does nothing for a paused machine. Only a next hop that knew of fences could refuse such a packet, and next hops are stock hosts.

## Cost
Two readings of the clock a turn, and one for each call. Not measured.

## Tests
- `a_thread_that_wakes_with_no_lease_finishes_one_call_and_keeps_the_rest` in `crates/node/src/sys/udp.rs`.
- `a_worker_that_wakes_with_no_lease_sends_nothing_more_of_that_life` and `a_lease_that_lapses_and_returns_loses_no_packet` in `crates/node/src/driver/egress/tests.rs`.
- `a_worker_tells_its_driver_when_its_lease_ends` in `crates/protocol/tests/rules/next_hops.rs`.
- Expected to fail: `a_thread_that_wakes_with_no_lease_sends_nothing` in `crates/node/src/sys/udp.rs`.

The first reproduction, run again on the shipped program: no packet in 12 tries of 12.

## Known issue
A worker that is frozen in the instant between its last look at its lease and a call that sends makes that one call when it wakes, even if it has been fenced: up to 256 datagrams to one next hop.
They were translated under its lease, and look like packets that the network has delayed. Kill an instance that was frozen, rather than resume it, to rule this out.

## Review
An independent review only read the code, and found no other way to send without a lease, nor for a queue to outlive its life. The audit's and the runner's excuses are both narrower than they were.
