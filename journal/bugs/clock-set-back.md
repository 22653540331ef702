+++
status = "mended"
+++

# clock-set-back: a wall clock that was set back made the packets in a switch's socket seem younger

## How it showed
By reading: the protocol's page admitted it. No run has shown it, since a test cannot set the clock of the kernel that it runs on.

## Cause
A packet's wait in the socket was the wall clock less the kernel's timestamp. If a switch stood still while its clock was set back, that wait was too short by the step.
An [age](../decisions/ages.md) must never be too small: a late reply could then pass for the answer to a later flow on its port.

## Fix
The switch notes both clocks whenever it finds its socket empty, and reads the wall clock as no less than it would be had it run on from there.
A packet that came after the step then seems too old, as one from before a step forward always did, but never older than that last emptying.
A busy socket may not be found empty for long, so a timestamp that has fallen back by over 250 ms shows the step too, and the switch counts on from that packet.

A step forward that is taken back within the same stall leaves no trace in either clock, and is not noticed.

## Cost
One more reading of a clock in each of a switch's turns, with no system call. It was not measured.
Until the socket is next empty, packets seem too old by a step of under 250 ms, or after a larger one by the gap between the two packets on either side of it.

## Tests
With clocks that the tests make up:

- `no_setting_of_the_wall_clock_makes_a_datagram_seem_younger` in `crates/node/src/driver/arrivals.rs`
- `a_wall_clock_that_is_set_back_does_not_age_all_that_comes_to_a_socket_that_is_never_empty` in `crates/node/src/driver/arrivals.rs`

## Review
At first a step back aged every later packet by the whole step for as long as the socket was never empty, so an overloaded switch would have had honest replies refused. The second test shows that, and it is mended.
By reading, the fix adds no age for a slew, which moves both clocks alike, for a step forward, or for a stall between two readings.
