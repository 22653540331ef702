+++
status = "mended"
+++

# split-vip: a restore gave a VIP's UDP back to its former tenant

## How it showed

An independent test of [the comparison](../decisions/restore-comparison.md) gave a VIP's TCP new backends, and its UDP to another tenant. After a restore both went to the first. No release had this.

## Cause

A VIP of both protocols was judged by the first that had changed.

## Fix

It keeps the later backends only if both protocols lead to them. Otherwise it takes no new connection until the operator has repeated the change.

## Tests

- `a_vip_of_which_one_protocol_has_gone_to_another_tenant_takes_no_new_connection` in `crates/protocol/tests/rules/restores/comparisons.rs`
