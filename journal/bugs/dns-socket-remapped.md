+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "A DNS or NTP socket can get a new port with no error, if its instance dies before it has reported the flow."
breaks = ["B13"]
when = "An instance dies within 0.1 s of a socket's third exchange, or within 0.35 s of a query that gets no answer. Or the report was lost, as in a flood or a restart of every coordinator, or format 7 is still active. The socket then sends nothing until the successor has served for 5 s."
effect = "Its next query leaves from another port, or reaches another backend, with no error first. It is answered."
remedy = "Raise `timeouts.dns_ntp`, which also refuses new lookups for that long after a failover."
+++

# dns-socket-remapped: a long-lived DNS or NTP socket gets a new port after a failover

Most of it is mended.

## How it showed

By the simulator, when its streams to port 53 were given DNS payloads: seeds 10300000000000000063 and 10300000000000000184.
On real processes, 500 sockets made four lookups each, their instance was killed, and they asked again 12 s later. All 500 got another port with no error.

## Cause

A successor admits real queries after `timeouts.dns_ntp`. But a flow with an open query lasts 30 s, and one with three exchanges lasts `timeouts.udp`. Its next query is the same packet as a new socket's first.

## Fix

Workers report a digest of each such flow to every coordinator, and the coordinators give a slot's digests to its successor. That refuses the flow's next query, and admits it from a second later.
In the same run all 500 are now refused and then served, also if the leader is killed with the instance. New sockets are served after 5 s, as before. It takes effect once format 8 is finalized.

| rejected | why |
| --- | --- |
| Refuse all queries for `timeouts.udp`. | It stops the dead instance's share of DNS for two minutes. |
| End every such flow after `timeouts.dns_ntp`. | Those sockets would then change their ports with no fault. |
| Have the switches remember queries. | A switch need not see the answers, so it cannot tell a finished lookup. A busy resolver, which uses each port again within two minutes, would be refused. |

## What is left

- The time until the report. To close it, each query would have to wait until another node knew of it. Otherwise the survivors see the same whether or not the dead owner had the flow, and can only refuse every query.
- Reports are bounded: 100,000 a second in the tier, and 524,288 kept. Flows that only lack an answer, which anyone can forge, give way first.
- Coordinators keep them in memory, and tell the successor for 4.5 s. One that hears none in that time knows nothing.
- A flow that has carried anything but queries and answers is no longer reported.

## Cost

By arithmetic. Each packet of a lookup takes one step in a hash map. A worker that has such flows sends each coordinator up to ten messages a second, and a busy socket is in one of them every 30 s. A coordinator keeps up to about 15 MB.
A new socket that has the addresses and ports of a lately reported one is refused once after a failover.

## Tests

- `a_socket_that_has_made_many_lookups_is_not_remapped_by_a_failover` in `crates/sim/tests/races/successors.rs`, and the cases `dns-socket` and `dns-socket:with-leader`
- `a_socket_whose_flow_outlasts_the_quarantine_has_an_error_before_it_gets_another_port` in `crates/flows/tests/slot/queries.rs`
- `a_busy_socket_is_reported_twice_a_minute_and_always_for_longer_than_it_lasts` in `crates/flows/tests/slot/queries.rs`
- `the_seed_in_which_a_socket_makes_real_lookups_across_a_failover_passes` in `crates/sim/tests/seeds.rs`
- Expected to fail: `nor_is_a_socket_remapped_whose_owner_died_before_it_could_report_it` in `crates/flows/tests/slot/queries.rs`
