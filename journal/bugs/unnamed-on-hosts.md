+++
status = "mended"
+++

# unnamed-on-hosts: on many hosts, most switches never told the runner what they had shed

## How it showed
A run on 150 hosts shed 33 million packets, and its report said "0 of them shed", and for each switch "named 0 packets as shed".

## Cause
A switch's hook read the addresses of the traffic's shards once, as it started. A host starts its processes as soon as it has joined, and the director names the shards only when all hosts have.
It could only fail a run, and never pass one.

## Fix
The hook takes the addresses from the faults that are in force when it sheds.

## Cost
None in what ships.

## Tests
`a_switch_that_started_before_it_knew_the_shards_names_what_it_sheds` in `crates/lab/tests/hooks.rs`.
