+++
status = "open"
severity = "low"
harm = "refusal"
summary = "A host can get a second public address while its own has free ports, and some servers then refuse it."
breaks = ["N18"]
when = "The shared pool is 75% full with 128 slots, 54% with 512, or 22% with 2,048. With 16,384 slots it happens in an empty pool."
effect = "A new flow leaves from another public address than its host's other flows. Passive FTP and some sign-in services refuse such a connection. No open flow changes."
remedy = "Add public addresses, or give the tenant one address of its own."
+++

# unpaired-early: a host gets another address while its own has ports left

## How it showed

A reading of the documents found that one promises a host its address "unless that has no port left", and another admits that pairing gives way sooner. A test's limit had also been lowered from 75% of the pool after it failed.
With a thousand equally busy hosts and 256,000 ports, the first flow to get another address is number 191,149 with 128 slots, 137,056 with 512, and 56,959 with 2,048.

## Cause

A flow can use only the ports of its own slot, as in [full-slot](full-slot.md). Within the slot, a shared address is tried only in the first three eighths of the order.

## Fix

None has been built. To try every eighth would let one busy host take the ports with which a successor begins. Nor would it help a slot that has only four ports of an address.

## Test

Expected to fail: `hosts_keep_to_their_addresses_until_the_pool_is_three_quarters_full` in `crates/flows/tests/slot/tenants.rs`
