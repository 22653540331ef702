+++
status = "open"
severity = "low"
breaks = ["B6"]
harm = "wrong answer"
summary = "After a tier is founded anew over a lost one, a UDP client whose server still sends may get another port with no error."
when = "A tier of over 512 slots is founded anew with `ferry init`. A tenant with its own address was not folded before, and a client of it is silent through the quarantine."
effect = "That client gets another port with no error. It has been seen in one run of four."
remedy = "Restore a backup, and found a tier anew only if there is none."
mechanism = "Backups and restores"
+++
# refounded-misses-orphan: a tier that is founded anew may not know a lost flow for one

## How it showed
It was [known from the design of home slots](../decisions/home-slots.md). An independent test at 2c715550 gave a tenant its own address after it had been added, so that it was not folded. The log was lost, and the tier was founded anew from its own configuration.
The servers went on sending. 4 of 50 clients got another port with no error in one run of three, and none in two runs with a tenant that had always been folded. In one more run, all of 500 clients were refused, as they should be. So it is not settled.

## Cause
By reading, the new tier folds a tenant that the old one did not. A server's packet and its client's then reach different slots, so the client's slot does not know of the stream. That this caused the one failure has not been shown.
A new `hash_key` parts the two in the same way, and a test of the slots alone shows that every time. `ferry init` draws a new key unless the file has one.
Also by reading, a tier that is founded anew does not wait out the longer lookups of format 8.

## A fix to try
Have `ferry config` write each tenant's folding, so that a new tier keeps it.

## Tests
- Expected to fail: `a_tier_that_takes_over_with_another_hash_key_tells_a_listener_too` in `crates/flows/tests/slot/listeners.rs`

The scene above failed in one run of four, so it cannot be expected to fail.
