# kept-udp: one dead switch stops new DNS within minutes

**Partly mended.** The lack of a leader no longer does so by itself. A silent switch still does.

## How it showed
On the shipped program at its defaults, with one public address, tenants asked one resolver 200 queries a second. One switch of three was killed. The first query was refused after 184 s, and all were by 218 s.
Two seconds after `ferry forget`, all passed again. With every coordinator killed instead, the first was refused after 182 s.

## Cause
It came with the fix of [silent-switch](bug-silent-switch.md): UDP flows end only by the watermark. That stood still for a silent switch, and also for want of a leader, since only a leader could say that
[no other switch had joined](bug-unknown-switch.md).

## Fix
The switches now say that too. A new switch gets its first table only once another switch, or every worker, has a table that lists it. So if every switch that a worker lists knows of no newer one, none is taking packets.
The request that hurried the leader at the end of a quarantine is deleted.

For a silent switch no fix can exist that keeps flows from being remapped: see [silent-switch](bug-silent-switch.md). `ferry status` and `FerrySwitchUnreachable`, which now pages after 30 s, say what will happen and what to do.
A worker that has missed a change of the switches could be sent the table by one of them. That was not tried.

## Cost
A new switch is ready one broadcast of the table later. It is not ready at all while the leader is out of touch with every other switch and with any one worker, even a spare. If those switches are dead, the tier carries nothing
until they are forgotten or one of them starts again, where before the new switch took over at once.
A switch's renewal has a new field.

## Tests
- `flows_go_on_ending_with_no_leader`, `a_switch_which_nobody_on_the_owners_side_knows_of_takes_no_packet_until_one_does`, `a_new_switch_takes_packets_though_all_the_others_are_dead` and
  `or_once_they_are_forgotten_if_an_instance_is_dead_too` in `crates/sim/tests/races/watermark.rs`.
- `a_flow_is_kept_for_a_reply_at_a_new_switch_of_which_only_one_other_knows` and `a_new_switch_gets_its_table_though_the_leader_or_all_the_others_or_it_itself_starts_again` in `crates/sim/tests/races/watermark.rs`.
- Expected to fail: `a_new_switch_takes_packets_though_the_others_and_a_spare_are_dead_and_not_forgotten`, `udp_flows_go_on_opening_beside_a_dead_switch` and `and_in_a_worker_that_has_heard_no_leader_since_a_switch_joined` in `crates/sim/tests/races/watermark.rs`.

On the shipped program the case `leaderless-udp` opened 1,800 of 3,600 flows, and now opens all. `kept-udp` shows what is left.

## Known issue
While a switch is dead, frozen or cut off, idle UDP flows and pings do not end. New ones, DNS included, are refused once the ports towards their server, or three quarters of all ports or of `max_flows`, are taken, and at once in the slots of an instance that has just died. A resolver has 40,000 ports of each public address, which last three minutes at 200 queries a second. Start the switch again, or `ferry forget` it. The same happens in an instance that has heard no leader since a switch last started or stopped, until it hears one. And if every switch is dead, and any instance is dead or frozen too, a switch with a new id does not become ready: start it with an old one's id and address, or `ferry forget` the old ones.

## Review
The review of silent-switch found it, and made the fix. A second reader found no way to end a flow whose packet is in a switch that its worker does not know of. Races tried a newcomer that only one switch knows of,
with that one then cut off or restarted, and a restart of the leader, of all the other switches or of the newcomer while it waits. Founding, a restore and a voter's restart wait for nobody: that was only read.
The one lasting wait that was found is under Cost. It is new with the fix and now has a marked test. The fix stays, since that wait takes the loss of every switch and an operator can end it. The shipped program was not run again.
