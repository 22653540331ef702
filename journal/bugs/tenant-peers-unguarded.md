+++
status = "mended"
+++

# tenant-peers-unguarded: a file could take a tenant's peers away with no warning

## How it showed
An independent test gave `ferry config --set` a file that lacked a named tenant's `peers`. It exited with 0, and none of that peer's 20 open flows passed.

## Cause
The check for harm compared the peers and gateways of `edge`, and not those of named tenants.

## Fix
`withdrawals` compares each changed tenant's two lists too. A peer that is the next hop of every route loses nothing, and may go.

## Cost
To take a migrated machine's old host out of `peers` now needs `--force`.

## Tests
- `it_is_harmful_to_take_a_peer_or_a_gateway_from_a_named_tenant` in `crates/wire/tests/config_change.rs`
