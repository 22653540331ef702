+++
status = "mended"
+++

# late-switch-remap: behind a switch that is late to hear of an heir, a dead owner's UDP is remapped

So is a flow that turns to another switch meanwhile: see [silent-switch](silent-switch.md).

## How it showed
A switch was cut off from the coordinators, and an instance was killed. Of 100 clients that sent once a second, 42 to 47 got another port, and none was refused.

## Cause
The switch dropped what it had kept for the dead owner, while the heir's quarantine ran out by its own clock.

## Fix
For each slot the switch sends the heir one empty packet, as old as the last that it dropped, and the quarantine runs from that. An age errs towards too old, which left the timeout's last tenth of a second
uncovered, so the heir takes 200 ms off this one. That is the usual error and not its bound, which is a second: the whole of it would lengthen a quarantine beyond what is promised.

To pass the dropped packets themselves to the heir was tried first, and is wrong, for the dead owner may have sent them.

## Cost
After a late switch returns, those slots refuse new UDP for up to one more timeout. The empty packet is new in the wire's format.

## Tests
`a_flow_is_refused_if_its_owner_dies_while_its_switch_can_hear_of_no_successor`, `a_quarantine_runs_from_the_last_packet_that_a_late_switch_took_for_the_dead_owner` and
`such_a_quarantine_covers_the_last_moments_of_the_timeout` in `crates/sim/tests/races/remaps.rs`.
The last of those passes without the 200 ms, now that an heir is given the packets that were never sent. So they have a test of their own:
`a_quarantine_lasts_a_whole_timeout_from_a_lost_packet_wherever_in_a_tick_that_came` in `crates/protocol/tests/rules/successors.rs`.

On the shipped program none of 100 flows is remapped now: 45 were refused after a cut of 9 s on port 123, and 52 after one of 129 s on another port.

## Review
Read, and raced with the switch frozen all through the quarantine. That remapped, and has since been mended under [silent-switch](silent-switch.md). The judge's and the audit's allowances were read.
