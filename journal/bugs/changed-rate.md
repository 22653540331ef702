+++
status = "open"
severity = "low"
breaks = ["D13"]
when = "A switch is silent for over ten seconds, and meanwhile a host's raw clock changes its rate by several percent, which no time daemon can cause."
effect = "A UDP answer that came after its port's hold-down can reach the port's next client, as it would if the network had delayed it by a few seconds more."
remedy = "Keep `timeouts.port_hold_down` above the time that any server takes to answer."
+++

# changed-rate: a clock that changes its rate unseen makes a very late answer look prompt

This was part of [drifting-ages](drifting-ages.md). It is not mended.

## Cause
Take two runs in which a switch is frozen for 80 s, and a tenant gets a port 42 s into that. In one the clocks are true, and the tenant's own answer reaches the frozen switch a second later.
In the other the switch's clock gains 3.6 s in the first half of the freeze and loses them in the second, and the same bytes arrive 3.6 s sooner, as the answer to the port's last client.

Nobody reads that clock during the freeze, so every stamp and every reading is the same in both runs. A rule must pass both answers or refuse both. To refuse both loses an accepted packet of a live flow, with no fault of any clock.

Ferry refuses both if the earlier answer can have come within its port's hold-down. After the hold-down it passes both, because to refuse would not make such an answer safe:
with no fault at all, the same answer reaches the next client if its server or the network is those few seconds slower. That is so in any NAT that uses a port twice.

To refuse both always was tried. With steady clocks it refused prompt answers in 11 races, and in 25 of 200 seeds with long faults.

## Why it is a bug
It was first listed as a limit. But the two runs show only that one promise must give way, and Ferry ranks a packet for the wrong client as worse than a lost one. That the network can do the same harm does not make the tier's share of it unavoidable.
There is also a third choice, which has not been tried: while a switch is silent, give no port to a second client of the same server. That would cost only new connections.

## Tests
- Within the hold-down: `a_late_answer_reaches_no_other_client_though_the_frozen_switchs_clock_changes_its_rate` in `crates/sim/tests/races/drift.rs`
- Expected to fail: `nor_does_one_that_came_after_its_hold_down_though_a_clock_changes_its_rate` in `crates/sim/tests/races/drift.rs`
