+++
status = "mended"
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
A worker that is behind queues forwarded packets as if they had come 30 ms sooner, and its rings get no lead over them (`worker/queue.rs`). The lead is bounded, so forwarding cannot starve the destination's own slots.
A hold that gathers more than 20 ms of work for one destination can still break the bound. That is [long-turn](long-turn.md).

## Cost
The destination's own packets can wait for up to 30 ms of forwarded ones that came after them.

## Tests
`held_packets_pass_newer_ones_at_their_destination` in `crates/sim/tests/races/overload/hand_overs.rs` took 55 to 67 ms on UDP, and now takes 41 at most. On rings it passed already.
There, seed 1000001941001406 took 53.4 ms at first, 50.1 with the lead alone, and passes now that rings have none.
