+++
status = "open"
severity = "low"
harm = "refusal"
summary = "A host can get a second public address while its own has free ports, and some servers then refuse it."
breaks = ["N18", "N58", "P78"]
when = "The shared pool is 86% full with 128 slots, 72% with 512, or 50% with 2,048. With 16,384 slots, one new flow in a hundred has it once the pool is a quarter full. Even in a nearly empty pool, half of the hosts have it once or twice in 1,000 connections."
effect = "A new flow leaves from another public address than its host's other flows. Passive FTP and some sign-in services refuse such a connection. No open flow changes."
remedy = "Found a large tier with `slots = 4096`, add public addresses, or give the tenant one address of its own."
+++

# unpaired-early: a host gets another address while its own has ports left

## How it showed

A reading of the documents found that one promises a host its address "unless that has no port left", and another admits that pairing gives way sooner. A test's limit had also been lowered from 75% of the pool after it failed.
With a thousand equally busy hosts and 256,000 ports, the first flow to get another address is number 219,124 with 128 slots, 185,432 with 512, and 127,126 with 2,048.

## Cause

A flow can use only the ports of its own slot, as in [full-slot](full-slot.md).

## Fix

A slot used to try a shared address in only three eighths of its ports, and now [tries all](../decisions/pairing.md). Nothing helps a slot whose four ports of an address are taken.

## Test

Expected to fail: `hosts_keep_to_their_addresses_until_the_pool_is_three_quarters_full` in `crates/flows/tests/slot/tenants.rs`
