+++
status = "open"
severity = "low"
breaks = ["D39"]
harm = "lost packets"
summary = "Light senders are shed while a heavy sender's slot waits for a dead destination."
when = "A heavy sender's slot moves off an overloaded worker, and the destination dies before the log has the flip."
effect = "The source's light senders are shed, while the heavy sender's packets wait for the destination's successor."
remedy = "None is needed. It ends when the log records the move."
+++

# parked-heavy-sender: light senders are shed while a heavy sender's slot is parked

## How it showed
Seed 1000001900000422 reports that light senders lost 827 packets too many beside heavy ones. It passed at e36affc1, and fails at a0d1a8a8.

## Cause
At 12.99 s worker 0 releases slot 8, which has the heavy sender, to worker 2. Worker 2 and the leader crash at once, and the log has the flip only at 15.65 s.
The switches hear of the release, so by the rules of `switch/releases.rs` they park the slot on the dead destination's link. Nothing is shed for a silent worker.
Worker 0 freezes for 0.9 s, and is then overloaded by its other slots. Of the packets read from 14.2 to 15.4 s that the checker compares, the light senders lose 1,201 of 1,412, and the heavy one none of 4,579.

The checker follows the log and redirects, but not parking, so it takes all of these to have waited in one queue.
**So the fault is probably the checker's.** The parking is inferred from the messages and the code, and nobody else has checked this argument.

## Fix
None was tried. The checker could count a parked slot's packets on the link where they wait.

## Tests
None shows it now. Since the rules for fences changed, its seed takes another course, and `the_seed_in_which_a_heavy_senders_slot_is_parked_passes` passes.
`every_overloads_queue_is_short` leaves this seed to that test.
