# half-deaf: an instance that hears only a few switches gets its heirs after six seconds

**Open.**

## How it showed
In [an audit of 30 minutes](../docs/audit.md#thirty-minutes-at-6c20f9a1), with seed 597890. For 3.5 s nothing reached a host that had two instances and one switch of three. By the table's versions two fences came 3.4 s into the cut, and heirs after 5.5 and 5.7 s.
In the simulator the heir comes after up to 5.9 s, and after 4.6 if the worker hears no switch at all.

## Cause
A worker tells the switches that it is leased while its lease holds and *any* renewal is fresh. One switch's renewals make no lease, but keep it saying so until the lease lapses, some 1.3 s longer. Only then do the others begin to count it lost.
They go on renewing it until the fence, since its requests arrive. So the wait for its lease to expire, 2.2 s, begins only then.

## Fix
One was tried, and left out. If only renewals that make a lease count as fresh, the race passes, and so do the other races of leases and heirs. But such a worker is then fenced as soon as one that hears nothing,
so a cut of this kind that it now survives would end its flows. One of the audit's four workers did survive. Open flows come before the five seconds.

Not tried: the switches and the leader could answer a worker whose lease has lapsed, and which says that their answers do not arrive, without renewing it. The wait would then run beside that for the fence. A worker would need a round trip more to get its lease back.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `an_owner_that_hears_only_one_switch_has_an_heir_within_five_seconds` in `crates/sim/tests/races/leases.rs`.

## Known issue
If an instance can still send, but hears no coordinator and under half of the switches, such as one on its own host, its connections stay silent for up to six seconds before they are reset, and not five. Heirs then follow by themselves.
