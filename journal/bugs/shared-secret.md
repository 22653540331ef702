+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "Whoever has one switch's or instance's files can forge any other node's datagrams."
when = "One switch's or instance's files are stolen."
effect = "The thief can forge any node's datagrams until the keys are rotated, and can aim flows at one instance for good."
remedy = "`ferry keys revoke` that node."
+++

# shared-secret: one node's files can seal datagrams in any node's name

## How it showed
By a reading of [SECURITY.md](../../SECURITY.md), and then in the test below. No row of the promises covers a hostile node.

## Cause
Every key for datagrams is derived from one secret, which every switch and instance holds, and from names that are public (`crates/node/src/seal`). Certificates tell nodes apart only on connections.

Two more things outlast or widen such a theft. The hash key is fixed when a tier is founded, so whoever once read it can aim flows at one instance, even after a rotation.
And the stock etcd that `ferry up` falls back on admits any node of the tier. The test shows neither of those.

## Fix
None has been tried. Each pair of nodes could agree on a key of its own, from public keys in the table.

## Tests
- Expected to fail: `one_nodes_secrets_seal_nothing_in_anothers_name` in `crates/node/src/seal/tests.rs`
