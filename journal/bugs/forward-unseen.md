+++
status = "mended"
+++

# forward-unseen: a forward took a port that a flow had, because its slot was not searched

## How it showed
An independent test ran `ferry vip add` on a port that another tenant's connection held, during a rescale. Up to 15 of 100 commands exited with 0 and ended that connection. So did one while the port's owner was frozen for 1.4 s.

## Cause
The search for such a flow passed over the slots that were moving or did not answer.

## Fix
It goes on until it has seen every slot that has an owner. If that outlasts the request, the answer is 503, and the search carries on when the request comes again with its key. `ferry config` refuses once its patience has run out. The same search now covers a new backend's own port.

## Cost
A command waits for a frozen instance, and makes one search for each new backend of a tenant. A flow that opens on the port between the search and the change is still ended, and told so. To prevent that, workers would have to reserve the port first, which was not built.

## Tests
- `a_port_is_not_taken_for_free_while_its_slot_cannot_be_searched` in `crates/ferry/tests/commands/watching/editing.rs`
