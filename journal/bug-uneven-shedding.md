# uneven-shedding: a run reports that moving slots shed more than the others

**Partly mended.**

## How it showed
In one rescue on UDP, moving slots shed 2 to 3% more. It showed again in two rescues of two, on both transports, at 1.3 to 6.7%. Those were on four cores, and invalid since the runner fell far behind.

Since the fix below, it has shown in [two rescues of ten at c11fecbb](../docs/audit.md#the-suites-at-c11fecbb), at 1.8 and 2.3%. Both were on rings, on 16 cores with 0.1% stolen, and the runner kept up. They were not traced.

## Cause
One error of the judge is shown. It compared packets within 5 ms. A source sheds much more of every slot from the moment that a move is planned (from 63% to 89% in one trace), and a slot counts as moving from that same moment. So in
the first 5 ms of each move, the moving slots had only the later share and the others had both. That always errs against the moving slots.

The product has no way to treat them unalike: `Admission::offer` is not told the slot. The simulator, which compares within one switch and by when that read the packet, has never seen it.

## Fix
The judge compares only packets that were sent while the same slots of their worker were moving. Its limit of four standard deviations is as it was.

It still compares across switches, and by when a packet was due to be sent. A switch that runs late, or has another word for a moment, may shed more of a heavy flow, and the heaviest slots move first. To mend that, the runner must record each packet's switch.

## Cost
None.

## Tests
`a_share_that_changes_for_all_slots_alike_is_not_taken_for_unfairness` in `crates/lab/src/judge/tests/overload.rs`. Still failing there: `a_switch_that_sheds_more_of_all_its_slots_is_not_taken_for_unfairness`.
The runs that showed it were not repeated, so it is not shown that either error was theirs.

## Known issue
When an overloaded tier is scaled up, `ferry-lab run` may fail the run because moving slots shed a few percent more than the others. The judge can report that falsely if the switches shed different shares for a moment. No accepted packet is affected.

## Review
None of 18,000 fresh overloaded seeds shed unevenly. The change to the judge was read by someone who had not written it. The old rule failed a fair run, as the test shows.
The new one only splits a stretch at a plan or a close, and leaves out no more than the parts in which all of a worker's packets were moving.
