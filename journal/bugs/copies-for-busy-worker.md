+++
status = "mended"
mechanism = "Overload and floods"
+++

# copies-for-busy-worker: needless retransmits overflowed an overloaded worker's socket

## How it showed
Seeds 1900000111 and 1900000803 filled a store of 128 KiB in an overload with no fault, so that packets were dropped and not shed.

## Cause
Packets that come out of turn are acknowledged as arrived at once, and processed later. A busy worker takes long over them, so the switch sent them all again, and again.
Those copies overflowed the worker's socket. It then idled for want of the packets that were really lost, and nothing is shed for an idle worker.

## Fix
While a busy worker keeps acknowledging a link's oldest bundle, the bundles behind that one are not sent again unless they are known to be lost.

## Cost
If an acknowledgement from a busy worker is lost, its packets may take up the window for somewhat longer.

## Tests
`a_busy_worker_is_not_sent_again_what_it_has_yet_to_come_to` in `crates/sim/tests/open_seeds.rs` runs seed 1900000803, which fails without the fix. A change that redraws the seed would weaken it. A script that lost one datagram of an overload did not show the bug.
