+++
status = "open"
severity = "low"
breaks = ["D49", "B16", "P87"]
harm = "refusal"
summary = "After a failover, a host that keeps calling from a former backend's port stays refused."
when = "An instance dies while a former backend's port still has UDP clients, or within five minutes of its last one or of its removal. The host sends UDP from that port to some server, and never pauses for `timeouts.udp`. A port that was left out under format 7 is affected at any time."
effect = "In the dead instance's slots the port's calls are refused for two minutes, and that one until it pauses."
remedy = "Call from another port, or pause for `timeouts.udp`."
+++
# After a failover, a host that keeps calling from a former backend's port stays refused

Found by an independent test. Most of it is mended.

## How it showed

With a UDP timeout of 10 s, 23 of 40 hosts whose forwards had been left out of the file were still refused 198 s after a death. From a removed forward's port they were refused for 120 s.

## Cause

A successor must take such packets for [a lost stream](gone-stream-after-death.md), and each try renews that. Former ports never expire, so this held however long ago the backend had left.

## Fix

Workers report the former ports that have balanced UDP flows, or whose packets they refuse. The leader logs a port as quiet once it has not heard of it for five minutes. A successor treats a quiet port's UDP like any other.

## What is left

Before that, a successor sees the same packets whether they are a stream or a call. A census in which every slot answers would shorten the five minutes for a port that never had a client, but not for one that had. It was not built.

The marked test gives a successor the same packets as `a_removed_backends_stream_stays_refused_after_a_failover`, and asks for the opposite. So only word from the dead owner can satisfy both.
The reports that [mend DNS sockets](dns-socket-remapped.md) do not serve: there a missing report leaves things as they were, and here it would pass a stream. Nor can a slot list the clients whose flows have already timed out, of which it has only digests.

## Cost

One log record after each removal, and one message from a worker in 30 s while a stream or a drain lasts. During a drain each slot reads 512 records in each round.
The five minutes begin again whenever any worker is unheard. At first they did not, so a stream whose only witness was cut off from the leader and then died was translated after the quarantine.

## Tests

- `a_successor_refuses_a_quiet_ports_calls_for_no_longer_than_any_others` in `crates/flows/tests/slot/former_vips.rs`
- `a_former_port_is_reported_while_it_has_a_flow_or_a_stream_and_not_for_its_calls` in `crates/flows/tests/slot/former_vips.rs`
- `a_port_is_quiet_five_minutes_after_each_removal_and_its_last_stream` in `crates/protocol/src/coordinator/leader/vips/former_ports.rs`
- `no_port_becomes_quiet_while_a_worker_is_unheard_or_soon_after` in `crates/protocol/src/coordinator/leader/vips/former_ports.rs`
- Expected to fail: `a_call_from_a_port_that_has_only_just_left_its_vip_passes_some_time_after_a_failover` in `crates/flows/tests/slot/former_vips.rs`
