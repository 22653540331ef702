+++
status = "mended"
+++

# late-orphan: an answer that waited in a switch bars its server for longer than a timeout

## How it showed
In [an audit of 30 minutes](../runs/audit-results.md#thirty-minutes-at-6c20f9a1), with seed 597890. A server's last replies to a dead owner's ping waited for 11 s in a switch that was cut off.
A new ping to that server was refused 12.9 s after the last of them was sent, where the timeout is 8 s.

## Cause
An [orphan](../../docs/design/failover.md#udp-and-echoes) is to bar its server until that has been silent for a timeout. The slot counted that from when it processed the packet, and not from when the packet reached the tier.
The simulator's checker counts likewise, and so does the audit for UDP. The audit knows no orphans among echoes, and so saw it.

## Fix
The bar counts from the latest moment at which the packet can have reached the tier, and two seconds more.

An earlier attempt to count from the arrival remapped a flow in silence, because the server's later packets went by other switches, passed for strays and left no note.
A slot has since come to judge each stray by the watermark whenever that is over a second behind. So those packets are noted, and the margin covers the rest. A margin of only the error of an age failed `a_streams_packet_that_was_accepted_in_time_counts_however_late_it_comes`, whose packets wait for just over a second. A packet for which the slot had stopped waiting still counts from when it is processed.

## Cost
None is known. The least age allows for a clock that is a tenth off, so the bar can still be 2.2 s and a tenth of the wait longer than a timeout.

## Tests
In `crates/flows/tests/slot/orphans.rs`:

- `a_server_that_has_been_silent_for_a_timeout_is_not_barred_though_its_last_packet_has_waited`
- `a_server_that_has_gone_on_sending_is_barred_though_its_first_packet_is_the_last_to_be_seen`
