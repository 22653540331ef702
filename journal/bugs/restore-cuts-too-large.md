+++
status = "open"
severity = "low"
breaks = ["D78", "N94"]
harm = "outage"
summary = "A restore into an etcd with a small request limit can wait until that limit is raised."
when = "So many tenants have lost routes since the backup that their changes together pass etcd's limit for one request, which is 1.5 MiB by default."
effect = "The leader repeats the write, and the restored tier serves nothing."
remedy = "Raise etcd's `--max-request-bytes`."
+++

# restore-cuts-too-large: a restore waits for ever if the routes that it cuts do not fit in one write

## How it showed
A review of the fix for [own-etcd-restore](own-etcd-restore.md) found that this part remained. It has been shown by the tests below, and not on real processes. The test's log takes 4 KiB in one write.

## Cause
After a refusal the leader shortens the comparison's lists, but all the tenants whose routes it cuts stay in one write.

## Fix
None has been tried. The cuts would have to be logged in several writes, with no slot dealt out before the last.

## Tests
- Expected to fail: `a_restore_ends_though_the_routes_that_it_cuts_are_too_large_for_one_write` in `crates/protocol/tests/rules/restores/comparisons.rs`
