+++
status = "mended"
+++

# parked-heavy-sender: light senders are shed while a heavy sender's slot is parked

## How it showed
Seed 1000001900000422 reports that light senders lost 827 packets too many beside heavy ones. It passed at e36affc1, and fails at a0d1a8a8.

## Cause
At 12.99 s worker 0 releases slot 8, which has the heavy sender, to worker 2. Worker 2 and the leader crash at once, and the log has the flip only at 15.65 s.
The switches hear of the release, so by the rules of `switch/releases.rs` they park the slot on the dead destination's link. Nothing is shed for a silent worker.
Worker 0 freezes for 0.9 s, and is then overloaded by its other slots. Of the packets read from 14.2 to 15.4 s that the checker compares, the light senders lose 1,201 of 1,412, and the heavy one none of 4,579.

The checker follows the log and redirects, but not parking, so it takes all of these to have waited in one queue.
So the fault is the checker's. A race now builds the scene, and shows that the source is sent none of the heavy sender's packets and spends all its time on the light ones. To shed the parked packets would have saved none of those.

## Fix
The checker already left a packet out of its comparisons if it could not know its link. It now does so for a slot that has been released to a destination which a fault has since parted from the packet's own switch, until the move ends or a lease after the fault. The first form left the slot out at every switch until the move ended, and an independent reading found that looser than it needs to be.
Every other rule of shedding still applies to those packets. The product is unchanged.

## Tests
`a_heavy_sender_whose_slot_is_parked_takes_no_time_from_the_light_ones` in `crates/sim/tests/races/overload/fairness.rs`. The old checker said there that light senders had lost 5,737 packets too many.
