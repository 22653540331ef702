+++
status = "mended"
+++

# replaced-member-votes: a replaced log member still voted

## How it showed

A reading of the code found it, and a test then showed a write being committed with the old member's vote.

## Cause

`ferry log-move` changes a member's URL and keeps its Raft id, and a host that is cut off looks the same as a dead one. etcd's transport
knows a peer by its id alone. So once the partition healed, the others counted the old member's votes and acknowledgements as its
replacement's, and two majorities needed no disk in common. Only the old member's supervisor stopped that, and it could learn of the move
only while the others had a quorum.

## Fix

`ferry-etcd` is built with `tools/etcd/replaced-members.patch`. Each Raft request already carries the URL that its sender was started with,
and is now refused unless the membership lists that URL for the sender's id. A stream that was opened to the old URL ends at its next message.

A member copies the log only once both others list it at its address. The write that precedes each copy then has to reach both of them,
so [the argument for a lost disk](../decisions/log-disks.md) holds as if the old member had stopped.

To remove the member and add one with a new id would need no patch, since etcd refuses removed ids. But it changes the quorum, which
that argument takes to be fixed, and the disk check derives the cluster's id from the members' ids.
To have the old supervisor ask more often only shortens the window.

## Cost

The build needs `patch`, and the patch must be checked when etcd's pin moves. Both members that stay must run the new build.

## Tests

All are in `crates/ferry/tests/log/moving.rs`.

- `a_replaced_member_is_no_part_of_a_quorum`
- `a_replaced_member_is_not_heard_over_connections_that_it_already_had`
- `a_member_begins_no_copy_until_the_others_list_it_at_its_address`
