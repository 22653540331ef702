+++
status = "mended"
+++

# old-hosts: an `authority.json` from before a change of hosts undoes it

## How it showed
An independent test put back a copy from before `ferry keys issue --hosts`. The next rotation wrote the log's certificates without the member that had moved.

## Cause
The check of [old-authority](old-authority.md) compares only generations. Hosts that differ may also mean that `ferry keys issue` was interrupted, and then the state is the newer.

## Fix
The state now takes in the hosts that the coordinators' certificate names, and keeps its own. So neither an old copy nor an interrupted command drops one, and the two need not be told apart.
A node that was issued keys after the copy was left out of the next rotation in the same way. It is now known by its folder.

## Cost
A host that was removed after the copy comes back into the certificates, until `ferry keys issue --hosts` is run again.

## Tests
- `an_authority_from_before_a_change_of_hosts_does_not_undo_it` in `crates/node/src/keys/tests.rs`
- `nor_does_it_leave_a_later_node_out_of_the_next_rotation` in `crates/node/src/keys/tests.rs`
