+++
status = "mended"
+++

# slow-switch-sheds: a slow switch shed packets though its worker was not overloaded

## How it showed
In [a run on 150 hosts](../runs/many-hosts-and-their-network.md), one host of switches lost two of its four cores to the hypervisor for a second, and datagrams reached it 200 ms late. A switch there shed packets, and 1,928 were shed in all. No instance's host was slow then.

## Cause
A switch that is short of time [begins to shed early](../decisions/early-shedding.md) once a link's window is full and its oldest packet is 150 ms old, whatever the worker says. That is needed on a shared host, where a worker that the switches starve runs out of packets whenever it runs.
But acknowledgements that come ever later look the same. The run has no counter that tells early shedding from the other kind, so this cause was found by reading, and then shown by the test below.

## Fix
The worker's word is set aside only if it is on the switch's own host. One on another host must have said that it is behind. Otherwise the window is stretched for the slow path, as it is by a switch with time to spare.

## Tests
`it_sheds_nothing_for_a_slow_path_to_another_host_whose_worker_has_time_to_spare` in `crates/protocol/tests/backlog.rs`. The simulator has no race for it, since it charges a switch nothing for its work.
