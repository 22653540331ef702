+++
status = "mended"
+++

# readded-forward-refuses: a forward that was put back refused its own live UDP flows

## How it showed

An independent test left UDP forwards on ports of the pool out of the file, and undid that, 8 s after an instance had died. Over a third of the surviving instances' flows stopped passing.

## Cause

The table took the port for one that had just left the pool, and held it for the servers of earlier translated flows. But a retired VIP's port never goes back to the pool.

## Fix

Such a port is not held again. It takes effect once format 8 is finalized.

## Tests

- `a_forward_on_a_port_of_the_pool_keeps_its_udp_when_it_is_left_out_and_put_back` in `crates/flows/tests/slot/former_vips.rs`
