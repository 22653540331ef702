+++
status = "mended"
+++

# paused-stream: a failover halved the wait for a stream that had paused

## How it showed
In two independent tests an instance died while a UDP server was silent for one and a half timeouts. Then 12,000 of its 30,000 streams reached other clients. At a backend of two VIPs, all 200 passed in the other VIP's name. With no death, all were refused.

## Cause
An owner guards a port for a timeout after its flow has timed out. A successor stopped guarding when the flows would have timed out, and noted no stream that it first heard after that.

## Fix
Both now go by `stream_may_resume_until`. For two timeouts after the death, a successor gives UDP only its own first eighth and backends of one VIP, and holds down the port of any stream that it hears.
An orphan's packet would have renewed its flow, so its port is held down for two timeouts, and from its first packet. A slot is clean, a port is free for a VIP, and a former backend may call out from its port, only when all that is over.

[The decision](../decisions/paused-streams.md) has the options.

## Cost
The eighth lasts four minutes and not two. Nobody is refused in the second timeout, unless the slot has no port or backend that is surely free: after a restore, a power cut or a fourth death, with under eight ports, or at a backend of two VIPs. Lookups are not refused for it at all.
If two servers send to one port during the quarantine, the wait runs from the second's last packet in it, so a forger can make it three timeouts.

## Tests
- `a_successor_guards_a_paused_stream_for_as_long_as_its_owner_would_have` in `crates/flows/tests/slot/listeners.rs`
- `a_paused_stream_passes_in_no_other_vips_name` in `crates/flows/tests/slot/listeners.rs`
- `nor_after_a_pause_of_under_two_timeouts_in_which_its_owner_has_died` in `crates/flows/tests/slot/former_vips.rs`
- `a_lookup_opens_meanwhile_and_passes_only_its_own_answer` in `crates/flows/tests/slot/listeners.rs`
- `a_stream_that_pauses_for_under_two_timeouts_while_its_owner_dies_reaches_no_other_client` in `crates/sim/tests/races/old_streams.rs`. The checker had followed a stream for only one timeout.
