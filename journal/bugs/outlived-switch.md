+++
status = "mended"
+++

# outlived-switch: a packet that outlives its switch opens its ended flow afresh

## How it showed
In seed 2790000009316400965 a leaving switch gave up and was unlisted, while its packets of 16 s before waited at a worker. Their flow ended, and they opened it afresh on another backend, with no word to anyone. In 2790000009316402877 a connection was reset so.

## Cause
The watermark stops waiting for a life of a switch once that is unlisted, or the next one has spoken. But its packets may still be at a worker, in a socket, or on their way from a former owner.

## Fix
The watermark remembers which lives it has given up on, and the worker processes no packet of those, whatever its age. A source moves a slot's cursors past them, so a destination that has heard nothing of it drops them too.
Of a switch that a worker has never known, it processes and forwards only lives that are later than its roster. The source's roster goes with the offer and the hand-over, and the destination gives up on the lives that the roster lacks.

A worker could hold its watermark back for the packets that it has. That was not built. It would need the drop as well, for those that are in a socket or at another worker, and it could not save those behind a gap that the dead switch will never fill.

## Cost
Those packets are [lost with their switch](dead-switch.md), though their flows may have lived. A switch that leaves in time has none, since it is unlisted only once its store is empty.
One that is forgotten while it runs, against the runbook, passes nothing until it has joined again.
A slot's pre-copy has a cursor for every switch, and not only for those that have sent it a packet. Each run of packets takes one more comparison. Neither was measured.
The hand-over's layout changed, which is one reason for format 6, to which [no upgrade keeps connections](format-upgrade.md). It is longer by a roster: a dozen bytes or so, and a bit for each id of a switch.

## Tests
In `crates/protocol/tests/rules/watermark.rs`:

- `a_packet_does_not_open_its_ended_flow_afresh_once_its_switch_is_forgotten`, `nor_if_the_forgotten_switch_has_joined_again_and_not_been_heard` and `a_packet_that_waits_at_a_worker_is_dropped_once_its_switch_is_forgotten` fail with no fix.
- `nor_once_its_switch_has_started_again_whether_or_not_the_workers_table_has_that`, `so_is_one_that_comes_then_however_young_it_is` and `a_packet_that_has_outlived_its_switch_opens_no_flow_at_its_slots_next_owner` failed with the first fix too.
- `nor_does_one_whose_switch_the_source_never_knew` failed with the second.

`it_gives_up_on_lives_that_it_never_knew_from_before_a_roster_that_lacked_their_switch` and `it_never_gives_up_on_a_life_that_is_listed` in `crates/protocol/src/age/watermark.rs`.
`a_switch_that_leaves_cleanly_has_had_all_its_packets_processed` in `crates/sim/tests/races/switches.rs`, and `the_seed_in_which_packets_outlive_their_switch_remaps_no_flow` in `crates/sim/tests/seeds.rs`. The shipped program was not run so.

## Review
The first fix went by the worker's table, and let a packet pass if it was under 200 ms old. An independent review showed two remaps past it: at a worker that heard a switch's new life before its table had that, and at a destination that had not heard of the restart.
Nothing kept a flow from ending within the 200 ms either. The fix above is that review's.

A second review showed a remap that the first had only reasoned. A switch joined, died and was forgotten after a move's offer. The source never heard of it, and the destination heard only of the join.
So the cursors said nothing of it, and the source forwarded its packet. The source now drops that.

It found no way to give up on a life that is listed, in any six steps of joining, forgetting, speaking, and new or stale rosters. A restore and a rewound log were only read:
a worker's life takes nothing from another history, and a log that [is rewound unnoticed](rewound-log.md) can name a new life below one that a worker has given up on.

A third review found `has_given_up_on` sound at the worker that asks it. But a source that never knew the switch still told its destination nothing, so a packet that went round the source was remapped.
That takes a switch that runs on after it was forgotten, or an earlier owner that forwards the packet two moves late. The tests hand it to the destination, and no seed has shown it.
A destination ignored the offer's roster if its own was newer, though it might have skipped from one life of the switch to the next. An older roster now counts too: `nor_if_it_goes_round_that_source_whose_offer_lacked_the_switch`.
For a switch that came and went after the offer, the hand-over now has the roster as well: `nor_if_it_goes_round_that_source_and_the_switch_came_and_went_after_the_offer`. Both tests failed before.

A fourth review saw both fail without the mends, and read the mends for stale rosters and for a chain of moves. It found no listed life given up on, wrote no new race, and ran 900 fresh seeds, which passed.
