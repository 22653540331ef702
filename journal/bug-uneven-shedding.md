# uneven-shedding: a run reports that moving slots shed more than the others

**Open.**

## How it showed
In one rescue on UDP, moving slots shed 2 to 3% more. It showed again in two rescues of two, on both transports, at 1.3 to 6.7%. Those were on four cores, and invalid since the runner fell far behind.

## Cause
Not traced. A switch sheds by link, and does not know which slots are moving. The simulator compares packets within one switch and 5 ms, and has not seen it.

The judge compares within 5 ms but across switches, by when a packet was sent, and takes each packet for an independent draw. The test shows one way in which that errs: a share that changes for all
slots alike, just as a move is planned. A source does change its share then. Another, by reading: the heaviest slots move first, and a heavy flow comes by one switch, whose word may differ from the others' for a moment.

## Fix
None yet. The next step is to record each packet's switch, and compare within a switch and a datagram. If the excess is still there, it is the product's.

## Cost
None.

## Tests
`a_share_that_changes_for_all_slots_alike_is_not_taken_for_unfairness` in `crates/lab/src/judge/tests/overload.rs`. It shows a false report, and not that those runs' reports were false.

## Known issue
When an overloaded tier is scaled up, `ferry-lab run` may fail the run because moving slots shed a few percent more than the others. It is not known whether they do, or the judge errs. No accepted packet is affected.

## Review
Only read. None of 3,000 fresh overloaded seeds shed unevenly.
