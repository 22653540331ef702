+++
status = "mended"
+++

# late-exit: a switch that cannot finish resigning exits later than its drain timeout and five leases

## How it showed
In seeds 220000508300000558, 220000508300000704 and 220000508300000710 a switch had not exited 12 s after the faults had healed. That was its drain timeout and five leases, which D66 [promises](../../tools/promises/README.md). The first seed has true clocks.

## Cause
The switch set no timer for giving up. It noticed at its next turn, which for an idle switch is up to an eighth of a lease later.

The simulator's check was wrong too. It waited 12 s of true time from the healing, whatever the lease and whenever the signal had come. With short leases that let a switch overstay by seconds.
With the default lease it could fail a switch that was on time by a clock 4% slow.

## Fix
The switch wakes to give up 5 ms before its time is over.

A switch that had yet to join kept no such time. If it woke from a freeze it still spent 0.3 s on [withdrawing its request](kept-udp.md), even if it had found its table and given up in that same turn.
And its 3 s of patience are more than a short drain timeout and five short leases. Now both end by its drain timeout and five of the shortest leases, since it may know of no other. If that is past, it withdraws once, and exits.

The check gives each switch its drain timeout and five leases from its signal, by its host's clock, and looks every 20 ms. One that was frozen until the healing has 20 ms to wake.
That is the clock by which a service manager times it. To allow for a clock a tenth slow, the switch would have to give up nearly 4 s sooner at the defaults, and lose packets that it could have delivered.
A switch that [stays for its vote](last-voters.md) has the 12 s from the healing that it had before.

## Cost
A switch that gives up does so 5 ms to an eighth of a lease sooner. A host that takes over 5 ms to wake it and end the process is late by the rest. The shipped program was not timed.
A withdrawal that is sent only once is likelier to be lost, as when the freeze has broken the connections. The switch then stays listed, as a dead one does. At the defaults that takes a freeze of half a minute.

## Tests
`and_exits_within_its_drain_timeout_and_five_leases` in `crates/sim/tests/races/switches.rs` fails without the fix. The three seeds are in `failed-seeds.txt`.

`so_does_one_that_is_frozen_as_it_joins_and_it_is_taken_out` in `crates/sim/tests/races/switches.rs` and `and_one_that_is_never_answered_though_its_time_is_shorter_than_its_timeout` in `crates/sim/tests/races/switches.rs` are for one that has yet to join.

## Review
A second reader joined the fix with that of last-voters. Together they would have left a switch that stays with a timer in the past, so that it never slept: it now sets none.
The check is looser than the old one only for a slow clock, a lease of 2 s, and a signal within half a second of the healing.

A third reader compared the joined check with that of c11fecbb, by reading only, and agrees. It is **not as strict in that one corner**: a clock 4% slow gets up to 12.5 s, where it had 12. That is the promise as the host's clock measures it.
Elsewhere it is as strict or stricter, by seconds with a short lease or an early signal. Three gaps remain, and none lets a switch pass the old 12 s:
- It takes the switch's own word that it stays for its vote. One that stayed with no need would have those 12 s, and only the races in `crates/sim/tests/races/switches.rs` would show it.
- While it waits for one that stays, it does not look at the others' deadlines.
- It begins after the healing, so it does not see a switch that overstayed and exited before then.
