+++
status = "mended"
+++

# outage-remap: flows timed out while the tier lost their packets, and got other ports with no error

## How it showed
In independent tests on real processes. No instance died, and no client got an error.

| fault | what was seen |
| --- | --- |
| The network between the nodes is down for 15 s, so no switch is ready. | 69 of 100 DNS sockets got another port. After over two timeouts, half of 2,000 streams reached another client. |
| An instance is cut off for 20 s, and the switches' stores fill. | 6 to 14 of 100 |
| Every switch is dead for 50 s. | 91 to 100 of 100 |
| One switch is dead for 7 s, and the sockets ask every 4 s. | 100 of 100 |
| An overload of 24 s | 262 of 2,000 |

## Cause
A worker held its watermark for a list of losses: a full socket after a stall, and a life of a switch that delivered nothing for a whole timeout. The list lacked all of the above.

## Fix
Idle time counts only on evidence that nothing was lost. [The decision](../decisions/idle-time.md) has the rule and the options.

## Cost
After any loss, idle flows and a successor's quarantine last for one more timeout of their own. A lease's answer has about 30 more bytes. Nothing is added to the path of an ordinary packet.

## Tests
- `a_flow_outlasts_a_time_in_which_no_switch_is_ready` and the rest of `crates/sim/tests/races/lost_packets.rs`
- `crates/flows/tests/slot/losses.rs`
- `no_flow_is_remapped_untold_for_the_packets_that_an_outage_has_lost` in `crates/sim/tests/seeds.rs`
