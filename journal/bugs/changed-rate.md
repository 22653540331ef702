+++
status = "mended"
+++

# changed-rate: a clock that changes its rate unseen makes a very late answer look prompt

## Cause
Take two runs in which a switch is frozen for 80 s, and a tenant gets a port 42 s into that. In one the clocks are true, and the tenant's own answer reaches the frozen switch a second later.
In the other the switch's clock gains 3.6 s in the first half of the freeze and loses them in the second, and the same bytes arrive 3.6 s sooner, as the answer to the port's last client.

Nobody reads that clock during the freeze, so every stamp and every reading is the same in both runs. A rule must pass both answers or refuse both. Ferry refused both only if the earlier one could have come within its hold-down.

## Earlier fixes
A slot remembered every pair of port and server whose hold-down had ended since the watermark, and refused a doubtful answer for any such pair. A new flow got such a pair last.
A doubtful answer of DNS or NTP was also refused if it repeated the identifier of none of the flow's queries.

Other UDP has no such identifier. If the hold-down was over before the switch fell silent, no node remembers the flow, and an answer may come any time later. So no bounded memory covers it.
The complete rule had been tried and rejected: with steady clocks it lost prompt answers in 11 races, and in 25 of 200 seeds with long faults.

## Fix
A right answer comes before an accepted packet, so that rule is now the only one. A reply passes only if it came after its flow opened, however any clock has changed its rate within a tenth.
One that may have come on either side is refused, and counted as `doubtful_age`.

The three tests of whether a doubt mattered are gone, and so is the search for a port with no recent client.
So are the tenures, by which a move told its destination how fast each earlier owner's clock had run. They only made an age more exact for steady clocks, and no reply is judged by that any more.

## Cost
A prompt reply is refused if it came within about a tenth of a long silence after its flow opened: see [drifting-ages](drifting-ages.md). Most are answers to queries whose clients gave up long before.

## Tests
- `nor_does_such_a_reply_to_other_udp` in `crates/sim/tests/races/drift.rs`, which was expected to fail before.
- `a_late_answer_reaches_no_other_client_though_the_frozen_switchs_clock_changes_its_rate` in `crates/sim/tests/races/drift.rs`
- `nor_does_one_whose_hold_down_was_over_before_the_switch_fell_silent` in `crates/sim/tests/races/drift.rs`
- `a_reply_that_came_as_its_flow_opened_and_has_waited_long_is_refused_and_counted` in `crates/sim/tests/races/drift.rs`
- `a_reply_is_refused_and_counted_if_a_clock_that_changed_its_rate_could_hide_that_it_came_before_its_flow` in `crates/flows/tests/slot/hold_down.rs`
