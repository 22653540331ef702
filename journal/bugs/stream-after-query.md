+++
status = "mended"
+++

# stream-after-query: a server that streamed after a lookup had ended reached the port's next tenant

## How it showed

In an independent test a server at port 53 answered once, paused for 6.5 s, and then sent each second. About 450 packets reached another tenant's hosts.

## Cause

A flow that ended early left no note of a stream, and a stray packet only renewed notes that existed.

## Fix

A stray begins such a note while its port is held down towards its server. It does so too if a later lookup has the port by then, and that lookup goes on passing only its own answers.

## Cost

A late answer keeps its port from that server for `timeouts.udp`. So does a forged one, which makes [forged-strays](forged-strays.md) easier against a busy resolver.

## Tests

- `a_server_that_streams_after_a_lookup_has_ended_reaches_no_later_client` in `crates/flows/tests/slot/queries.rs`
