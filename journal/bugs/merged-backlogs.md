+++
status = "mended"
+++

# merged-backlogs: backlogs that are merged are paced one after another

## How it showed
In an independent test, a switch was cut off for 24 s, and the tier went from four instances to one as it came back. The backlog took 6.8 s to leave, and 2.1 s without the scale.

## Cause
The switch appends each old link's packets to the new link. The pace goes by the gaps between the arrival times of bundles that follow each other, so the same 24 s are paced once for each old link.

## Fix
A long backlog has a second pace, by which the most that the link has stored leaves evenly in a twelfth of the interruption. The link keeps to whichever pace is ahead. So it never sends faster than twelve times the rate at which its packets came, at that moment or on average.

Other ways were weighed, and not built:

- To send the older bundles with no gap would let seconds of packets go at once, and so trade delay for loss.
- To sort the bundles by arrival leaves the packets that have no number yet, whose times overlap with those of other links' bundles.
- To take the shorter of the two gaps for each bundle would make random arrivals leave about 19 times as fast as they came.

## Cost
The quiet part of an uneven backlog now leaves at twelve times the mean rate, which is faster than it did.

## Tests
- `merged_backlogs_leave_in_a_twelfth_of_their_length` in `crates/protocol/src/link/catch_up.rs`
- `the_backlogs_of_links_that_a_scale_has_joined_leave_in_about_a_twelfth_of_their_length` in `crates/sim/tests/races/backlogs.rs`
