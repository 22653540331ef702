+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "security"
summary = "A few busy hosts or tenants can get everybody's new flows to one server refused."
when = "Sixteen hosts of the default tenant, or sixteen named tenants with no quota, open hundreds of flows a second for each public address to one server. For two minutes after an instance dies, one is enough."
effect = "Every tenant's new flows to that server are refused. A lone busy host is refused too, while ports are free."
remedy = "Make each customer a named tenant, with a `max_new_flows_per_s`."
+++

# worn-out-server: one tenant can keep all the others from one server

Part of it is mended. One host cannot any more. Sixteen or more together still can.

## Why this is still a bug

No system can pass both marked tests: each port that a newcomer gets was refused to somebody earlier, with nobody else asking. But sixteen parties is a choice.
The tier knows its named tenants, and could keep some ports towards each server for every one of them. Nor does the argument show that one host must be enough after a failover.

Lookups that are answered no longer wear a server out at 330 a second, since [their ports are used again](../decisions/queries.md).

## How it showed

One host sent 150,000 DNS queries a second to one resolver, through one instance with one public address. A third of them were refused, and the worker used 0.37 of a core, which is no danger.
But 200 of 200 queries of another tenant to that resolver were refused, and 8 of 200 to another. All 200 connections to a VIP passed.

## Cause

A port is held down towards a server for two minutes after its flow, whoever had it. A few hundred queries a second for each public address use up all the ports towards that one server, though few are in use.

## Fix

Ports towards a server are handed out an eighth at a time, and the last eighth that a flow may have is now rationed. Each host may take a sixteenth of it in each hold-down, or four ports if that is more.
A hold-down does not name its host, so the host holds down one of its numbered rations beside it. In a slot that is over three quarters full, the [shares of ports in use](port-scan.md) do instead. A slot of under 128 ports has too few to ration.

The rations know hosts and not tenants. To ration a [route](port-scan.md) too has not been tried, and would refuse many hosts with ports to spare as a lone one is now.

No fix can give a lone host every port. Take two runs in which one host asks as fast as it can. In the second, another host then asks too. Until then the tier sees the same, so it hands out the same ports, and none comes back within its hold-down:
to end a flow is forbidden, and to reuse its port could give a late answer to the wrong client. So each port that the newcomer gets in the second run was refused to the lone host in the first. Only the size of that reserve can be chosen, and neighbours come before new connections.

## Cost

By arithmetic. A lone host gets a fifth fewer queries a second to one resolver, about 270 for each public address, and an eighth fewer short flows to any other server. Each port of a last eighth costs nine bytes more.

## Tests

- `one_host_that_asks_a_resolver_without_pause_does_not_keep_the_others_from_it` in `crates/flows/tests/slot/shares.rs`
- Expected to fail: `thirty_two_hosts_that_ask_a_resolver_without_pause_do_not_keep_the_others_from_it` and `a_host_that_is_alone_gets_as_many_ports_towards_a_resolver_as_many_hosts_do` in `crates/flows/tests/slot/shares.rs`

## Known issue

A tenant that opens several hundred flows a second for each public address to one server, such as a resolver, from sixteen or more addresses, gets every tenant's new flows to that server refused. For two minutes after an instance's death one address is enough in that instance's slots, for DNS, NTP and pings. Other servers are hardly affected, and open flows not at all. And a host that is a server's only client is refused with ports to spare: it gets a fifth fewer queries than many hosts would, and an eighth fewer other short flows. Limit that tenant upstream, or add public addresses.

## Review

The fix was read: a ration only refuses, and cannot give out a port that is held down. It refuses a lone host with ports to spare, which is now a known issue with a test. It has not been run on the shipped program.

## With named tenants

A [named tenant](../decisions/tenants.md) has one ration, however many hosts it has, so one alone no longer keeps another from a server: `nor_does_it_wear_out_a_resolver_for_another` in
`crates/flows/tests/slot/tenants.rs`. `max_new_flows_per_s` bounds what several can do together. Without quotas sixteen tenants still can, and so can one in the two minutes after an instance's death.
The default tenant is still rationed by host, so both marked tests stay.
