+++
status = "open"
severity = "low"
breaks = ["B8"]
when = "A switch crashes twice while most witnesses cannot write, or are out of the leader's reach."
effect = "When they are back it joins afresh, and loses the packets that it was keeping at that moment."
remedy = "None is needed afterwards."
+++

# replaced-recovery: a switch recovers a life that the log has already replaced

## Cause
The first process to restart asks to join, and the log replaces the switch's life. No node is told until the witnesses have stored that. The second process hears nothing from the leader, so it recovers the old life from
its disk. The workers still list that life, and the switch becomes ready. Once the join is stored the switch learns that its life is over, and discards the packets that no worker has acknowledged.

## A fix
The leader could answer a request to join by saying that the listed life has been replaced, so that the switch does not recover. It would then carry nothing until the witnesses are back.
Or a switch whose life has ended could hand its packets to the next one. That needs care, since a worker may have processed some of them.

## Why the seeds do not show it
A switch whose disk they replace stays down for two leases or more. With a downtime from 1 ms, one of 1,200 seeds from 2000000000 failed in this way.

## Tests
- Expected to fail: `a_switch_that_crashes_twice_while_most_disks_stall_loses_no_packet_when_they_go_on` in `crates/sim/tests/races/recoveries.rs`
