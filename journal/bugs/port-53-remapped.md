+++
status = "mended"
+++

# port-53-remapped: a successor remapped other UDP at ports 53 and 123 in silence

## How it showed

Two independent tests killed the instance of UDP streams to port 53. Those that were silent for over 5 s went on under another port, with no error.

## Cause

A successor refused those ports for `timeouts.dns_ntp`, though such flows last `timeouts.udp`.

## Fix

After `dns_ntp` it admits only real DNS and NTP queries. All else has the quarantine of ordinary UDP, and its servers' packets are noted for as long.

A socket that sends nothing but queries, and sends none in those 5 s, is [another matter](dns-socket-remapped.md). Its packet is the same as a new socket's, which must be admitted by then.

## Cost

After a failover new flows of other UDP at those ports are refused for two minutes, as at any port.

## Tests

- `a_successor_refuses_it_for_as_long_and_takes_lookups_meanwhile` in `crates/flows/tests/slot/queries.rs`
