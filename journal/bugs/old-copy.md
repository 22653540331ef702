+++
status = "mended"
+++

# old-copy: a switch takes the same incarnation twice, and its packets vanish

## How it showed
In an independent test a switch started from an earlier copy of its directory, with no leader, 2 s before its link came up. Workers took up to 4,020 of its packets for duplicates.

## Cause
It listened for 0.6 s, and took silence to show that the incarnation was unused.

## Fix
A recovered switch names its process's random number in each greeting and renewal. As it [catches up](rewound-hosts.md), each worker says which incarnation it last heard, and from which process. If that was another, the switch takes the next.
If only a worker that answers late knows of it, the switch ends that life and waits for a leader, which loses what it keeps as a crash would.

## Cost
Up to six bytes in each renewal of a recovered switch.

## Tests
- `an_incarnation_is_not_used_twice_though_the_link_comes_up_late` in `crates/sim/tests/races/old_copies.rs`
