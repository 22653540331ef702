+++
status = "mended"
+++

# former-vip-address: a restore forgot a public address that had been a VIP

## How it showed

An independent test removed a VIP after the backup, and added its address to the pool. After the restore, and once the operator had repeated both changes, about 1,000 packets of old servers reached other clients.

## Cause

The restore skipped each address that was a VIP in the backup, so nobody held its ports down.

## Fix

The restore now [compares the two configurations](../decisions/restore-comparison.md), and that entry has the cost. Every later address joins the pool as retired, beside any VIPs there.

## Tests

- `an_address_that_has_joined_the_pool_comes_back_retired_though_the_backup_has_a_vip_there` in `crates/protocol/tests/rules/restores/comparisons.rs`
