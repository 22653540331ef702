+++
status = "mended"
+++

# kept-udp: one dead switch stopped new DNS within minutes

## How it showed
On the shipped program at its defaults, with one public address, tenants asked one resolver 200 queries a second. One switch of three was killed. The first query was refused after 184 s, and all were by 218 s.
With one switch host of five dead and a pool that was 35% used, all new DNS, UDP and pings were refused from 148 s on. With a rack lost, 34% of new DNS was refused until `ferry forget`.

Seed 8231719590 at 8a53ebb8 was this bug too. Switch 3 was listed at 0.5 s, never got its table, and exited at 7.6 s with every coordinator out of reach. A second process withdrew at 11.5 s, but under its own nonce, so the first stayed listed.
Slot 1 failed over at 12.5 s, and its quarantine of 0.6 s still stood at 17.5 s. The checker excused that for a switch that had crashed, and not for one that had exited.

## Cause
UDP flows end only by the watermark, which stands still for a silent switch. Nothing bounded that.

## Fix
A slot [gives up on a switch that the router has left](../../docs/design/nat.md#a-silent-switch). [The decision](../decisions/dead-switch.md) has the options and the runs, and [router-hold](router-hold.md) the limit that remains.

Earlier fixes took the leader out of it. Switches send their rosters with each lease, so that a worker needs no leader to learn that one has come or gone. A switch that is told to exit as it joins withdraws its request,
and a coordinator that hears a switch's last word passes it on to the leader.

One case needed no silent switch. A voter that had been forgotten could come back without waiting for another switch to learn of it, so workers with no leader had to allow for it until the next voters were adopted.
It now waits like any new switch, and the roster's flag for that case is gone.

## The promise case that refused 99 of 3,600
It sets the hold time to 1 s and the timeout to 3 s, and opens 200 flows at the start of each second, in a table of 2,000. A slot may give up after the hold time, its margin of 3 s and the timeout with its tenth, which is 7.3 s.
By then eight bursts have come, or 1,600 flows, and UDP may take three quarters of the table, or 1,500. So the refusals are the last hundred of the eighth burst. That is [router-hold](router-hold.md) with its margins, and not a further fault.
The case is now that limit's, at the default hold time. `kept-udp:bounded` has the same traffic, and checks when the refusals begin and end.

## Tests
- `udp_flows_go_on_opening_beside_a_dead_switch` in `crates/sim/tests/races/watermark.rs`
- `new_udp_is_refused_for_no_longer_than_the_hold_time_and_a_timeout_whether_or_not_a_coordinator_leads` in `crates/sim/tests/races/dead_switch.rs`, and the rest of that file
- `but_that_one_keeps_udp_out_for_no_longer_than_a_dead_switch` in `crates/sim/tests/races/switches.rs`, which stands for the seed
- `tcp_goes_on_opening_beside_a_dead_switch` in `crates/flows/tests/slot/overdue.rs`
- `nor_does_it_keep_out_that` in `crates/protocol/tests/rules/floods.rs`
- `a_sample_of_seeds_in_which_a_switch_outlasts_the_routers_hold_time_passes` in `crates/sim/tests/seeds.rs`
- `flows_go_on_ending_though_the_leader_is_lost_just_after_a_switch_was_forgotten` in `crates/sim/tests/races/watermark.rs`
- `a_forgotten_voter_that_comes_back_takes_no_packet_until_another_switch_knows_of_it` in `crates/sim/tests/races/watermark.rs`
