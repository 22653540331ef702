+++
status = "mended"
+++

# log-member-status: a member's status hid why it waited

## How it showed

An independent test restarted a member of the log while another was down. Its unit said only `etcd: Connection refused`.

## Cause

The status asked etcd, which the supervisor had not started.

## Fix

Until etcd is started, the unit's status and `/readyz` say what the supervisor is doing, and how each other member stands.

## Cost

None.

## Tests

- `a_member_that_waits_to_vote_says_for_whom` in `crates/ferry/tests/log/trouble.rs`
