+++
status = "mended"
+++

# emptied-owner: another tier could take the prefix of an emptied etcd

## How it showed

A reading of the code found it.

## Cause

A coordinator wrote the key `owner` once in its life. After the cluster had been emptied, nothing kept a tier with other keys from using the same prefix.

## Fix

A coordinator that finds the log lost or rewound claims it again. That costs one request.

## Tests

- `a_tier_claims_its_prefix_again_after_the_cluster_has_been_emptied` in `crates/ferry/tests/log/stock.rs`
