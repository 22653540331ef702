# Tenants have numbers that are never used twice

## The problem

Ferry had one address space for all private hosts, and guessed from next hops and MAC addresses whether a range had changed hands. A review found three cases in which
the guess was wrong, and a server's stream reached the range's next holder: the route kept a next hop, it kept its MAC address, or it was carved from a wider route.
A second VNI was dropped, routes stopped at 1,024, one customer could take every port, and passive FTP worked 9 times in 20.

## What names a tenant in a flow

| option | verdict |
| --- | --- |
| The VNI | It comes again with the next customer, and cannot tell apart customers who share one, as all did so far. |
| A position in the configuration | It changes when another tenant is removed. |
| A number that is never used twice | Chosen. A packet leaves only by a route with its flow's number, so nothing crosses even if a worker has missed a removal. |

Only the last was built. The numbers are not in the file or in the log's changes: every node derives them from the order of the changes. Had the API chosen them, two
requests at once could have given two tenants one number.

A record grew from 59 bytes to 63. A packet's label first grew from 16 bytes to 19. That was a wrong guess: `so_do_busy_ones_that_must_soon_go_back_to_whole_packets`
then failed, with a backlog that went from 3,999 packets to 4,056. The label is now packed into 16 bytes again. That leaves 23 bits, and so eight million tenants in a tier's life.

Released files have no names, so in `edge.routes` hosts are known by the MAC address of their longest route. That mends a kept next hop and a carved range. A kept MAC address behind other next hops
still counts as a migration, unless that address is in use in two places. To refuse every such change would have been safe, but would have broken each released script that migrates a virtual machine.

## A change among 100,000 routes

A change used to carry the whole configuration, which each packet thread decoded, checked and indexed. Now it carries only the tenants that change. To build the index on another
thread was the alternative. It was not tried, because the state machines have no threads, and the log would still have taken megabytes for each change.

The `routes` example gave these figures, in three alternating runs of the dev profile on a busy machine. Each tenant has ten routes, and tenants are drawn by Zipf's law.
The guess that a trie alone would be quick enough was wrong, so a VNI with up to sixteen routes is now scanned in order.

| tenants | a worker's lookup in the trie, in ns | by a scan | a switch's, in the trie | by a scan | a change, in ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 70, 71, 55 | 31, 32, 31 | 65, 63, 58 | 23, 24, 23 | 0.11, 0.09, 0.08 |
| 10,000 | 232, 210, 150 | 115, 124, 49 | 208, 201, 147 | 73, 67, 39 | 0.52, 0.54, 0.32 |

So 10,000 tenants do slow a packet, probably by cache misses. Nothing prefetches a route yet.

On real processes, one switch and one worker shared a core, with 10,000 tenants, 100,000 routes and 1,000 next hops that were all dead. A script sent one packet at a time while `ferry tenant add` ran.
It was the dev profile, on a machine with a load of over 100, so the figures are upper bounds.

| during | longest round trip of four runs, in ms |
| --- | --- |
| nothing | 7.5, 6.3, 4.5, 4.1 |
| adding a tenant behind a known next hop | 7.9, 8.1, 6.9, 7.3 |
| adding one behind a new next hop | 14.1, 16.0, 14.3, 13.8 |

An earlier set had 9.5 ms for the second row, and 12.8 and 18.2 ms for the third. So the first kind of change costs about 2 ms, and the second misses the aim of 5 ms: a worker
rebuilds what it keeps for all next hops. A command took 0.23 to 0.42 s. The leader checks all routes three times for it, which could be once.

With those 1,000 dead next hops, a rescale held slots for 2.4 and 3.2 ms, against 0.5 ms with two tenants. When the next hop that carried the traffic answered no pings either, it held them for
31 ms, and a packet took 0.53 s. With two tenants that case took 4 ms. It has not been traced.

The case `many-tenants` of `tools/promises` repeats this with a release build, after the next hops' code was rewritten. On four cores of a busy machine, the longest delays were 5.6 to 19.2 ms at rest,
6.1 to 11.4 ms for a new tenant, 8.5 to 25.3 ms for a new next hop, and 8.0 to 14.7 ms for a rescale. The noise is too high to show that a change stays under 5 ms.

A review profiled that case in the dev profile, on four cores of a busy machine. A worker ran for 2.8 to 5.8 ms of the 23 ms around such a change, traffic included, while packets took 10 to 31 ms.
So most of the delay is elsewhere, probably in waiting for a core. The guess that the worker's largest cost was to find each group's first route led to a copy of it (a79019a0).
In alternate runs that gave 2.4 to 5.2 ms of work and delays of 7 to 33 ms, so it was dropped. A worker still rebuilds all its groups, and every node reads each tenant's addresses.

### One lookup, with a hash map in front of the trie

The scan mispredicted a branch for each packet, and peers had a hand-written search of their own. Four designs were timed in a small program outside the tree, with the same routes and draws, in three runs each.
The guess was that a hash map for each VNI would do. With many tenants it missed the cache more than the scan did.

| design | 1 tenant, in ns | 10,000 tenants |
| --- | --- | --- |
| the trie alone | 39, 41, 41 | 120, 135, 225 |
| a scan for each VNI | 21, 22, 21 | 37, 44, 42 |
| a hash map for each VNI | 14, 15, 14 | 37, 52, 65 |
| **one hash map for all VNIs** | 9, 9, 8 | 14, 18, 21 |

The `routes` example also finds the tenant's VNI, or checks the sender. In release builds, run alternately on a busy machine, it gains less, and 10,000 tenants still slow a packet:

| tenants | a switch before, in ns | after | a worker before | after |
| --- | --- | --- | --- | --- |
| 1 | 25, 23, 29 | 15, 15, 25 | 32, 29, 36 | 16, 15, 27 |
| 10,000 | 105, 106, 108 | 58, 101, 100 | 156, 100, 157 | 51, 116, 100 |

## Quotas

| option | verdict |
| --- | --- |
| Each slot allows its part | By arithmetic, a quota of 1,000 over 512 slots needs a margin that allows over 4,000. A count for each tenant in each slot would also cost nearly an entry for each flow. |
| The leader hands out credit | A new flow would depend on a coordinator. |
| Each worker allows its part | Chosen. With 64 workers, a quota of 50,000 refused at most 10 flows below it and allowed at most 55,424. |

The worker counts its records again each second. To move the counts with a slot would be exact, but would lengthen a move's pause.

## Paired addresses

A host's address is a jump consistent hash, and a slot searches that address first. One host is now seen at one address, and passive FTP worked 20 times in 20 through 12 rescales.
With 128 slots, four addresses and a thousand hosts, nothing was refused up to 88% of the pool. The guess was that every flow would be paired up to 75%. The first was not at 74.7%.

With 16,384 slots an address has four ports in each, and pairing often gives way. To give each address to a group of 64 slots would mend that. It changes how replies are
steered, and puts all of a host's load on one group, so it was not built.

## Review

A review found no way for a packet of an open flow to reach another tenant. It found five faults around that rule, and each now has a test.

- A tenant that exchanged its own address for a new one left the old one shared until every switch had the new one, because a rollout puts off retirements. Other tenants' flows could get it, and kept it.
- A removed tenant's VIP could wait in a rollout too, and then led to the next tenant of that name. `Config::change_tenants` now closes both at once.
- A fragment from a range's last holder could join a packet of the next, within a second. The tenant is now in the key.
- Once the table had forgotten a removed tenant's name, its flows passed for the default tenant's, and `ferry who` did not see their ports freed.
- A route in `edge.routes` took hosts from a named tenant without `--force`. It is now refused. If forced, those flows still only time out, and their servers are not told.

How full the pool was at the first refusal of a TCP connection, in one run each:

| slots, addresses | a thousand hosts | one host | a named tenant beside another | its first flow that was not paired |
| --- | --- | --- | --- | --- |
| 512, 16 | 93.1% | 89.1% | 91.2% | 47.5% |
| 512, 12 | 92.5% | 87.8% | 90.6% | 52.2% |
| 2,048, 48 | 90.6% | 85.9% | 87.2% | 16.3% |
| 4,096, 16 | 73.9% | 74.4% | not run | not run |

The first two columns are the same at 8a53ebb8, so pairing refuses nothing. A named tenant that alone fills the pool is stopped two or three points sooner, probably by its share of the last ports.
The test of pairing had been lowered to 70%, which left it slack. It now asks for 74%.

A simulated tenant had been renamed after seed 10300000000000000049 failed. With the new name no founding gave a tenant's number to another, so the seeds no longer tried that case.
With the first name, seeds 10300000000000000508, 10300000000000000689 and 10300000000000000699 of the first 3,000 failed, each after a founding. The number was part of the hash that picks a slot,
so flows were not in the slots that the checker expected. The hash now has the VNI in its place, and those seeds pass with the first name and the same foundings.
