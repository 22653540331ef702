+++
status = "mended"
+++

# slow-link-unsaid: the status named no problem while an instance's packets took seconds

## How it showed
An independent test delayed one instance's links to the switches by 1.5 s and by 5 s. Its packets took up to 15 s, and `ferry status` listed no problem.

## Cause
A switch reported a slow link only while it had packets unsent, and never while it doubted that the worker lived. It always doubts a worker that is so far away.

## Fix
A link is also slow if every acknowledgement between two reports has taken a quarter of a lease or more. As for the other faults of a link, that must happen four times. The real run has not been repeated.
Such an instance is [still chosen as a spare](far-spare.md).

## Cost
One comparison for each acknowledgement.

## Tests
`the_status_names_a_link_whose_packets_take_over_half_a_second` in `crates/sim/tests/races/backlogs.rs`.
