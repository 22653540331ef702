+++
status = "mended"
+++

# ageless-packet: a packet can wait for ever for its age

## How it showed
In the simulator, with a round trip of 140 ms between switch and worker, a switch restarted and was cut off for 20 s. Five minutes after the healing it still stored 70,464 bytes.

## Cause
A packet waits while over 250 ms of its age is in doubt. The age was counted from the last reading of the switch's clock, so the doubt about an old packet tended to two round trips, and not to zero.

## Fix
It is counted from the first reading or the last, whichever is nearer. The doubt then shrinks as the two move apart.

## Cost
None.

## Tests
`a_packet_that_has_waited_for_a_far_worker_does_not_wait_for_ever` in `crates/sim/tests/races/packets.rs`. It is the first reproduction, and passes on both transports.

## Review
An independent review only read the fix, and found nothing.
