+++
status = "open"
severity = "low"
breaks = ["D53"]
harm = "delay"
summary = "A switch's long backlog takes several times as long to leave if the tier shrinks meanwhile."
when = "A switch has been cut off for over 5 s, and the tier shrinks while its backlog leaves."
effect = "The backlog takes a twelfth of its length for each link that was merged, and the switch's fresh packets wait behind it. Nothing is lost."
remedy = "Wait a few seconds after a switch is back before shrinking the tier."
+++

# merged-backlogs: backlogs that are merged are paced one after another

## How it showed
In an independent test, a switch was cut off for 24 s, and the tier went from four instances to one as it came back. The backlog took 6.8 s to leave, and 2.1 s without the scale.

## Cause
The switch appends each old link's packets to the new link. The pace goes by the gaps between the arrival times of bundles that follow each other, so the same 24 s are paced once for each old link.

## Fix
None has been built. To send the older bundles with no gap would let seconds of packets go at once, and so trade delay for loss. The switch should merge the packets by their arrival.

## Tests
Expected to fail: `merged_backlogs_leave_in_a_twelfth_of_their_length` in `crates/protocol/src/link/catch_up.rs`. It has only the pacing, and not the switch.
