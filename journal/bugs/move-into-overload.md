+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "A move that overloads its destination can take just over 50 ms."
when = "A move waits out its hold for a next hop that answers no pings, and leaves its destination with more traffic than it can carry."
effect = "Held packets can take just over 50 ms."
remedy = "Let next hops answer pings, and keep headroom when you scale in."
+++

# move-into-overload: held packets take over 50 ms at a destination that the move overloads

## How it showed
Seed 1900000962 delays a packet by 50.5 ms. It passed at e36affc1, and fails at a0d1a8a8.

## Cause
This is from that seed's transcript. The next hop answers no pings, and the tier shrinks from two workers to one, which is then offered about 130% of what it can carry.

| at, s | what happened |
| --- | --- |
| 9.3697 | The source began to hold. |
| 9.3739 | The switch read the packet. |
| 9.4000 | The hold ended after 30 ms, and the destination began to serve the slot. |
| 9.4244 | The packet left. The destination had worked on held and newer packets meanwhile, in turns of 7 to 10 ms. |

The destination is overloaded from the release on. An overload excuses a delay only once it has lasted 50 ms, and this one had lasted 24.

## Fix
None was tried. The destination could serve held packets before newer ones.

## Tests
Expected to fail: `the_seed_in_which_a_long_hold_ends_at_a_worker_with_no_room_passes` in `crates/sim/tests/seeds.rs`.
`every_overloads_queue_is_short` leaves this seed to that test.
