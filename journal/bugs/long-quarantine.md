+++
status = "open"
severity = "low"
breaks = ["D49"]
harm = "refusal"
summary = "After a failover, new UDP flows are refused for a little longer than documented."
when = "Soon after a failover, slots keep moving, or a switch is over 300 ms from the successor."
effect = "New UDP flows are refused for up to 0.15 s longer than documented."
remedy = "None: a client that tries again is served."
+++

# long-quarantine: one slow reading of a switch's clock made an heir refuse new UDP for too long

Part of it is mended. 

Moves now prolong a quarantine far less. A worker asks every switch as a quarantine runs out, but it learned of that moment only on its round of the slots, which takes 320 ms. A slot that had just moved in
was missed, and waited for the next round of leases. The worker now looks as it takes the slot. `so_it_does_if_the_slots_move_just_before_that` in `crates/sim/tests/races/ports.rs` and the case `quarantine:amid-scales` check that.
On a crowded machine the case took 5.39 and 5.08 s before, and 5.20, 5.13, 5.04 and 5.04 s after. It allows under 5.2, so one of those four still failed, and was not traced.

The other case that is left needs a round trip of over 300 ms inside the tier, where a pause may last only 50. A worker cannot tell which way that time went, so it cannot date a packet more closely, and in doubt it must refuse.

## How it showed
Seed 1000000099019586. An heir refused a packet that came 1.62 s after it began, where the quarantine is 1 s and half a second is allowed.

## Cause
Its only reading of that switch's clock had a round trip of 0.45 s, since the switch was frozen, and later answers were lost. An age must never be too small, so every packet seemed that much older, and a stamp's tick added 134 ms.

## Fix
A reading that leaves over 100 ms in doubt is not used, unless a request that was made after it came has been as slow. That tells a switch that is far away from one that stalled.
Packets wait while there is no reading, as they did, and the worker asks again at once. The checker's allowance is as it was.

Two stalls in a row still passed for distance. So a reading that leaves over 300 ms in doubt, which with a tick is what could break the half second, is used only once the switch's answers have been slow for 2 s.

A switch that really is 0.37 to 0.5 s away, there and back, still does the harm. Nothing tells a worker which way the time went, and in doubt an heir must refuse. Not to use such a reading at all would stop that switch's traffic.

**An open move did it too, for longer. That is mended.** In seed 160000009316400715 a move's source died in the hold, and was fenced only 12.7 s later, [since the voters kept being replaced](late-heirs.md#fix). One switch kept its packets all that time.
A destination counts the packets for any worker, and had one watermark for all its slots. So the quarantine of a slot that was not moving lasted until the fence. Seed 9417303999 has open moves and a late fence too, there for the dead source's late reports.
Seed 1000000000000182 showed it again. Now the quarantine of a slot that the worker's table already gives it waits only for the worker's own packets, whatever else is moving in.

**So do moves with no further fault, by about half a second.** [An audit at a841be38](../runs/audit-results.md#thirty-minutes-at-a841be38) showed that. The case `quarantine` was then run for diagnosis in other scenes, many at once. It allows 5.2 s for a timeout of 5.

| scene | build | runs | over 5.2 s | longest |
| --- | --- | --- | --- | --- |
| as it is, or with the coordinators frozen near the end | a2a8ebea | 6 | 0 | 5.07 s |
| the same | a841be38 | 6 | 0 | 5.09 s |
| three instances that scale to two and back without a pause, until the coordinators are frozen | a2a8ebea | 8 | 3 | 5.52 s |
| the same | a841be38 | 8 | 3 | 5.56 s |
| those scales, and nothing frozen | a841be38 | 8 | 7 | 5.57 s |

That fits a watermark which waits for the switches' next renewals after a move, but it was not traced in the code. The case has not been run since the fix above, and no test shows this way: two scripted races, with one drain just before the end and with scales all through, ended the quarantine on time.

## Cost
A worker's first packets from a switch that is over 100 ms away wait for one more round trip, and for 2 s if it is over 300 ms away, by reasoning.

## Tests
`a_slow_first_answer_makes_no_packet_seem_older_unless_the_switch_is_far_away` in `crates/protocol/src/age/clocks.rs`. The seed passes, but it did so before this fix too, since other changes had sent it elsewhere.
In `crates/sim/tests/races/successors.rs`, `one_slow_reading_of_a_switchs_clock_prolongs_no_quarantine` stands for the seed, and `two_slow_readings_of_a_switchs_clock_prolong_no_quarantine` for the stalls in a row.
`a_far_switch_makes_no_packet_seem_half_a_second_too_old`, in `crates/protocol/src/age/clocks.rs`, is expected to fail.
`nor_do_they_while_a_move_from_the_dead_worker_is_open` in `crates/sim/tests/races/ports.rs` is the open move, and passes.

## Known issue
After an instance dies, new UDP flows in its slots can be refused for about 0.15 s longer than the documented timeout and half a second. That takes a switch whose every answer to the new owner takes nearly half a second, for over two seconds. A client that tries again is served.

## Review
An independent review wrote the two races. The first fails without the fix, and the second showed what was left. A second review read the fix for that. It only passes over readings, and an age is never too small by any that is used, so no quarantine is shorter.
It filled a new worker beside a switch whose datagrams were up to 400 ms late. None was lost, and the longest wait was 0.9 s.

## The conditions in full
After an instance dies, new UDP flows in its slots can be refused for about 0.15 s longer than the documented timeout and half a second. That takes a switch whose every answer to the new owner takes nearly half a second, for over two seconds. A client that tries again is served.
