+++
status = "mended"
+++

# shared-secret: one node's files can seal datagrams in any node's name

## How it showed
By a reading of [SECURITY.md](../../SECURITY.md), and then in the test below. No row of the promises covers a hostile node.

## Cause
Every key for datagrams is derived from one secret, which every switch and instance holds, and from names that are public (`crates/node/src/seal`). Certificates tell nodes apart only on connections.

## Fix
It is mended only for nodes that have files of their own, from `ferry keys issue`. Each pair of nodes has a key of its own, which `ferry keys` derives from a master key. A node's files have only the keys of the pairs that it is in, and those cover nodes that are issued later too (`crates/node/src/keys/pairwise.rs`).

Keys that were made before stay as they are, so an upgrade changes nothing. The first rotation after the tier has been finalized makes pairwise ones. A build of format 7 refuses such files at its start.

An independent test broke the first version twice. It kept those keys in `fabric.secret`, so a switch and an instance could not share a directory; they now follow each node's private key.
And `ferry keys issue` of format 7 gave every node the master key; it can no longer read it.

Public keys in the routing table were rejected. Nodes talk to lives that their tables do not list yet, as after a redirect or a recovery from disk. They would have had to fall back on the shared secret then, and a forger could always ask for that.

What a theft still allows is open, as [stolen-files](stolen-files.md).

## Cost
A node's file grows by 160 bytes for each lower id, which is 32 KB for switch 200.
The first datagram from each life takes up to two more HMACs, and so does a forged one in an unknown name. The others cost the same as before.

## Tests
- `one_nodes_secrets_seal_nothing_in_anothers_name` in `crates/node/src/seal/tests.rs`
- `any_two_nodes_agree_whether_they_have_their_own_files_or_their_roles` in `crates/node/src/seal/tests.rs`
- `a_switch_and_an_instance_can_share_a_directory` in `crates/node/src/keys/tests.rs`
- `keys_of_format_7_stay_as_they_are_until_a_rotation_of_a_tier_that_has_left_it` in `crates/node/src/keys/tests.rs`
