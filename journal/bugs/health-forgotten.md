+++
status = "open"
severity = "low"
breaks = ["D17"]
harm = "refusal"
summary = "To change a VIP's protocol forgets which backends are down."
when = "`ferry vip set --protocol` is run while a backend fails its checks."
effect = "It gets its share of new connections until three more checks have failed."
remedy = "Drain the backend first."
+++

# health-forgotten: a change of protocol puts a failing backend back to use

## How it showed
An independent test ran `ferry vip set --protocol tcp`. A backend that answered 503 then got half of the new connections.

## Cause
A verdict's key has the VIP's protocol.

## Fix
None yet. From format 8 on, `RoutingTable::configure` could give a VIP that is new under its key the verdicts that its address had.

## Tests
- `a_backend_stays_down_when_its_vip_gets_other_protocols` in `crates/protocol/tests/rules/health.rs`, expected to fail
