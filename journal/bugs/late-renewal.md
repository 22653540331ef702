+++
status = "mended"
+++

# late-renewal: with no leader and a dead rack, one switch's restart stops all traffic

The fix of [rewound-hosts](rewound-hosts.md) brought it.

## How it showed
In an independent test no coordinator led, and one switch of three and a spare were dead. A second switch restarted after 0.1 s. Up to 30 of 30 connections then passed nothing.

## Cause
While any worker was silent, a recovered switch withheld its vote for another half second, because a leader counted on a switch's last report of a fence for a whole second. The leases lapsed meanwhile, and [could not be revived](no-revival.md).

## Fix
The switch renews a lease that still holds at once, unless it is fetching a later table. The leader counts on a report for only 0.625 s, which is less than any recovery takes.

## Cost
An expiry waits for the next report of a switch that has missed two.

## Tests
- `a_dead_spare_does_not_keep_a_restarted_switch_from_renewing_in_time` in `crates/sim/tests/races/old_copies.rs`
