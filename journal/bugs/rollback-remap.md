+++
status = "mended"
+++

# rollback-remap: in format 9, nobody was told of a switch's drops

## How it showed
An independent test of the fix of [outage-remap](outage-remap.md) rolled the instances back before the switches, and froze a switch. In two runs of two, all 200 flows got other ports with no error. None did with old switches, or with new instances.

In one random run with every node upgraded and format 9 still active, ten flows were remapped in silence, after an overflow of 0.3 s and a death.

## Cause
A switch of 2c715550 holds back the watermark after its socket has overflowed, and that release's instances rely on it. This build's switch reported the loss instead, and only in format 10.

In format 9 a worker of this build takes only a delay of over a lease for a loss. A stall of 0.3 s is none, so a flow that lost one packet in it timed out, with or without a death. A race shows that, and the random run has no remap with the fix.

## Fix
While format 9 is active, a switch holds the watermark as 2c715550's did. After any other drop it reports a wait of a lease and a tenth, for as long. That needs no new field.

## Cost
Only until the upgrade is finalized: after such a stall an upgraded worker keeps idle flows for the hold and a timeout, and not a timeout alone. While a switch sheds, flows end 2.4 s later.

## Tests
- `in_format_9_a_switch_holds_the_watermark_for_a_timeout_after_its_socket_has_overflowed` in `crates/protocol/tests/rules/rings.rs`
- `and_so_does_a_drop_in_a_stall_that_is_much_shorter_than_a_lease` in `crates/sim/tests/races/lost_packets.rs`
