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
A second independent test found that margin too wide for a delay of 650 ms with two switches, or 770 ms with three. So a worker also says that it is leased if that switch answers it and its lease has not lapsed for a whole round.
To go by whether it holds at the moment of the request was tried, and kept a worker that had only scraps of a lease from being replaced.

An abandoned dial's socket is kept for 550 ms more. If it is answered after all, the next dial waits 950 ms. A limit that grew with each failure would have slowed every return from a cut.
With a round trip of 440 ms an instance was still out of the leader's reach 12 s after a cut, and is now back. Beyond 950 ms it still cannot connect.

## Cost
Such an instance now keeps its slots and serves slowly. One that the leader still heard used to be emptied, as if it were cut off from the switches.

## Tests
- `nor_if_it_is_cut_off_from_the_coordinators_too` in `crates/sim/tests/races/leases.rs`
- `only_the_dial_after_a_late_answer_waits_longer` in `crates/node/src/streams/late_answers.rs`
- `nor_if_its_lease_only_just_holds` in `crates/sim/tests/races/leases.rs`
