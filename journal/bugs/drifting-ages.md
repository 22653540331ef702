+++
status = "limit"
harm = "lost packets"
summary = "After a switch's freeze, a UDP reply that comes just after its flow has opened can be refused."
severity = "low"
breaks = ["D52"]
when = "A switch is frozen or cut off for over four seconds, and a UDP or ping reply reaches it just after the reply's flow has opened: within a fifth of that silence at most."
effect = "The reply is refused, and counted as `doubtful_age`."
remedy = "None is needed for a client that asks again."
+++

# drifting-ages: after a long wait and a move, an answer is judged by the wrong clock

Since [changed-rate](changed-rate.md) was mended, every reply of doubtful age is refused, so this happens more often than it did. It is not mended.

**Why it is a limit.** Let a switch be frozen for 80 s, and a flow open 42 s into that. In one run the clocks are true, and its answer reaches the switch a second later. In the other the switch's clock gains 3.6 s and loses them again, and the same bytes
come 3.6 s sooner, for the port's last client. No node reads that clock meanwhile, so all see the same in both runs. Whatever refuses the second must refuse the first. The argument needs clocks that may change their rates by a tenth.

The sections from here on are the history of this bug.

## How it showed
In 7 of 4,000 [wider seeds](../decisions/simulator.md#wider-seeds) with long faults and queries. An answer reached a switch just after its query had left, and waited there for 10 to 23 s while the slot moved. It was then refused, though its flow lived.

No seed showed the other direction, but two races did. An answer that came within its hold-down reached its port's next client. And a stream that began in a quarantine was not taken for an orphan, so its client was remapped without a word.
A client's packet that came in a quarantine was refused all the same, since the watermark guards that too.

## Cause
A reply passes only to a flow that is older than it, give or take a second. The flow's age is by the slot's clock, which has run at each owner's rate, and the reply's was by the last owner's alone.
In the simulator clocks differ by 8%, which uses up that second in 12 s. Clocks that differ by 100 parts in a million take nearly three hours.

## Fix
An age is converted to the slot's clock (`worker/tenures.rs`). A move says how long each owner since the watermark had the slot, and how fast its clock ran against four switches. The new owner knows its own rate against those.
Each source replaces those that have started again.
It also leaves its last reading of up to four silent switches. That places a packet of theirs in its own tenure, whatever is known of later owners.
A worker remembers its rates against the last 1,024 lives of switches that have ended, and names those in a tenure if it has heard under four switches.
For its first lease, it leaves a packet waiting whose age by the slot's clock is over half a second in doubt. Each round of leases narrows that.
What it cannot tell counts a tenth more, so an age is never too small. Like every age, this takes drift to be steady.

Three simpler rules were only reasoned about:

| rule | why not |
| --- | --- |
| End the hold-downs of UDP and echoes by the watermark, and drop the rule of ages | It makes [kept-udp](kept-udp.md) worse: by arithmetic, 200 queries a second are refused after 75 s and not 180. And an answer that came after its hold-down, and waited, would reach the port's next client. |
| Take the wait before a move to be a tenth longer | After any move, true clocks too would refuse prompt answers that had waited for eight seconds. It is now the last resort. |
| Take it to be a tenth shorter | More late answers would reach another client. |

Sixteen tenures were tried first, and 15 of 4,000 wider seeds refused an answer, since the simulator can move a slot twice a second. To join the earliest tenures into one that allowed for all their rates left one of those.

With rates alone, seeds 30000502000001021, 30001000000000060 and 30001000000000076 refused an answer that had passed before. In each, workers kept starting again, and some had the slot without having heard any switch.
The last readings mend those. At c11fecbb seven of 11,600 wider seeds refused one. In 2630000001820000298 every owner had heard a switch that still ran, but the last had only just started and knew no rate against it. In 221000508400000117 drift and the tenth together took a wait of 5.6 s for 6.7.
Seed 2630000502000770232 is of the first kind, with true clocks. Its last owner was 0.2 s old, so it took a wait of 16.9 s for a tenth more. The owner at the answer's arrival had heard the frozen switch, but handed over within a second of its silence, and so left no last reading.
The wait and the remembered rates mend the races that stand for those seeds. Workers now also compare clocks by the leader's, of which each of its renewals has a reading. That mends the race in which all the switches start again, unless the coordinators do too.

### Clocks that change their rates
All that takes drift to be steady. Three races showed the harm when it is not: 7 of 15 answers that came within their hold-downs reached other tenants, whether the switch's clock changed or the owner's, and a stream was remapped.
So an age also has **limits**, which assume only that no clock is a tenth faster than another (`Clocks::limits`). They decide wherever an error would break a hold-down or a quarantine:

- A reply is refused if, by its limit, it can have come while its port was held down for an earlier flow or a dead owner. For that a slot remembers the hold-downs of UDP and echoes until the watermark has passed them.
- A server's packet that can have come in a quarantine makes an orphan, and a client's that can have come before its refusal is refused again.
- A quarantine that runs from a lost packet goes by the other limit.

**What is left cannot be mended both ways.** Let a switch be frozen for 80 s, and a packet reach it halfway. If its clock gains 3.6 s before that and loses them after, every stamp and reading is what it would be with a true clock and a packet that came 3.6 s later.
No third clock helps, since nobody reads this one meanwhile. So a flow's own prompt answer and an earlier flow's late one can look alike to every node, and any rule passes both or refuses both.
Within a hold-down both are refused. After it both pass: that answer would have reached the same client with no wait at all, had it come those seconds later.
To refuse by the limits alone was tried. It mended that too, but with steady clocks it refused prompt answers in 11 of the races here, and in 25 of the 200 seeds from 2790000009316402000. It was not kept.

## Cost
A patch has a new field: one byte as a rule. While the watermark is over a second behind, a move has about 70 bytes more for each slot and tenure, and 35 more for each silent switch in it. With 64 slots and 128 tenures that is about a megabyte, of which under 15 KB goes in the pause (all by arithmetic).
The first refusal under Known issue needs no drift, so with ordinary clocks it is new. No hold-down is longer.
At a worker that has just started, a packet that has waited for over 2.5 s under earlier owners may wait for up to a lease more, and so may those behind it from the same switch for the same slot. The remembered rates take 16 KB a worker at most.

The limits bring a new refusal, with true clocks too: the second case under Known issue. Seed 2790000009316402080 is one such, and passed before, as did all the 600 from 2790000009316402000. They can prolong a quarantine, or make a stray an orphan, by a tenth of a switch's silence.
The doubt is a tenth of the time between a packet's arrival and the latest reading of its switch, which may be from before the silence. So an answer that has waited only briefly can be refused too. A worker now also keeps the last reading before a silence, so one that came in its first ten seconds is not.
A slot prefers an eighth of its ports for each server, so it reuses those soon. One slot with one address and the default timeouts refused these shares of the prompt answers from one DNS server:

| queries a second | doubt of 1.2 s | 1.6 s | 3 s | 6 s |
| --- | --- | --- | --- | --- |
| 10 | 0.2% | 0.2% | 0.4% | 0.8% |
| 70 | 6% | 8% | 14% | 25% |
| 300 | 23% | 29% | 47% | 71% |

An ended query or echo takes nine bytes more for its hold-down, in memory and in a move. So does other UDP whose timeout is under half of that.
A tenure has one more rate, and a leader's renewal a new field. That is one reason for format 6, to which [no upgrade keeps connections](format-upgrade.md).

## Tests
- `a_late_answer_reaches_no_other_client_though_its_slot_moves_to_a_slower_clock` and `a_stream_that_began_in_a_quarantine_is_an_orphan_though_its_slot_moves_to_a_slower_clock` in `crates/sim/tests/races/drift.rs`.
- `a_reply_passes_if_its_flow_had_been_open_for_a_fifth_of_its_wait_though_it_moves_to_another_clock` and `any_reply_passes_that_has_waited_for_four_seconds` in `crates/sim/tests/races/drift.rs`.
- `the_limits_of_an_age_hold_however_rates_change` in `crates/protocol/src/age/clocks.rs`.
- `an_answer_to_a_port_that_was_just_reused_passes_after_a_silence_of_eight_seconds` in `crates/sim/tests/races/drift.rs`.
- Expected to fail: `and_after_a_longer_one` in `crates/sim/tests/races/drift.rs`.

## The clock
Nodes went by `CLOCK_BOOTTIME`, which a time daemon slews: chrony by up to a twelfth. That was the one ordinary way for a clock to change its rate. They now go by `CLOCK_MONOTONIC_RAW` plus the time spent suspended, at the cost of a second reading of a clock each time.
`the_clock_ignores_a_time_daemon_and_runs_on_while_the_host_is_suspended` in `crates/node/src/sys/time.rs` shows that with a stand-in for the kernel, since a test may not slew its host's clock.

The allowance of a tenth stays, and so do the refusals that it causes. The kernel still stamps datagrams by the wall clock, so a slew can make one that waits in a switch's socket seem older, and never younger.

## Known issue
If a switch is frozen or cut off, UDP and ping answers that have waited in it may be refused in three cases. One is a wait of over about five seconds under earlier owners of the slot, if its present owner cannot tell how fast their clocks ran. That takes an earlier owner that never heard that switch, and a later one that shares no other switch and no leader with it for long enough to compare clocks, as when all of those start again just before the move, or else over 128 moves. Another is a silence of over about ten seconds, however short the answer's own wait, if its port was still held down for an earlier flow, or a dead owner's, within a tenth of that silence before it came. That needs no drift, and is common towards a busy DNS server. The third is a clock that changes its rate by enough to gain or lose a second during the silence. Such a change can also let an answer that came after its port's hold-down reach a client that got the port within a fifth of the silence after that. One that came within the hold-down reaches no other client. Do not restart the other switches while one is silent.

## Review
An independent review read the fix for heirs, aborted moves, restarted switches, short samples and overflow, and found no age too small while drift is steady. It made three changes:

- The new refusal was narrowed, by the last readings of silent switches. It is not gone. The fix stays, since the old bug could give an answer to the wrong client, though ordinary clocks need hours for that.
- All the tenures went in the hand-over, so a dead switch that stayed listed could put half a megabyte into each pause. The earlier ones now go in the pre-copy.
- One switch settled a rate, though its own might have changed between two owners' samples. The bounds now reach those of every other. An owner's clock that changes its rate, or that of the only switch in common, can still make an age too small.

A destination now keeps 128 tenures at most, whatever it is sent.

Another review read those changes, and wrote no race for them. It found no age too small while drift is steady. A last reading gives an upper bound whether the packet came before, in or after that tenure.
A slot's earlier tenures are sent once, and never without the source's own, so the list has no hole and no double. To cut it at 128 drops only the earliest.
The bounds of a rate reach only the near end of another switch's, so they soften a change of rate and do not rule its harm out. The limits have since been added for that.
The race whose mark was taken off had its first drain put a second later. Its old workload passes too, and is kept as `and_though_the_first_move_came_sooner`.

**Clean ports were tried, and undone** (c5b58ac0). A flow was marked as it opened if no hold-down of its port could have covered an answer that was still in the tier, and its replies then went by the least age that is possible.
That mended both races of refusals, and six wider seeds, among them 71000001300000134, 70000001300001632 and 70000509300000851. But an answer that came after its hold-down, while no flow had its port, then reached the port's next client only because it had waited.
That breaks D13 of [the promises](../../tools/promises/README.md) with true clocks, and is worse than a refusal. `nor_does_one_that_came_after_its_hold_down_though_its_age_is_in_doubt` in `crates/sim/tests/races/drift.rs` shows it: 6 of its 15 answers passed.
No mark can mend that, since an answer may be any time late and a slot cannot remember every port's past. Only less doubt about the age can.

A review of the wait and the remembered rates ran 48 races of late answers, with clocks 8% apart either way, a last owner from 0.1 s old, and switches that started or froze again. Each had all its answers refused, and none hung.
By reading, a waiting packet is looked at again only when its own switch is heard. So if that falls silent again, the wait lasts for as long as the silence, and not for one lease.

Seeds 2790000009316402712 and 2790000009316402933 were traced to this bug at 67001662. Each refused answer had waited for 20 s, over 7 and 27 tenures, and its greatest age by the slot's clock was 0.9 and 1.2 s more than by its last owner's.
In the second, clocks were true and workers kept starting again behind a frozen switch. Both have since taken other courses, as have 71000001300000134 and 70000001300001632, so that they pass shows nothing.

Seed 70000509400001482 was traced to this bug at 8a02e165. One of two switches was dead and the other frozen, so for ten seconds the slot's owners heard none, and left no rate.
An answer that had waited for 10.7 s was taken to be 12.15 s old, and its flow, which lived, was 10.8 s old. `and_though_it_heard_no_switch_at_all` stands for it. It needed a clock that those owners did hear, which the leader's now is.

A review of the limits and the leader's clock found no answer that reaches another client. It made these changes:

- After a move the limits doubted the earlier owner's clock from the last reading on, and not from the packet's arrival. So a silence of 7 s refused answers that had waited for one. It now takes about ten, as with no move.
- A leader whose clock changed its rate stretched the bounds that true switches gave, and an answer was refused. A leader now counts only if the switches leave room for what it says.
- The refusal that the limits bring had no marked test, and the Known issue tied it to the answer's wait. It goes by the switch's silence.
- A mutant named a variable that was gone, so that none would have built.

A second reader found no fault in the first two. With the roles turned round, so that the switches change their rates and the leader is true, the second's race refuses its answer at 92% and not at 109%, with that change or without.

By reading, an heir's first eighth is safe. Only UDP with a timeout as long as the hold-down can have had such a port under the three owners before, and the heir opens none until the watermark has passed its quarantine.
The cases `long-wait`, `late-replies`, `late-dns`, `late-switch`, `silent-switch` and `heir-streams` of `tools/promises`, with all their variants, held before those changes.

## The conditions in full
If a switch is frozen or cut off, UDP and ping answers that have waited in it may be refused in three cases. One is a wait of over about five seconds under earlier owners of the slot, if its present owner cannot tell how fast their clocks ran. That takes an earlier owner that never heard that switch, and a later one that shares no other switch and no leader with it for long enough to compare clocks, as when all of those start again just before the move, or else over 128 moves. Another is a silence of over about ten seconds, however short the answer's own wait, if its port was still held down for an earlier flow, or a dead owner's, within a tenth of that silence before it came. That needs no drift, and is common towards a busy DNS server. The third is a clock that changes its rate by enough to gain or lose a second during the silence. Such a change can also let an answer that came after its port's hold-down reach a client that got the port within a fifth of the silence after that. One that came within the hold-down reaches no other client. Do not restart the other switches while one is silent.
