# slow-search: after one loss, a switch is slow to find that a path is narrow, and packets wait for seconds

**Open.** By reading, it came with the fix of [jammed-link](bug-jammed-link.md).

## How it showed
In the audit at 6604b81c, with seed 938839 and `--shared-hosts 2 --narrow`. A switch was killed and started again. It found its paths to one instance narrow within 0.3 s, but had not ended its search of those to another 7 s later.
Its packets for that one came through in bursts, after up to 4.4 s, with no fault on their path. 3,587 were late. 1,260 more count as lost: they were refused late, or were still waiting when the instance was frozen for long enough to be fenced.

In a race, a path turns into a black hole. Its packets wait about 20 ms. If a small packet was lost and sent again 200 ms earlier, they wait 212 ms.

## Cause
By reading `crates/protocol/src/fabric/discovery.rs`: a repair of *any* size slows the search to one round a second, or one in 100 ms while larger datagrams are being sent again. But a small repair says nothing against a black hole.
It takes three rounds to give up the size in use, which accounts for the race's 212 ms, and sixteen more to end the search. The black hole's own losses can bring further repairs.

**The seconds are not reproduced.** One guess: the audit's virtual links pass a run of large datagrams whole, whatever their MTU. A repair in such a run would vouch for a size that a lone datagram cannot have, and keep the search from going below it.

## Fix
None was tried. A repair could slow the search only if it is about as large as the probes that are lost.

## Cost
None.

## Tests
Expected to fail: `nor_does_one_that_has_just_lost_a_small_packet` in `crates/sim/tests/races/paths.rs`. It shows the 212 ms, and not the seconds, so a fix also needs audits with `--narrow`.

## Known issue
If the path from a switch to an instance is narrower than `mtu`, and the switch has yet to find that out, as when it has just started, one lost packet can make it slow to. That instance's packets then wait: about 200 ms in the simulator, and over 4 s in one audit, during which `ferry status` need not name the path. They are lost only if the instance dies meanwhile. Set `mtu` no higher than the narrowest path between nodes.

## Review
Not reviewed.
