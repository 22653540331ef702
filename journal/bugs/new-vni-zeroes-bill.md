+++
status = "mended"
+++

# new-vni-zeroes-bill: a tenant lost its totals with a new VNI

## How it showed
An independent test gave a tenant another VNI. Its total fell from 1,028,000 bytes to 0.

## Cause
Accounts go by a tenant's number, and a new VNI or home gives it a new one.

## Fix
The account moves to the new number as the log applies the change. The log remembers the former numbers, so the leader files later reports rightly too. A write has its counts first, before any record that could change an account.

## Cost
The log keeps eight bytes for each number that a present tenant has had. This needs format 10, since every coordinator must compute the same totals.

## Tests
- `a_tenant_keeps_its_totals_when_it_gets_another_vni` in `crates/sim/tests/races/accounts.rs`
- `the_disks_of_every_release_open_and_the_tier_comes_back_at_its_size` in `crates/ferry/tests/commands/upgrade.rs`
