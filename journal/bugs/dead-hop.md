+++
status = "mended"
+++

# dead-hop: flows leave a dead next hop after more than 1.5 s

## How it showed
At 596020bf the case `dead-hop` missed D19's 1.5 s by under 5 ms, in one try of six. The simulator needs no stolen time for it. Of 1,000 deaths a millisecond apart, 28 were late on either transport, and the worst took 1.528 s.

## Cause
A next hop that dies just after an answer gets its next marker a second later, and was silent after half a second more. That alone uses up the bound.
But silence was judged only as a marker was repeated, and on a short path the waits are 2, 2, 4, 8, 16, 32, 64 and then 100 ms. Their sum first passes 500 ms at 528.

And all next hops took turns for those markers, 200 a second at most. A turn that came late put off all that followed, and a change of routes could change their order.

## Fix
A next hop with a health check is also silent once it has answered nothing for 450 ms, if its last answer is 1.45 s old. The last wait ends there. That leaves 50 ms for late turns.
With 400 ms, the repeat after 428 ms could no longer have saved a live next hop that rations its echoes. On a short path that was always its last chance, and still is.

Each next hop of a route with `health_check` has a time of its own, a second after its last, and takes no turn among the others.

A worker still repeats 4,000 markers a second at most, and a wait counts only once its repeat has gone. To judge without the repeats would let others' dead next hops make a live one silent for one lost marker, so each wait still has its repeat.
But the time by which that limit puts a repeat off counts too, up to 100 ms, and the repeats that have been due for longest go first. Without that, 1,000 next hops that died together were found after 1.9 s.

## Cost
A live next hop that has been mute for 1.45 s since its last answer loses its flows, where it had up to 1.6 s. On a short path that is only one whose answer to the last repeat takes over 22 ms.
A far one may get one repeat fewer. At 30 ms, with half its echoes lost, it was silent 16 times in 1,000 s, where it had been 7 times. Each time its flows go elsewhere and return, which may reorder them.
A move takes it for silent as much sooner, and then [waits less](unanswered-release.md) for it.
A worker sends a marker a second to each next hop with a health check, however many they are. After a stall of the worker those come in a bunch, and stay so.

## Tests
- `flows_leave_a_dead_next_hop_in_time_whenever_it_dies` and `they_keep_to_a_live_one_that_answers_only_the_last_repeat` in `crates/sim/tests/races/next_hops.rs`.
- `a_health_check_finds_a_dead_next_hop_in_time_among_hundreds`, `so_it_does_if_the_workers_turns_are_late` and `so_it_does_while_the_routes_change` in `crates/protocol/tests/rules/many_hops.rs`.
- `so_it_does_if_a_thousand_die_at_once` in `crates/protocol/tests/rules/many_hops.rs`.

The case `dead-hop` held in both of two runs, on a debug build and a busy machine.

## Review
An independent review counted how often a live next hop falls silent in the simulator, before the fix and after. One that answers every echo never does, up to 510 ms away. One that allows 1 to 4 echoes a second does so no more often on the whole: 215 times, for 264.
One that loses half its echoes does so 297 times at seven distances from 10 to 200 ms, for 289, with the rise at 30 ms that is among the costs. By reading, a stall of the worker still counts as one wait. The simulator's test fails without the fix, and 600 fresh seeds passed.
