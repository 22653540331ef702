+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "Stolen files that a whole role shares can forge any node's datagrams, and a stolen hash key cannot be replaced."
when = "A switch's or an instance's files are stolen."
effect = "If they are its role's files, or are not pairwise yet, the thief can forge any node's datagrams until the keys are rotated. A thief who has joined the tier can aim flows at one instance for good."
remedy = "Give each node files of its own, with `ferry keys issue`. After a theft, `ferry keys revoke` that node."
+++

# stolen-files: what a thief can still do with a node's files

## How it showed
It is what is left of [shared-secret](shared-secret.md), by a reading of the code.

## Cause
A role's files serve a node of any id, so they have the master key from which each pair's key is derived.

Keys of format 7 stay shared through a rotation that cannot ask the tier for its format, as with `--unchecked`, and nothing says so. An independent test found that.

Every switch must know the hash key, which is fixed when a tier is founded. And the stock etcd that `ferry up` falls back on admits any node of the tier. The test shows neither of those.

## Fix
None has been tried. A role's files must open what any node sends to any id of that role, and a key that checks a tag can also make it. So it would take keys that the nodes agree on as they run, which shared-secret rejects.
A new hash key would give every open flow another slot than the one that its port belongs to.

## Tests
- Expected to fail: `nor_do_the_files_that_all_instances_share` in `crates/node/src/seal/tests.rs`
