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
The records of those runs were not kept, so neither can be traced itself. Both scenes were staged again, once with 2c715550 and once with a later build, and with a checker that follows each socket through its errors.

| scene | 2c715550 | the later build |
| --- | --- | --- |
| 1,000 UDP sockets go on sending through three restores of one backup, and so open 3,000 new flows. | 26 got their own earlier port. No port passed to another socket within two timeouts. | 30 did, and again none passed sooner. |
| An instance is frozen until it is failed over, beside twelve busy loops on four cores. | 345 sockets got new mappings, each after an error. | The same. |

So a socket does get its old port again after a restore, which a checker that begins a new flow at each error takes for one port in two flows. That is allowed, and is the likely cause of the first. Neither scene showed a wrong answer, but they had fewer faults than the originals.

## Tests
None. It has not been traced, so no test can aim at it.
