+++
status = "mended"
+++

# unplugged-switch: a switch whose host had lost its link came back, and said that it had dropped nothing

## How it showed
In an independent test, one switch's link was down for 7 s. With the default settings, 150 of 200 DNS sockets got other ports with no error. None did when that switch was killed for as long.

## Cause
The packets were lost on the wire, and the same process went on. A silence that ended so counted as no loss.

## Fix
It is a loss unless the switch answers the worker's requests of that time, as a frozen one does when it wakes. One missing request is allowed for. [A briefer loss of the link](brief-unplugging.md), and [an instance on the same host as every switch](unplugged-with-its-switches.md), were mended later.

## Cost
A worker cannot tell an unplugged switch from a cut between the two, or from a stall of its own. After any of those that lasts over a second, its idle flows and quarantines last for one more timeout.
So do the guards of streams, which do not give way. With UDP to one server at 80% of its ports and a timeout of 10 s, a stall of 1.4 s had nearly all new flows refused for 8 s in one run, and 20 s in another.

## Tests
- `and_a_time_in_which_a_switchs_host_is_unplugged_or_paused` in `crates/sim/tests/races/lost_packets.rs`
