+++
status = "mended"
+++

# half-close: a half-closed connection died after four idle minutes

## How it showed

A client sent its request and a FIN, and the answer took 250 s. It never came, nor did it through the kernel's NAT.

## Cause

One FIN gave a flow `tcp_transitory`. RFC 5382 counts a half-closed connection as established.

## Fix

It keeps `tcp_established` until both ends have sent a FIN.

## Cost

A half-closed flow that both ends abandon keeps its record and its port for two hours, as an established one does.

## Tests

- `a_half_closed_connection_may_be_as_idle_as_any_other` in `crates/flows/tests/slot/tcp.rs`

`each_state_has_its_timeout` held the old rule in one line, and now expects the longer time. The same run again: the answer came.

## Review

Only read, and nothing was found. The edited test's longer time is the rule itself.
