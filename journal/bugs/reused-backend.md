+++
status = "mended"
+++

# reused-backend: a restore gave a VIP back a backend that had become another's

## How it showed
An independent test found half of a VIP's new connections at the other VIP's host, though every node had survived.

## Cause
[The comparison](../decisions/restore-comparison.md) took a VIP for unchanged if it kept one backend. It did not ask who had each backend.

## Fix
A backend comes back as draining if its host has ceased to serve that VIP and has begun to serve another. `ferry history` says so. With no survivor nothing can be compared, which is [restored-range](restored-range.md).

## Cost
A service that has only moved to another VIP since the backup looks the same. Its old VIP comes back with its backends draining, until the operator repeats the move or puts them back.

## Tests
- `a_backend_that_has_gone_to_another_vip_does_not_come_back` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_backend_is_withheld_by_every_restore_but_only_if_it_has_both_left_its_vip_and_joined_another` in `crates/protocol/tests/rules/restores/comparisons.rs`
