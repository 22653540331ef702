# The third fixes of format 8

These are the fixes since 630ac0a2.

## Cost
1f2b04bf and 61b7e246 ran in turn, by [the method of the first fixes](first-fixes-of-format-8.md#cost). The demo's scenario and `eighth` passed every time, the latter at 3.25 Mpps.

| `eighth`, three runs each | 1f2b04bf | 61b7e246 |
| --- | --- | --- |
| ns a packet in an instance | 604, 563, 619 | 603, 607, 619 |
| ns a packet in a switch | 302, 284, 314 | 293, 290, 286 |
| bytes a flow | 175, 189, 181 | 201, 195, 196 |
| longest delay of a moved flow, ms | 4, 4, 4 | 3, 3, 4 |

A packet's cost is within the old build's range. A flow takes 8% more memory by the medians. Which fix costs that was not measured.

## What was checked
Three independent tests of 630ac0a2 found 21 bugs: seven in the core, seven in clients' traffic and seven in the operator's tools.
One of them recorded 8.5 million packets through about 6,500 moves and 965 faults. None was doubled, misdelivered or reordered within a switch.

Two further tests tried the new fixes to keys, etcd, ranges, restores and DNS. They found ten bugs, of which the fixes had caused five. Those five are mended.
One of them upgraded a tier of 1f2b04bf with 25 switches under traffic, rolled it back, upgraded and finalized it, and rotated its keys twice. No packet was lost. Its build had about half of these fixes.

189 of the 210 cases of `make promises` ran, on four cores, most of them on 630ac0a2. None showed a new loss or wrong answer. Three were out of date and were replaced, and a new one found [quota-after-move](../bugs/quota-after-move.md).
The cases of DNS had stopped testing it, since they sent plain UDP to port 53. They now send real queries.

Two fixes were undone: see [endless-orphan](../bugs/endless-orphan.md) and [steered-handshake](../bugs/steered-handshake.md).

## Changed tests
An independent reading found the changed tests as strict as before, with two exceptions that still stand:

- The simulator's checker now accepts the refusal of a DNS flow whose owner died, for as long as that of other UDP. About a second would do.
- `a_tenants_vip_with_many_backends_needs_no_force` is unchanged, but no longer fails if there is a search for each backend.

The three cases of `slow-hop` that had been deleted or delayed are back. They now require that every rescale completes with no loss, no reordering and no delay over 50 ms, and no longer that no move aborts.
Two scenarios still run at real-time priority.

## Not checked
- No independent test has tried the fixes to fencing, leases, overload, quotas or forwards, nor the mends of the ten bugs above.
- About twenty new tests were never run without their fixes. No mutant was run.
- The cases `forward-opens` and `tunnel-returns` have never run.

## Leads that have no file yet
- After an older backup and then the newest were restored, a tenant's hosts were dropped. It had a /22 around another tenant's removed /24.
- At ordinary priority, `rescue-small` shed 3,326 packets just after its scale, in one run of three.
- Runs with failovers refused about 120 UDP packets or pings that no listed bug is known to explain.
- On shared cores, `router:prompt` once took 87 ms against its 50, and `router:late` took 101 and 117 ms against its 100.
- Seed 1900000310 met [late-answer](../bugs/late-answer.md) at 5a5c2901. It passes again, but nothing has mended its cause.
- A switch never deletes its `former-table`.
- A successor that has no lease yet is given a dead owner's whole backlog, and fresh packets wait behind it ([late-heirs](../bugs/late-heirs.md)). No test shows it.
