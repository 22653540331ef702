+++
status = "mended"
+++
# After a failover, a removed backend's UDP stream reaches its former client from the pool

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

A removed forward's backend streamed on, and an instance died. 135 s later, in two runs, 43 and 50 of 100 streams reached their clients from the pool. Without a death none did.

## Cause

The notes of the streams die with the slot. After a successor's first two minutes, `is_for_client` in `crates/flows/src/slot/former_backends.rs` allowed for lost notes only if the port's role was `LeftOut`.

## Fix

A successor follows a removed backend's orphans as it does those of one that was left out, until each falls silent. Once it knows their ports, it refuses only those pairs of backend and client.

That alone would bar for ever a host that keeps calling from such a port, even years after the removal. A successor cannot tell the two apart, so the log now says when a former port has no client left. [That](left-out-port-barred.md) limits the bar to a failover soon after the port's last client.

## Cost

If an instance dies within five minutes of a removed backend's last stream, a call from its port that is repeated without a pause is refused until it pauses for `timeouts.udp`. It used to pass after two minutes. A right answer comes before a new connection.

## Tests

- `a_removed_backends_stream_stays_refused_after_a_failover` in `crates/flows/tests/slot/reaching.rs`
- `one_former_backends_lost_stream_does_not_keep_another_from_calling_its_client` in `crates/flows/tests/slot/former_vips.rs`
