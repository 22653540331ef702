+++
status = "mended"
+++

# restored-slow-router: a restored tier's switches counted as its first routes

It was left over from [slow-take-up](slow-take-up.md).

## How it showed
In an independent test with timeouts of 10 s, the router took 25 s to use a restored tier's switches. 200 and 151 of 200 UDP sockets got other ports with no error. None did when the log survived the same power cut.

## Cause
A switch counted as a route at once if it had seen a table that never had voters. A restore resets the voters, though older flows exist.

## Fix
It counts at once only if the first owners that it sees have the first epoch, which shows that no flow came before. That also covers a tier that is migrated, or founded anew over a lost one. The test above then had no socket remapped.

## Cost
Such a tier's quarantines begin to run 33 s after its first switch is ready, by default. If the slots are dealt out at once, lookups are refused for 43 s and not 10 s.

## Tests
- `a_restored_tier_refuses_lost_flows_until_the_router_must_be_using_its_switches` in `crates/sim/tests/races/lost_packets.rs`
