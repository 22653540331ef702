+++
status = "open"
severity = "high"
breaks = ["B16", "D28"]
harm = "security"
summary = "A flood at one VIP costs other tenants' open flows their packets."
when = "Anybody floods a VIP with new flows, at the default settings."
effect = "At moments the switches shed other tenants' packets, of open flows too: at worst all of them."
remedy = "Limit the flood upstream."
+++

# flood-harms-open-flows: a flood at one VIP costs other tenants' open flows their packets

## How it showed
The project's own check found it. In `flood:udp` at fb25394a, at worst 0 of another tenant's 200 open connections passed a packet, and 28 on a quieter machine. `flood:syns` and `flood:scan` have failed too: see [the runs](../runs/promise-runs.md).
At 1f2b04bf, on 29 cores that ran nothing else, at worst 187 of 200 open connections and 115 of 200 new ones passed, and over 2 million packets were shed.

## Cause
Not known. [syn-flood](syn-flood.md) notes that the shedding comes at a few moments, with many page faults, which fits the slots' indexes all growing at once. No profile has been taken.
[tenants-shed-first](tenants-shed-first.md) may explain why the shedding falls on others than the flood.

## Fix
None has been tried.

## Tests
No quick test shows it. It has needed a flood of real processes for half a minute, and the simulator charges nothing for page faults. `tools/promises/run flood:udp` shows it in most runs.
