+++
status = "mended"
+++

# old-snapshots: an old copy of the log had an old count of deaths

## How it showed
An independent test copied the disks of the log and the switches, crashed an instance, and later started the whole site from the copies. About 500 of 2,000 streams reached other clients within seconds.

## Cause
The copy lacked the death, so the next successor had the same order of ports as the last real owner. It took its first eighth for unused, and gave it out after one refusal.

## Fix
A log that has [resumed](../decisions/resumption.md) cannot know that it is no old copy. So it takes no slot to be clean, and each slot's next death counts as a lost log does. An owner that has run on knows better, and reports its slots clean within seconds. This needs format 10, since every node must derive the same table.

## Cost
After a power cut of the whole site, lookups and pings wait for `port_hold_down`, and other UDP for two timeouts. They used to be admitted at their second try. TCP does not wait.

## Tests
- `the_successor_in_an_old_copy_of_the_log_gives_out_no_port_of_an_owner_that_the_copy_lacks` in `crates/sim/tests/races/old_streams.rs`
