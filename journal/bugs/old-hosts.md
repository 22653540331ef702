+++
status = "open"
severity = "low"
breaks = []
harm = "outage"
summary = "An old copy of `authority.json` can drop a host from the certificates."
when = "`authority.json` is put back from before the last `ferry keys issue --hosts`, and keys are then issued or rotated."
effect = "The coordinator or log member at the new address refuses its files, and cannot restart with them."
remedy = "Run `ferry keys issue --hosts` again."
+++

# old-hosts: an `authority.json` from before a change of hosts undoes it

## How it showed
An independent test put back a copy from before `ferry keys issue --hosts`. The next rotation wrote the log's certificates without the member that had moved.

## Cause
The check of [old-authority](old-authority.md) compares only generations. Hosts that differ may also mean that `ferry keys issue` was interrupted, and then the state is the newer.

## Fix
None was tried. A count of changes, kept in the state and in a second file, would tell the two apart.

## Cost
Not known.

## Tests
- `an_authority_from_before_a_change_of_hosts_does_not_undo_it` in `crates/node/src/keys/tests.rs`
