+++
status = "mended"
+++

# stale-stretch: a window stayed stretched after its path was short again

## How it showed
Seed 1900000048, on a tree that was not committed, delayed a packet by 256 ms in an overload. Its link had 960 packets outstanding, with a window of 208.

## Cause
A link stretches its window while packets wait for an idle worker, as on a long path. That faded by only a sixteenth of the time that passed, so an overload some seconds later filled the stretched window. That this was the seed's cause is inferred from the pace at which its queue shrank.

## Fix
While no packet waits, each acknowledgement limits the stretch to twice its own round trip. A ring has no such acknowledgements, so a link that goes back to its ring drops the stretch. Without that, the same test took 263 ms on rings.

## Cost
A link whose path is long only now and then has to stretch its window again each time.

## Tests
`a_window_that_a_long_path_has_stretched_shrinks_once_the_path_is_short` in `crates/sim/tests/races/overload/stalls.rs`.
