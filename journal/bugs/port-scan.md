+++
status = "limit"
severity = "medium"
breaks = ["B16", "D28"]
harm = "security"
summary = "A customer who scans from hundreds of addresses can take every port of the others who share its tenant and route."
when = "Customers share one route of one tenant, and one of them scans from hundreds of addresses."
effect = "It can take every public port that the others on that route could have."
remedy = "Make each customer a named tenant."
+++

# port-scan: one tenant with 5,000 packets a second took every public port

Part of it is mended. 

## Why this is a limit

Take any NAT, and a run in which honest hosts of one route open connections, one host after another, and keep them. The pool is finite and no open flow may be ended, so some host is the first to be refused.
In a second run one scanner has all the earlier hosts' addresses, and sends the same packets. The NAT sees the same, so it refuses that honest host, and the scanner has every port that was given out.
Only the configuration can say which hosts belong together, and where it does, the scan is contained. A lower cap for each host would only raise the number of addresses that the scanner needs.

## How it showed

One address that opened a flow to one server after another held the whole default pool after 229 s. From then on 0 of 200 connections of another tenant passed.

## Cause

A port went to whoever asked.

## Fix

The last sixteenth of a slot's ports is a [reserve](../../docs/design/nat.md#shares), and so is that of a worker's room. Each tenth of it that is used halves what a host may have and still take more.
Retired addresses do not count. A slot counts each host's ports exactly, once it is nearly full: from three quarters of its ports, or seven eighths of the room. Each new flow takes that count 64 records further, or so many more that it ends within a 64th of the ports, and nobody is refused by it until it is done.

Two things were tried first. Counting in 128 hashed groups refused up to 4 of 200 honest connections, whose hosts shared the scanner's group. To keep the last *quarter* from a host that had an eighth refused an honest
gateway with a quarter of the pool free, and three addresses got round it.

[forged-source](forged-source.md) keeps a scanner from passing for other hosts. The routes say which hosts belong together. So the hosts of one route are a party to the last half of the reserve, and so are those behind one gateway. To leave a gateway all but the last quarter was tried, and let only 186 of 200 honest connections open.
The only route to tenants is no party, and nor is the only gateway.

Within one route no fix can exist. A scanner that is spread so thin that each address has no more than an honest host sends just what so many honest hosts would, and nothing else tells whose they are.

## Cost

One host alone can have 94% of each slot, and so can a gateway that hides many behind one address. That is after `FerryPoolFilling`. A scan leaves the others 6% of the pool, where the first fix left 25%.
Where there are several routes to tenants, the largest route or gateway is refused from 97%, even if its hosts are honest. A change of those routes begins the count again.
In a pool of 32 slots and with one route, after a scan from 1, 3, 16, 64, 128 and 256 addresses, an honest host opened 200, 200, 200, 199, 186 and 20 connections of 200.

A count costs 0.4 to 4.3 ms for 30,000 records, the more the more hosts there are. All of a worker's slots used to do it at once, which by arithmetic held up one with 8 million flows for 0.1 to 1.1 s. Now it costs a new flow 1 to 9 µs, or more in a slot that has far more flows than ports.
If a move fills a worker at a stroke, a scanner can take a 64th more before it is known. A slot that is short of ports is counted while it is installed.

## Tests

- `one_tenant_that_scans_leaves_ports_for_the_others` in `crates/protocol/tests/rules/floods.rs`
- `it_leaves_room_too_if_the_pool_is_larger_than_the_table` in `crates/protocol/tests/rules/floods.rs`
- `the_last_of_the_ports_are_kept_from_a_scanner_and_from_no_other_host` in `crates/flows/tests/slot/shares.rs`
- `a_host_that_has_given_its_ports_back_may_have_the_last_ones` in `crates/flows/tests/slot/shares.rs`
- `a_tenant_that_scans_from_sixteen_addresses_leaves_ports_for_the_others` in `crates/flows/tests/slot/shares.rs`
- `an_honest_host_gets_what_a_scan_from_up_to_sixteen_addresses_leaves` in `crates/flows/tests/slot/shares.rs`
- `a_gateway_that_is_the_only_host_may_use_the_last_quarter_of_the_ports` in `crates/flows/tests/slot/shares.rs`
- `the_ports_of_a_retired_address_do_not_make_the_others_scarce` in `crates/flows/tests/slot/shares.rs`
- `a_slot_that_is_suddenly_short_of_room_reads_only_64_records_for_each_new_flow` in `crates/flows/tests/slot/shares.rs`
- `a_scanner_is_known_in_time_though_the_slot_has_far_more_flows_than_ports` in `crates/flows/tests/slot/shares.rs`
- `flows_that_come_and_go_during_a_count_are_counted_once` in `crates/flows/tests/slot/shares.rs`
- `a_scan_from_a_thousand_addresses_of_one_route_leaves_ports_for_the_others` in `crates/flows/tests/slot/shares.rs`
- `so_does_one_from_a_thousand_routes_through_one_gateway` in `crates/flows/tests/slot/shares.rs`
- `a_host_that_scans_leaves_ports_for_those_that_share_its_route` in `crates/flows/tests/slot/shares.rs`
- `the_only_route_may_have_every_port_and_is_counted_anew_when_it_is_not_the_only_one` in `crates/flows/tests/slot/shares.rs`
- `a_scan_from_a_thousand_addresses_leaves_ports_too` in `crates/flows/tests/slot/shares.rs`, expected to fail

Eight old tests filled a slot from a few hosts, which is just what the rule forbids. They now fill it from a thousand, and assert what they did. The test of the last ports has the new rule's numbers: 60,401 for the scanner, in place of 48,001.
On the shipped program `flood:scan` and `gateway` hold: the same scan, for 330 s at the defaults, stopped at 95% of the pool, and 200 of 200 passed at every reading.
In `spread-scan` a thousand addresses of one route took all 64,000 ports, and 0 of 200 other connections opened. Now they take 62,208, and 200 open.

## Known issue

A tenant that shares its route with others, and scans from some dozens of addresses, gets a few of their new connections refused. From a few hundred it can take every public port that they could have. `ferry who` names its hosts; give it a route of its own, block them upstream, or add public addresses.

## Review

The eight edited tests assert what they did. Two reviews found that the first fix refused a lone gateway after 48,001 of 64,000 ports. The reserve replaced it.

A third review timed the first count. The test of the last ports still has exact numbers that add up to the whole pool, but it now shows a weaker guard: 3,599 ports for the others, and not 15,999. No rule that stops a scanner at 48,001 can let a gateway have 56,000.

A fourth found that at 64 records a step, one host took every port before it was known, in a slot with sixteen times more flows than ports. The step now grows with the table.

## With named tenants

It is mended between [named tenants](../decisions/tenants.md). Each is one party to the reserve however many addresses it has, and `max_ports` stops it sooner. After a scan from a thousand addresses
with no quota, another tenant opens 200 connections of 200: `a_tenant_with_no_quota_that_scans_from_a_thousand_addresses_leaves_ports_for_another` in `crates/flows/tests/slot/tenants.rs`.
The marked test stays, for customers that the configuration does not tell apart.
