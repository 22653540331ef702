+++
status = "open"
severity = "medium"
breaks = ["B6"]
harm = "wrong answer"
summary = "After a tier is founded anew over a lost one, a UDP client whose server still sends may get another port with no error."
when = "A tier is founded anew with `ferry init`, on a file that lacks the old `hash_key` or a tenant's home slots. A client is silent through the quarantine while its server goes on sending."
effect = "That client gets another port with no error, unless the same server sends to a port of the client's new slot too."
remedy = "Restore a backup. If there is none, found the tier on a file that `ferry config` printed."
mechanism = "Backups and restores"
+++
# refounded-misses-orphan: a tier that is founded anew may not know a lost flow for one

## How it showed
It was [known from the design of home slots](../decisions/home-slots.md). An independent test at 2c715550 gave a tenant its own address after it had been added, so that it was not folded. The log was lost, and the tier was founded anew from its own configuration.
The servers went on sending. 4 of 50 clients got another port with no error in one run of three, and none in two runs with a tenant that had always been folded. In one more run, all of 500 clients were refused, as they should be.

## Cause
The new tier folded a tenant that the old one had not. A server's packet and its client's then reach different slots, so the client's slot does not know of the stream.
A slot notes an orphan by its server. With one server for all clients, the failure therefore needs one of the 16 home slots to have none of the old ports, which is why it seemed rare. Real processes confirm that:

| clients | servers | the new tier | got another port with no error |
| --- | --- | --- | --- |
| 50 | 1 | folds the tenant | 3 |
| 200 | 200 | folds the tenant | 186 |
| 200 | 200 | has `home_slots = 0`, as the old one had | 0 |

## Fix
`ferry config` now prints a tenant's `home_slots` if a new tier would choose otherwise. That covers a tenant that got its first address late, and one that has got more addresses since. The second run above then had no client remapped.

## What is left
A new `hash_key` parts the two ends in the same way, and `ferry init` draws one unless the file has it. So does a file that was not printed by the tier, or a tenant whose first address has been replaced, since its home follows from that address.
By reading, a tier that is founded anew also does not wait out the longer lookups of format 8.

No slot can work out the client's slot from a server's packet. So the general fix is for workers to report their orphans' servers through the log, and for every slot to refuse flows to those once.
The quarantine would have to wait for those reports. That has not been built.

## Tests
- `the_printed_configuration_keeps_the_folding_that_a_tenant_has_come_to_have` in `crates/ferry/tests/commands/watching/tenants.rs`
- Expected to fail: `a_tier_that_takes_over_with_another_hash_key_tells_a_listener_too` in `crates/flows/tests/slot/listeners.rs`
