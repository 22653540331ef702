+++
status = "mended"
+++

# own-address-shared: a tenant's own address served other tenants while a switch was awaited

## How it showed
An independent test ran `ferry tenant set acme --public RETIRED --public NEW`. Just after a switch's death, half of another tenant's 1,000 connections got the retired address, and kept it. With no fault about ten did.

## Cause
The tenant's whole list waited for the switches to learn the new address, but the first step put the retired one back to use at once. Meanwhile it was nobody's own.

## Fix
The first step keeps an address retired until its tenant has it. Coordinators of two builds must read the records of format 7 alike, so in that format the leader refuses the change, and says to give the retired address first.

## Cost
Until an upgrade is finalized, that one change takes two commands.

## Tests
- `a_retired_address_serves_nobody_else_while_its_new_tenant_waits_for_a_switch` in `crates/protocol/tests/rules/edits.rs`
