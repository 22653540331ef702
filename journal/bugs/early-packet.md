+++
status = "mended"
+++

# early-packet: a switch takes a packet from before it joined, and its flow is remapped

## How it showed
In one of the [wider seeds](../decisions/simulator.md#the-other-kinds-at-9109b9fe) with long faults, 70000001300002290. A switch had started with no leader, and was frozen for 7 s while the router still sent to it.
It joined as it woke, and then read its socket. A client's UDP packet had come in time 1.7 s before, but its flow had ended meanwhile, so it left by another public port with no word to anyone. Replies were refused likewise.

## Cause
A worker keeps flows only for the switches that it knows of, and [counts on](unknown-switch.md) a new one taking no packet until then. The switch went by when it read a packet, and not by when that had arrived.

## Fix
It drops what arrived before its first table, and counts that as `not_joined`, just as it would have had it been awake. The times of arrival never go back, so no later step of the wall clock can make it drop more.

## Cost
A switch that stalls as it joins drops a few packets that it would have carried, even if it had been listed all along. It had not said that it was ready, and had not accepted them.
One that stalls just after joining, while its wall clock is set, may take later packets for that old too, and drop them unaccepted.

## Tests
`nor_one_that_has_waited_in_its_socket_since_before_it_joined` in `crates/sim/tests/races/watermark.rs`. Without the fix its flow is remapped. The shipped program was not run so.
`a_switch_takes_what_came_once_it_had_joined_however_late_it_reads_it_and_nothing_older` in `crates/protocol/tests/peers.rs`.

## Review
An independent review read the driver's times of arrival, restarts, and joining again after a fence, and found no remap. It ran no real process. Only the case under Cost drops a packet that came to a ready switch.
The first later packet used to end the check. In the simulator a marker's answer has no time of arrival, and so could have ended it too soon. Every packet is now compared.
The simulator's checker excused any `not_joined`. It now does so only for a packet that came before its switch said that it had joined, or once the log no longer lists that life.
