+++
status = "mended"
+++

# flood-harms-open-flows: a flood at one VIP costs other tenants' open flows their packets

## How it showed
The project's own check found it. In `flood:udp` at fb25394a, at worst 0 of another tenant's 200 open connections passed a packet, and 28 on a quieter machine. `flood:syns` and `flood:scan` have failed too: see [the runs](../runs/promise-runs.md).
At 1f2b04bf, on 29 cores that ran nothing else, at worst 187 of 200 open connections and 115 of 200 new ones passed, and over 2 million packets were shed.

## Cause
There were two. A flood from 50 to 500 sources was shed after other tenants, and not before. And a flood that the workers could have carried overloaded them at moments.

All of a worker's slots fill alike, so they all outgrew their tables at the same moment. A profile under a flood showed two kinds of peak. The indexes were all rebuilt together. And the blocks of records were all copied to fresh pages together, since the allocator cannot extend a block that is aligned to a cache line.
At 300,000 new flows a second, a worker that was 29% busy was then 50 to 64% busy for up to a second. The dearer a host's page faults, the higher such a peak.

## Fix
Packets from outside are weighed by their target, and a flood has [a queue of its own](../decisions/floods.md#the-wait). So whatever overloads the worker, the flood loses first.

Each slot grows its index and its records by random factors, and gets a random margin when it has moved. So the slots grow one after another. Under the same flood the busiest 200 ms had 43%, and no peak lasted.
A turn that stalls on page faults also [no longer passes for an overload](short-stalls.md).

`flood:udp` passed on this host even before the fix, so it could not confirm it. With both workers on one core and 380,000 flows a second, one run before both changes shed 483 packets, and one after them none.

## Cost
A slot reserves two to four times the address space of its records, where it reserved up to twice. Pages that are not used take no memory. The index of a slot that has moved is a ninth larger on average.

## Tests
- `a_flood_at_one_address_goes_before_a_tenant_however_many_sources_it_has` in `crates/protocol/src/overload/senders.rs`
- `tenants_do_not_wait_behind_a_flood_of_syns` in `crates/sim/tests/races/overload/floods.rs`, and the others in that file
- `slots_that_fill_alike_do_not_grow_together` in `crates/flows/src/table/tests.rs`

`tools/promises/run 'flooded-vip:*'` checks it on real processes, at twice a worker's capacity. `flood:udp`, which takes six minutes, has not been run again since the fix.
