+++
status = "mended"
+++

# cloned-disk: a member on a copy of another's disk took that member's id

## How it showed

A reading of the code found it. All three members stop, and one returns on a clone of its neighbour's machine.

## Cause

etcd takes its id from its Raft log, and the supervisor looked only at how far the disk had got. Two processes then ran as one member, and none as the other.

## Fix

The inspection gives the address of the member whose id the Raft log has. If that is one of the others, the disk counts as lost, and is replaced by a copy.

## Tests

- `a_copy_of_another_members_disk_is_replaced` in `crates/ferry/tests/log/disks.rs`
