# worn-out-server: one tenant can keep all the others from one server

**Open.**

## How it showed

One host sent 150,000 DNS queries a second to one resolver, through one instance with one public address. A third of them were refused, and the worker used 0.37 of a core, which is no danger.
But 200 of 200 queries of another tenant to that resolver were refused, and 8 of 200 to another. All 200 connections to a VIP passed.

## Cause

A port is held down towards a server for two minutes after its flow, whoever had it. A few hundred queries a second for each public address use up all the ports towards that one server, though few are in use.

## Fix

None was tried. The [share of a host](bug-port-scan.md) counts ports in use. A hold-down does not name its host, so to share those out needs more state, or a quota of new flows for each host.

## Cost

Nothing.

## Tests

- `one_host_that_asks_a_resolver_without_pause_does_not_keep_the_others_from_it` in `crates/flows/tests/slot/shares.rs`, expected to fail

The run above is of the shipped program as it is now.

## Known issue

A tenant that opens several hundred flows a second for each public address to one server, such as a resolver, gets every tenant's new flows to that server refused. Other servers are hardly affected, and open flows not at all. Limit that tenant upstream, or add public addresses.

## Review

Only read. The marked test shows what this file says.
