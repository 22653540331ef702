+++
status = "open"
severity = "low"
breaks = ["B6", "P87"]
harm = "wrong answer"
summary = "A removed backend that sends to an old UDP client after a pause of two minutes is translated as a new call."
when = "A tenant's UDP backend or forward is removed. It sends to an old client after a pause of over two minutes and over `timeouts.udp`."
effect = "The client gets the datagram from a pool address, and the backend gets no error."
remedy = "Stop the service on a host that is no longer a backend."
mechanism = "Address ranges that change hands"
+++
# paused-former-backend: a removed backend's stream is taken for a call after a pause

## How it showed
An independent test at 2c715550 removed a forward, with `timeouts.udp` at 5 s. After 130 s the host sent to its old client, and the datagram left from a port of the pool, in two runs of two. After 10 s it was refused.

## Cause
A former backend's port [may call out](removed-forward-blocks-port.md), so only a note of each ended flow tells an answer from a call. That note lasts for `timeouts.udp`, or two minutes if that is longer.

## A fix to try
A longer note moves the line and does not remove it. To refuse the port for good would bring back the bug that the note mended. So this may be a limit, by the following argument.

Take two runs. In one, the host's old service resumes its stream to a client. In the other, a new program on the same port calls that address and port. The datagrams can be the same, after a silence of any length.
So a tier that ever lets the port call that client translates the stream too, and one that never does refuses honest calls for ever.

An independent reading could not break that, but it does not cover the whole entry. The tier could refuse the first datagram from a former backend's port and admit the next, as a successor does.
The host would then get an error, and a single late answer would not leave at all. So this stays a bug.

## Tests
- Expected to fail: the case `former-backend:paused` in `tools/promises/cases/former_backends.py`
- Expected to fail: `nor_after_a_longer_one` in `crates/flows/tests/slot/former_vips.rs`
