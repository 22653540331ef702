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

None has been tried. Forget a former port once no balanced flow or stream can be left. That changes its steering, so its translated flows must be carried over.

## Tests

`many_former_backends_can_call_one_server_from_their_old_port` in `crates/flows/tests/slot/reaching.rs` is expected to fail.
