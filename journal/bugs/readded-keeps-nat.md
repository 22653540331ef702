+++
status = "open"
severity = "medium"
breaks = ["N39"]
harm = "lost packets"
summary = "Forwarding to a port a second time breaks its NAT flows without ending them."
when = "A forward is removed, its host calls out from that port, and the forward is added again with `--force`."
effect = "The NAT flows pass inbound but not outbound, and neither end is told."
remedy = "Close those flows before adding the forward again."
+++
# Forwarding to a port a second time breaks its NAT flows without ending them

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

A forward was removed, its host opened 20 NAT flows from the port, and that was forwarded again with `--force`. Nobody was told, inbound packets passed, and outbound ones did not. If the port had never been forwarded before, the flows were ended.

## Cause

This is from a reading of the code. `keep_former_ports` in `crates/wire/src/vip/former_ports.rs` makes no `Removal::SourcePort` when a former port is listed again, because its steering does not change.

## A fix to try

None has been tried. End a port's translated flows whenever it becomes listed, and leave its balanced flows alone.

## Tests

`a_forward_that_is_added_again_ends_the_translated_flows_from_its_port` in `crates/flows/tests/slot/reaching.rs` is expected to fail.
