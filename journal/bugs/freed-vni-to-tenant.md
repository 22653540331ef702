+++
status = "mended"
+++

# freed-vni-to-tenant: a named tenant could get a VNI that a late node still took for a side's

## How it showed

By a reading of the code, and then in a leader alone.

## Cause

Once a change had moved the outside or the backends to another VNI, the next could give the old one to a named tenant. A switch that lacked both would take that tenant's packets for the side's. The leader checked only VNIs that passed between sides.

## Fix

The leader refuses the second change until every node has the first.

## Tests

- `a_freed_vni_passes_to_a_named_tenant_only_once_every_node_has_given_it_up` in `crates/protocol/src/coordinator/leader/rollout.rs`
