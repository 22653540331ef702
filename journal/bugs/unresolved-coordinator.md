+++
status = "mended"
+++

# unresolved-coordinator: one name that does not resolve keeps every coordinator from starting

## How it showed
An independent test removed one host and its name, and restarted the other two coordinators. Both exited.

## Cause
A coordinator resolves every name once, while it parses its arguments. It also relays requests to those addresses for life.

## Fix
It looks the others up in the background every two seconds, with `streams::Target`, as switches and instances do. Each new connection takes the latest addresses. Only its own name must resolve at the start, and not even that with `--listen`.

## Cost
A thread for each name. The page shows a named coordinator by its name, and no longer by its address.

## Tests
- `a_coordinator_does_not_need_anothers_name_to_resolve` in `crates/ferry/tests/commands/configuring.rs`
