+++
status = "open"
severity = "low"
breaks = ["D13"]
harm = "wrong answer"
summary = "If a clock changes its rate while a switch is silent, a late reply to a ping, or to UDP other than DNS and NTP, can reach the port's next client."
when = "A switch is silent for over ten seconds, and meanwhile a host's raw clock changes its rate by several percent, which no time daemon can cause."
effect = "Such a reply for a flow whose port hold-down had ended before the silence can reach the port's next client, as it would if it had come a few seconds later."
remedy = "Use hosts whose clock source keeps its rate, such as an invariant TSC or kvm-clock."
+++

# changed-rate: a clock that changes its rate unseen makes a very late answer look prompt

The case that was filed is mended. A narrower one is left.

## Cause
Take two runs in which a switch is frozen for 80 s, and a tenant gets a port 42 s into that. In one the clocks are true, and the tenant's own answer reaches the frozen switch a second later.
In the other the switch's clock gains 3.6 s in the first half of the freeze and loses them in the second, and the same bytes arrive 3.6 s sooner, as the answer to the port's last client.

Nobody reads that clock during the freeze, so every stamp and every reading is the same in both runs. A rule must pass both answers or refuse both. Ferry refused both only if the earlier one could have come within its hold-down.

## Fix
A slot remembers every pair of port and server whose hold-down has ended since the watermark. It now refuses a doubtful answer for any such pair.
So that this seldom costs a true answer, a new flow gets such a pair only if it can have no other, for as long as the router may send to a silent switch.

A doubtful answer of DNS or NTP is also refused if it repeats the identifier of none of the flow's queries. That needs no memory of earlier flows, and refuses no true answer.
It does not help if the two flows' queries had the same identifier.

## Why it is still a bug
Other UDP has no such identifier. If the hold-down was over before the switch fell silent, no node remembers the flow. An answer may come any time later, so no bounded memory covers it.
The only complete rule refuses every doubtful answer. That was tried. With steady clocks it lost prompt answers in 11 races, and in 25 of 200 seeds with long faults.

So this is no limit, since that rule would end it. It was rejected because it loses accepted packets on sound hosts, to guard against a clock that no sound host has: a crystal wanders by parts in a million.

Nor is it a requirement yet. The clock of the marked race stays within the tenth by which clocks may differ. To ask for a steady rate as well would be ordinary, but Ferry says nothing of a host that lacks one.
It cannot read a frozen switch's clock, but it times every switch's clock while that runs, and could report one whose rate changes then.

## Tests
- `a_late_answer_reaches_no_other_client_though_the_frozen_switchs_clock_changes_its_rate` in `crates/sim/tests/races/drift.rs`
- `nor_does_one_that_came_after_its_hold_down_though_a_clock_changes_its_rate` in `crates/sim/tests/races/drift.rs`
- `so_while_a_switch_is_silent_a_query_gets_a_port_that_has_had_no_client_lately` in `crates/flows/tests/slot/hold_down.rs`
- `nor_does_one_whose_hold_down_was_over_before_the_switch_fell_silent` in `crates/sim/tests/races/drift.rs`
- Expected to fail: `nor_does_such_a_reply_to_other_udp` in `crates/sim/tests/races/drift.rs`
