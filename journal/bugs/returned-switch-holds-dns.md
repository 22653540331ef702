+++
status = "mended"
+++

# returned-switch-holds-dns: a switch that came back kept lookups out for UDP's timeout

## How it showed
An independent test traced seed 15405500000082018064, and repeated it on real processes. With `timeouts.udp = "30s"` a switch died, an instance died 33 s later, and the switch restarted.
New lookups were refused until 66 s after the switch's death, where 46 s is promised.

## Cause
A loss held the one watermark for the longest timeout that fitted in it, so flows with shorter timeouts waited too.

## Fix
A worker keeps the times of the losses, and each flow and quarantine [applies its own timeout](../decisions/idle-time.md) to them. That costs nothing more.

## Tests
- `each_class_of_flow_is_kept_for_its_own_timeout` in `crates/sim/tests/races/lost_packets.rs`
- `a_successor_refuses_each_class_for_its_own_timeout_after_a_loss` in `crates/flows/tests/slot/losses.rs`
