+++
status = "open"
severity = "low"
harm = "refusal"
summary = "After a failover, a flood at many VIPs can keep tenants' new UDP flows refused for the whole quarantine."
breaks = ["B16"]
when = "An instance has died within the last UDP timeout, and forged clients send to over sixty VIPs or so."
effect = "Tenants' clients in its slots are not admitted when they try again, until the quarantine ends."
remedy = "Limit the flood upstream."
mechanism = "Ports, lookups and their quarantine"
+++

# vips-take-tenants-notes: many VIPs' shares add up to all of a successor's notes

It came with the fix of [shared-refusal-notes](shared-refusal-notes.md). 2c715550 does not have it.

## How it showed
In an independent test, 140,000 forged clients were spread over 200 VIPs. 0 of 100 tenants' clients were admitted in three tries. All were with 24 VIPs.

## Cause
`Slot::note_refusal` gives every VIP one ration until all notes are gone, also those that were kept for tenants.

## A fix to try
End the VIPs' reserve below the tenants' part.

## Tests
None has been written yet.
