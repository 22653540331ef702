+++
status = "mended"
+++

# starved-answers: open flows were shed in a queue that new connections had flooded

## How it showed
`new_connections_that_are_answered_give_way_before_any_open_one` failed on datagrams when 4441cdff redrew it. For 120 ms one switch had 33 packets outstanding of a window of 155, while 300 waited. It shed 198 packets of open flows that the worker could carry.

## Cause
[A flood's queue](../decisions/floods.md) holds every packet for the flooded address, those of its open flows too, and may use only part of the window. That part was too little for the open flows alone, so to shed every SYN was not enough.

## Fix
While a link sheds mostly SYNs, the other packets of its flood may use the whole window. The link counts the SYNs that it has shed less the other packets, between 0 and 255, and goes by whether that is over half.

At first the count outlived its flood, so the next flood had the whole window until 128 of its packets had been shed. It now ends with the flood.

## Cost
Other tenants may wait for up to 30 ms at the worker, and not 3, if the open flows of an address that is flooded with SYNs nearly fill it. That is reasoned, and was not measured.

## Tests
`new_connections_that_are_answered_give_way_before_any_open_one` in `crates/sim/tests/races/overload.rs`, and `the_syns_that_were_shed_in_one_flood_say_nothing_of_the_next` in `crates/protocol/src/overload/flood.rs`.
