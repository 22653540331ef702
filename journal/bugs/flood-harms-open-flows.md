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
The likely cause is mended. The bug stays open until `flood:udp` passes on a host where it used to fail.

All of a worker's slots fill alike, so they all outgrew their tables at the same moment. A profile under a flood showed two kinds of peak. The indexes were all rebuilt together. And the blocks of records were all copied to fresh pages together, since the allocator cannot extend a block that is aligned to a cache line.
At 300,000 new flows a second, a worker that was 29% busy was then 50 to 64% busy for up to a second. The dearer a host's page faults, the higher such a peak.

## Fix
Each slot grows its index and its records by random factors, and gets a random margin when it has moved. So the slots grow one after another. Under the same flood the busiest 200 ms had 43%, and no peak lasted.
A turn that stalls on page faults also [no longer passes for an overload](short-stalls.md).

`flood:udp` passed on this host even before the fix, so it could not confirm it. With both workers on one core and 380,000 flows a second, one run before both changes shed 483 packets, and one after them none.

A flood at one VIP is now also shed before other tenants from any number of sources, and [has a queue of its own](../decisions/floods.md#the-wait). In the simulator other tenants then lose nothing, and a request takes 40 ms at most.
On a crowded machine they lost nothing either, but requests took up to 138 ms, and three drains of nine were not over in 50 s.

## Cost
A slot reserves two to four times the address space of its records, where it reserved up to twice. Pages that are not used take no memory. The index of a slot that has moved is a ninth larger on average.

## Tests
`slots_that_fill_alike_do_not_grow_together` in `crates/flows/src/table/tests.rs` tests the change. No quick test shows the bug itself: `tools/promises/run flood:udp` has shown it.
