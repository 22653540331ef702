# The second fixes of format 8

## Leads that have no file yet

- Two tenants' hairpinned fragments are still joined if their sums and their 16-bit hashes are both equal, which is a wrong answer ([hairpin-fragments-mix](../bugs/hairpin-fragments-mix.md)). No test shows it.
- Switches that keep stalling can report a sound worker as silent, which stops a move to it ([redrawn-seeds](../decisions/redrawn-seeds.md)). Two quick attempts at a race did not isolate it.
- A packet may still wait over 250 ms if an overloaded worker's slots move to a destination that has a burst of its own ([moved-overload](../bugs/moved-overload.md)). No test shows it.
- An upgrade can be finalized over a switch of format 7 that has recovered and has never reached the leader since ([recovered-old-build](../bugs/recovered-old-build.md)).
- A few packets were overtaken on a shared link of a starved host, in 1f2b04bf too ([neighbour-churn](../bugs/neighbour-churn.md)). The test's veth pair may be the cause, which was not traced.
