+++
status = "mended"
+++

# slow-link-fenced: an instance whose link is slow loses all its flows

## How it showed
An independent test delayed one instance's link by 550 ms each way, with no loss. It was failed over after 4 to 6 s, though the switches kept renewing its lease. 250 ms was enough if it was cut off from the coordinators.

## Cause
A worker says that it is leased only if it asked for its last renewal within 625 ms. With a round trip of half a second that is never so when it next asks. The switches went by that word, and reported the worker as silent.
The leader had lost it too, because a dial of a coordinator was abandoned after 400 ms.

## Fix
A switch also counts a worker as leased if the switch's answers reach it and over 250 ms of its lease are left.

## Cost
Such an instance now keeps its slots and serves slowly. One that the leader still heard used to be emptied, as if it were cut off from the switches.

## Tests
- `nor_if_it_is_cut_off_from_the_coordinators_too` in `crates/sim/tests/races/leases.rs`
