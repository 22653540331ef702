+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "Former backends that call one server from their old port share one slot's ports."
when = "Many tenants' hosts were backends, and after `vip remove` they call one server from the port that they served on. It takes no fault."
effect = "Calls beyond one slot's ports are refused as `ports_full` though the pool is empty. It does not pass with time."
remedy = "Call from another port, or add public addresses."
+++
# Former backends that call one server from their old port share one slot's ports

Found by an independent test. It is new since 1f2b04bf, which passes the same case.

## How it showed

200 hosts were backends at port 5060. After `vip remove` each called one server from that port. 125 calls opened and 75 got `ports_full`, in an empty pool of 512 slots. With backends at port 5061, all opened.

## Cause

This is from a reading of the code. Former ports stay steered by destination alone, with no expiry (`crates/wire/src/vip/former_ports.rs`), so all these calls come to one slot.

## A fix to try

None has been built. These were reasoned about:

| idea | what stands in the way |
| --- | --- |
| Steer a removed port like any other, as 1f2b04bf did. | Only the client's slot knows of a stream, so [removed-vip-streams](removed-vip-streams.md) comes back, which is a wrong answer. |
| Lend the slot another's ports. | Answers are steered by their public port, to a slot that lacks the flow. |
| Forget a port once it is logged as [quiet](left-out-port-barred.md). | That changes its steering, and so ends the calls that it has opened meanwhile. |
| Forget it once it has no call either. | A call can open between a slot's report and the change. It needs a step in the table during which the port opens none, and an answer from every slot. A host that always has a call is never forgotten. |

The last is the one to try. It would let the refusals pass with time, but not pass the marked test, which calls at once.

## Tests

`many_former_backends_can_call_one_server_from_their_old_port` in `crates/flows/tests/slot/reaching.rs` is expected to fail.
