+++
status = "mended"
+++

# removed-forward-blocks-port: a host could never again call out from a port whose forward was left out of the file

## How it showed

An independent test took a forward that had had no flow out of the file. Three timeouts later its host was still refused from that port.

## Cause

A retired port could only answer, and stayed retired until its backend was listed as gone.

## Fix

Switches go on steering a former backend's port by each packet's destination. That slot has any flow between the two, or the note that one has ended. If it has neither, it translates the packet. It takes effect once format 8 is finalized, since every node must derive the same table from a change.

## What else was considered

To forget a port once every slot reports that it has no flow there. One long connection would then block the port, and the leader would need a new census.

At first the note of an ended flow lasted one `timeouts.udp`. Three seeds with timeouts under a second then had a late answer leave by the NAT. It now lasts two minutes at least. A packet that comes later still cannot be told from a call.

## Cost

Calls from such a port take the slow path. The table remembers 8,192 ports. When it has to forget one, the translated flows from that port are ended, and their ends are told. After a failover, UDP from the port of a backend that was only left out is taken for a lost flow's answers until it pauses for a timeout.

## Tests

- `a_port_calls_out_as_soon_as_its_forward_is_left_out_and_still_answers_its_clients` in `crates/flows/tests/slot/former_vips.rs`
- `a_flow_from_a_port_that_the_table_has_to_forget_is_ended_and_not_remapped` in `crates/flows/tests/slot/former_vips.rs`
