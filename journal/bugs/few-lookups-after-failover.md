+++
status = "open"
severity = "low"
harm = "refusal"
summary = "A dead instance's slots have an eighth of their ports for UDP, and so carry fewer DNS lookups, until two minutes after it is back or forgotten."
breaks = ["B16", "N59"]
when = "An instance has died, and has not been back or forgotten for `timeouts.port_hold_down`, and tenants make over about 400 answered lookups a second at one resolver for each public address, or 65 that get no answer."
effect = "The rest of the lookups in its slots are refused, long after the quarantine of 10 s."
remedy = "Run `ferry forget --instance` if it will not come back. Add public addresses, or spread the lookups over several resolvers."
+++

# few-lookups-after-failover: a successor refuses lookups that its predecessor carried

## How it showed

A reading of the documents found that DNS is said to be refused for five seconds after a death, and then to be limited for two minutes.
Of 100,000 lookups in 100 s, each answered at once, a first owner with one public address passes all. A successor passes 40,000.

## Cause

It is the cost of the fix of [late-dns](late-dns.md). A late answer to the dead owner's query must reach no other client, so for `port_hold_down` a successor gives queries only the eighth of its ports that no other owner gave them.
Since the fix of [woken-owner](woken-owner.md), that time counts from when the owner is known to have stopped. So if its host stays away, the eighth no longer ends with nobody typing.

## Fix

None has been built. The successor does not know the dead owner's identifiers, so it cannot use that owner's ports. It would have to use each of its own more often.

## Test

Expected to fail: `a_successor_carries_as_many_lookups_as_a_first_owner` in `crates/flows/tests/slot/late_answers.rs`
