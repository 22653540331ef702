+++
status = "mended"
+++

# martian-error: an ICMP error from a martian address reached tenants

Found by an independent test, as a lead.

## How it showed

An error about a tenant's flow came from outside with a source such as 127.0.0.1 or 169.254.169.254, and reached the tenant with that source.

## Cause

A switch judges an error by the packet that it quotes, since a router on an unnumbered link has only such an address to send from. The worker then replaced a martian source only in IPv6.

## Fix

It does so in IPv4 too: the error passes in the name of the flow's far end. To drop it would have broken path MTU discovery behind such routers.

## Cost

A traceroute shows the far end's address for such a hop.

## Tests

- `an_error_from_a_martian_address_passes_in_the_name_of_the_flows_far_end` in `crates/flows/tests/slot/icmp.rs`
