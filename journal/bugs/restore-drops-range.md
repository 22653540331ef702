+++
status = "mended"
+++

# restore-drops-range: after two restores, a tenant's hosts in part of its route were refused

## How it showed

After a backup, acme got a /22. Another tenant had a /24 of it for a while. That backup was restored, and then the newest. A host of acme's in the /24 then opened none of 20 connections,
although the route was listed and the history showed nothing withheld.

## Cause

The first restore did not know acme. It noted acme's MAC address as that of a former holder, and as that of a wider route that the restore might cut into parts. The second restore preferred that note to the backup's.

## Fix

A restore [cuts no route](../decisions/restore-confirmation.md), and makes no such note. What it takes over from a survivor is what an ordinary change to the confirmed configuration would have left there.

## Tests

- `a_tenant_keeps_a_range_that_another_once_had_though_an_older_backup_was_restored_first` in `crates/protocol/tests/rules/restores/deliveries.rs`
