+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "Some connections that both ends have closed by a reset keep their flows for two hours, and can fill a VIP."
when = "A client aborts an upload on a lossy path, or resets with the number of its FIN as macOS does, and the other end is Linux."
effect = "The flow stays for two hours and counts towards `max_flows`, so new connections can be refused while none is open."
remedy = "Leave room in `max_flows`, or lower `timeouts.tcp_established`."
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

## A fix to try
After any reset that passes and does not close its flow, send its sender a keep-alive, at a limited rate. An end that has closed answers with the exact reset, and a forger gains nothing.

## Tests
- Expected to fail: the case `linux:aborted-uploads` in `tools/promises/cases/linux_resets.py`
- Expected to fail: the case `linux:reset-at-fin` in `tools/promises/cases/linux_resets.py`
