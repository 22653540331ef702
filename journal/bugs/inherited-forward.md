+++
status = "mended"
+++

# inherited-forward: an address passed to another tenant with the last one's port forwards

## How it showed
A reading of the code found that nothing related a VIP's tenant to the holder of its address. Connections to the new holder's address would reach the old holder's hosts.

## Cause
Own addresses were checked only against each other.

## Fix
A change is refused if it makes a VIP lead from one tenant's own address to another tenant. The error names the VIP. `--force` does not override it, since a file that hands an address over often needs `--force` for other reasons. A VIP with no tenant is the operator's own service, and may be on any address.

## Cost
The forward must be removed before or with the hand-over. A tier that already has such a forward keeps it, so that it can still be changed and restored.

## Tests
- `an_address_does_not_pass_to_another_tenant_with_the_forwards_of_the_last` in `crates/wire/tests/config_change.rs`
