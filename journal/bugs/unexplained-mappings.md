+++
status = "open"
severity = "low"
breaks = ["B6", "B7"]
harm = "wrong answer"
summary = "Under random faults, checks twice suspected a port of being in two flows, and once could not rule out a silent remap. None is confirmed."
when = "The log is restored amid other faults, or an instance is failed over on an overcrowded host."
effect = "Perhaps none. At worst, a port is in two flows or a flow is remapped with no error."
remedy = "None is known."
mechanism = "Ports, lookups and their quarantine"
+++
# unexplained-mappings: two checks saw mappings that they could not account for

## How it showed
Both were independent tests at 2c715550, with real processes under random faults.

- Twice the checker saw one port in two flows, across restores. Probably one flow got its old port again, which is allowed, but that was not confirmed.
- A run on overcrowded cores had a failover that was not planned. Eleven flows got new mappings and 317 were refused, and nobody checked that the eleven were among those.

## Cause
Not known. Each may be the checker's fault.

## Tests
None. It has not been traced, so no test can aim at it.
