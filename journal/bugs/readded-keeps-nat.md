+++
status = "mended"
+++

# readded-keeps-nat: forwarding to a port a second time broke its NAT flows without ending them

## How it showed
In an independent test a forward was removed, its host opened 20 NAT flows from the port, and that was forwarded again with `--force`. Nobody was told, inbound packets passed, and outbound ones did not. 1f2b04bf has this bug too.

## Cause
The table ended a port's translated flows only when its steering changed. A former backend's port is steered like a listed one.

## Fix
They also end whenever the port becomes listed, in those protocols. Its balanced flows go on.

## Cost
Each slot sweeps its records once when such a backend comes back.

## Tests
- `a_forward_that_is_added_again_ends_the_translated_flows_from_its_port` in `crates/flows/tests/slot/reaching.rs`
