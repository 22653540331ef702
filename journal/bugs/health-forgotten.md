+++
status = "mended"
+++

# health-forgotten: a change of protocol put a failing backend back to use

## How it showed
An independent test ran `ferry vip set --protocol tcp`. A backend that answered 503 then got half of the new connections, until three more checks had failed.

## Cause
A verdict's key has the VIP's protocol.

## Fix
From format 8 on, a VIP that replaces one of the same tenant at its address takes over that one's verdicts.

## Cost
None.

## Tests
- `a_backend_stays_down_when_its_vip_gets_other_protocols` in `crates/protocol/tests/rules/health.rs`
