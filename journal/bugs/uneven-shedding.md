+++
status = "mended"
+++

# uneven-shedding: a run reports that moving slots shed more than the others

## How it showed
In one rescue on UDP, moving slots shed 2 to 3% more. It showed again in two rescues of two, on both transports, at 1.3 to 6.7%. Those were on four cores, and invalid since the runner fell far behind.

Since the fix below, it has shown in [two rescues of ten at c11fecbb](../runs/audit-results.md#the-suites-at-c11fecbb), at 1.8 and 2.3%. Both were on rings, on 16 cores with 0.1% stolen, and the runner kept up. They were not traced.

## Cause
One error of the judge is shown. It compared packets within 5 ms. A source sheds much more of every slot from the moment that a move is planned (from 63% to 89% in one trace), and a slot counts as moving from that same moment. So in
the first 5 ms of each move, the moving slots had only the later share and the others had both. That always errs against the moving slots.

The product has no way to treat them unalike: `Admission::offer` is not told the slot. The simulator, which compares within one switch and by when that read the packet, has never seen it.

## Fix
The judge compares only packets that were sent while the same slots of their worker were moving. Its limit of four standard deviations is as it was.

It also compared across switches, though one that has another word for a moment may shed more of a heavy flow, and the heaviest slots move first. Now the runner records each packet's switch, and the judge compares within one.

It still goes by when a packet was due to be sent. One that is read after its slot has flipped is shed for the destination. In one invalid run, whose runner was seconds late, one worker's excess was 6.7% across switches and 10.4% within them, and three others' were below zero.
So the judge now leaves out a packet whose slot flipped while it may have been waiting, if the destination was overloaded then. No other destination sheds.

## Cost
Two more bytes for each packet that the runner records. A packet is left out if its switch was sent none for the worker's other slots in those 5 ms.

## Tests
`a_share_that_changes_for_all_slots_alike_is_not_taken_for_unfairness` in `crates/lab/src/judge/tests/overload.rs`. There too: `a_switch_that_sheds_more_of_all_its_slots_is_not_taken_for_unfairness` and `the_same_excess_is_found_if_its_packets_go_through_eight_switches`.
And: `what_a_late_switch_sheds_for_the_destination_is_not_taken_for_unfairness`.
The runs that showed it were not repeated, so it is not shown that any of these errors was theirs.

## Review
None of 18,000 fresh overloaded seeds shed unevenly. The change to the judge was read by someone who had not written it. The old rule failed a fair run, as the test shows.
The new one only splits a stretch at a plan or a close, and leaves out no more than the parts in which all of a worker's packets were moving.

Comparing within a switch was reviewed too. In a random model with 40,000 packets, an excess of 3% stood at 5.8 standard deviations across switches, 5.6 within 8, and 4.8 within 200.
The judge no longer sees an excess of a slot that has a switch to itself. The scenarios that shed have eight switches at most.
