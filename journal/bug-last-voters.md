# last-voters: stopping most switches while no coordinator leads stops all traffic

**Open.**

## How it showed
In about one in 500 [wider seeds](simulator.md#wider-seeds) with long faults in which switches come and go. The log was down, and two switches of three had SIGTERM. They exited some seconds later, and the third one's packets then waited until the log was back.

## Cause
A switch resigns its vote through the log. If it cannot, it exits all the same, five leases after its drain. With neither a leader nor most of the voters, no worker has a lease.

## Fix
One was tried: a switch that cannot resign stays while a lease needs its vote. It passed the test below, but the sample of seeds on rings then failed, and that was not traced, so it is not in yet. A supervisor may also kill such a switch. The rest cannot be mended: the third switch cannot tell two that have
exited from two that are behind a partition, with a leader that is naming heirs.

## Cost
None.

## Tests
Expected to fail: `traffic_goes_on_if_most_switches_are_stopped_while_there_is_no_leader` in `crates/sim/tests/races/switches.rs`.

## Known issue
If half of the switches or more are stopped while no coordinator leads, even cleanly with SIGTERM, all traffic stops until one leads again, also through the switches that still run. Stop no switch during an outage of the log.

## Review
Not reviewed.
