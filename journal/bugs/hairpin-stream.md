+++
status = "mended"
+++
# A backend's stream to one tenant reached the next tenant that called the same VIP

Found by a reading of the code. It takes no fault.

## How it showed

In a test of slots, 1,000 tenants' sockets called a VIP of their own tier by UDP, and their flows timed out. The backend then sent to each once a minute. Four minutes later 1,000 other sockets called that VIP, and 101 of them got such a stream.

## Cause

The NAT keeps a port from a server for as long as it sees that server's stream. But a backend's stream is refused by the balancer, and never reaches the NAT. The balancer kept the pair only from other VIPs, since it took the same address and port for the same client.

## Fix

Once a backend has sent a stream to a public port, that pair serves no new flow at any VIP until the stream has been silent for a timeout. The flow gets another backend, or is shown to this one under another port.

## Cost

Two more digests for each such stream. A hairpinned client has only ports 1024 to 1535 to be shown under. So at a VIP with one backend, a call that draws such a port may be refused as `backend_clash`. A call from another socket draws afresh.

## Tests

- `a_backends_stream_to_one_tenant_does_not_reach_the_next_that_calls_its_vip_from_that_port` in `crates/flows/tests/slot/streams.rs`
