+++
status = "open"
severity = "medium"
breaks = []
harm = "wrong answer"
summary = "After a restore, a VIP can send connections to a host that has since become another VIP's backend."
when = "One of a VIP's backends is removed after a backup, its address is given to another VIP, and the backup is restored."
effect = "The first VIP sends a share of its new connections to the other's host."
remedy = "Take a backup after each such change. After a restore, remove the backend again; `ferry history` lists the difference."
+++

# reused-backend: a restore gives a VIP back a backend that is now another's

## How it showed

An independent test found half of a VIP's new connections at the other VIP's host, though every node had survived.

## Cause

[The comparison](../decisions/restore-comparison.md) takes a VIP for unchanged if it keeps one backend. It does not ask who holds each backend, and that has not been tried.

## Tests

- `a_backend_that_has_gone_to_another_vip_does_not_come_back` in `crates/protocol/tests/rules/restores/comparisons.rs`, expected to fail
