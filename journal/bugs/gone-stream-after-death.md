+++
status = "open"
severity = "medium"
breaks = ["B13", "D99"]
harm = "wrong answer"
summary = "After a failover, a removed backend's UDP stream reaches its former client from the pool."
when = "A forward is removed, its backend goes on sending UDP to its clients, and an instance dies."
effect = "Two minutes later the streams of the dead instance's slots reach their clients again, from a public address of the NAT."
remedy = "Stop the backend's service when removing its forward."
+++
# After a failover, a removed backend's UDP stream reaches its former client from the pool

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

A removed forward's backend streamed on, and an instance died. 135 s later, in two runs, 43 and 50 of 100 streams reached their clients from the pool. Without a death none did.

## Cause

This is from a reading of the code. The notes of the streams die with the slot. After a successor's first two minutes, `is_for_client` in `crates/flows/src/slot/former_backends.rs` allows for lost notes only if the port's role is `LeftOut`.

## A fix to try

None has been tried. Let a successor note each stream that it refuses in those two minutes, until it falls silent. A host that merely retries a new call must not be barred for ever.

## Tests

`a_removed_backends_stream_stays_refused_after_a_failover` in `crates/flows/tests/slot/reaching.rs` is expected to fail.
