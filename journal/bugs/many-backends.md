+++
status = "mended"
+++

# many-backends: the search for flows on new backends' ports outlasted the command

## How it showed
An independent test ran `vip add --tenant` with 200 backends on an idle tier of 512 slots and 2 cores. It exited with 3, "no leader answered", after 16 s. No release has this bug.

## Cause
The leader walked through every slot once for each backend.

## Fix
One walk looks for all the ports of one network. Its queries carry the narrowest selector that covers them, and the list of ports. A worker of format 7 skips the list and describes all that the selector takes, so the leader filters the answers too.

`ferry config` searches through the API, which may be an old leader's. It lists the flows of that selector, and halves the ports if there are too many flows to describe.

## Cost
A query has 8 more bytes for each port. During an upgrade, old workers describe more flows than are needed.

## Tests
- `a_tenants_vip_with_many_backends_needs_no_force` in `crates/ferry/tests/commands/watching/editing.rs`
