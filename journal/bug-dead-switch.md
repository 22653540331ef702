# dead-switch: the packets that a switch has accepted die with it

**Open.**

## How it showed
Whenever a switch is killed under traffic. What was in its socket is lost, and so is what it stored that no worker has. Both checkers excuse that.

## Cause
A switch's memory has the only copy of a packet until a worker has received it.

## Fix
None was tried, since none can be whole. A packet first reaches one host, and nothing at the edge acknowledges it or sends it again. If that host dies before it has passed on a copy, no node knows that the packet ever was.
To call a packet accepted only once a second host has it would lose the same packets under another name, and the quickest way to a second host is the one that it already takes, to its worker.
A copy at a second switch would save only what waits for a worker that is cut off, frozen or overloaded. That is a second fault, and the copy would double the traffic between nodes.

**A packet that outlived its switch could remap a flow. That is mended.** In seed 2790000009316400965 a leaving switch gave up and was unlisted, while its packets of 16 s before waited at a worker. The watermark no longer
waited for it, so their flow ended, and they opened it afresh on another backend. In 2790000009316402877 a connection was reset so. A worker now drops a packet that is over 200 ms old, or of unknown age, once its switch's life is no longer listed.
Reasoned, and left: a younger packet that came in its flow's last 200 ms, and a worker that hears a switch's new life before its table has that. Nobody else has read the mend, and its only test is a seed.

## Cost
Those packets of a dead switch are lost, though their flows may have lived.

## Tests
`the_seed_in_which_packets_outlive_their_switch_remaps_no_flow` in `crates/sim/tests/seeds.rs`.

Expected to fail: `a_packet_outlives_the_switch_that_accepted_it` in `crates/protocol/tests/rules/ingress.rs`.

## Known issue
A switch that crashes loses the packets that it had not yet got to a worker, as a router would: the last few milliseconds' as a rule, and more if a worker was behind or out of reach. It also loses any that have waited for over 200 ms, and still wait at a worker when the switch is unlisted or starts again. No flow ends. Stop a switch with SIGTERM, which loses none.

## Review
An independent review only read the argument and the test, and found no fault in them.
