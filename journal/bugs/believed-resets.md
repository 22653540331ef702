+++
status = "mended"
mechanism = "NAT and TCP tracking"
+++
# believed-resets: connections that Linux has reset keep their flows for two hours

## How it showed
An independent test at 2c715550 found two ways, with stock Linux hosts at a VIP.

- Clients aborted uploads on a path that lost a tenth of its segments. About one flow in seven stayed `established`. With `max_flows = 320` and no connection open, 23 to 127 of 200 new ones were refused, in six runs of six. None was without the loss.
- A client's FIN was acknowledged, and it then reset with the FIN's own number, as macOS does. A raw socket stood in for that client. Every flow stayed `client finished`, and at least 88% of new connections were refused, in five runs of five.

The kernel's NAT kept the first kind for under five minutes, and the second for under 15 s.

## Cause
`track_reset` in `crates/flows/src/tcp.rs` assumes that an end believes only the number that it expects next, and challenges any other. Linux also believes the end of its highest SACK block, and the number of a FIN that it has had.
It then sends nothing, so no exact reset follows, and the flow is not even shortened. That SACK is the cause of the first way is inferred.

## Fix
If a flow is still open a second after a reset that passed, both its ends are sent a keep-alive, up to three times. An end that has closed answers with the exact reset, which closes the flow.
Both are asked, since a firewall that has seen the reset may hide its sender.

To shorten the flow's timeout instead would let a forger who hits the window end an idle connection. To probe at once, and only once, would fail on the very paths that lose segments.

## Cost
Such a reset takes the slow path, and its flow counts for a second longer. A forger who hits a connection's window draws three keep-alives to each end in four seconds, however many resets it sends.
The list of flows to probe does not move with its slot. A flow whose slot moves in the second after the reset stays until its timeout, as all did before.

## Tests
- `a_flow_closes_after_an_inexact_reset_that_linux_has_believed` in `crates/flows/tests/slot/tcp.rs`
- `guessed_resets_draw_three_probes_however_many_they_are_and_shorten_nothing` in `crates/flows/tests/slot/tcp.rs`
- `only_a_reset_earns_keep_alives_and_only_three` in `crates/lab/src/traffic/tests/prompts.rs`, for the runner's checker
- The cases `linux:aborted-uploads` and `linux:reset-at-fin` in `tools/promises/cases/linux_resets.py`
