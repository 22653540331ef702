# unanswered-release: a path that stalls, or is far, is reordered at the next hop

**Open.**

## How it showed
In the simulator: a source that had measured 45 ms to its next hop, and a path that stalled for 100 ms during a hold. Both moves went on after 30 ms, and the destination's packets overtook the source's.
Across machines, a stall once reordered 155 packets.

## Cause
The source releases when its marker has been gone for `hold_deadline`, as if that had shown anything.

## Fix
Two were tried, and neither is in.

1. **Resume and try again.** It has to give up after a few tries, or a tenant could block a drain, and then it reorders all the same.
2. **The destination keeps back.** The source releases on time. But first it names the next hops that have not answered and are not silent, those of the offer's markers too, and the destination agrees to keep back
   the slots' packets for them. The source goes on asking, and passes on each answer. Both give up half a second after the deadline, and the slots do not move on meanwhile.

The second keeps order in both cases above, and in a stall of 450 ms. It aborts no move, and delays no other next hop's packets. The races, the sample of seeds and 12 cells of the fault matrix passed with it,
once the simulator's checker took that wait off a packet's delay, and five races made their next hop silent where it had only just fallen mute.

It was left out because it brings back [many-hops](bug-many-hops.md). There one thread plays 1,000 next hops, and the 9,000 markers of a rescale make its answers up to 270 ms late. The packets had arrived in time,
but the destination cannot know that: in four runs of four it delayed some by 96 to 250 ms. So a move must first need fewer markers, perhaps by noting which paths each slot uses. Then this is the fix to take.
It is kept as [a patch](attempts/unanswered-release.patch), which applies to commit ee23b5d, "Lint the tests of make links, which --all-targets leaves out".

Even so a path that stalls for over half a second would be reordered. It cannot be told from a next hop that has stopped answering and still forwards.

## Cost
None so far. With the second fix, packets for a next hop that answers late, rations its echoes or has just fallen mute would wait for up to 550 ms, where they now wait 30.

## Tests
Expected to fail: `a_path_that_stalls_during_a_hold_reorders_nothing` and `a_source_that_is_known_to_be_far_reorders_nothing` in `crates/sim/tests/races/next_hops.rs`.

## Known issue
If a next hop has not answered a move's marker within `timing.hold_deadline`, 30 ms, the move goes on, and packets may reach that next hop out of order. That takes a path from the old instance which has stalled, or is longer than the new one's by more than the deadline.
The operation then says that the move went unconfirmed, and names the next hop; raise the deadline if the paths differ by that much.

## Review
An independent review only read this. The patch was not run again.
