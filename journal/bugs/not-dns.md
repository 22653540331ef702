+++
status = "mended"
+++

# not-dns: any UDP at port 53 or 123 was taken for DNS or NTP

## How it showed

An independent test ran sessions of random bytes through a VIP's port 53, as VPNs do, and drained their backend. The next packet of all 20 went to another backend, with no error.

## Cause

The tier counted queries and answers, shortened timeouts and reused ports by the port number alone.

## Fix

One rule: a flow is a lookup only while every packet is a DNS or NTP message, and the first is a query. From any other packet on it is ordinary UDP. NTP is now known by its version, stratum, delay and dispersion too, since its mode alone matched one random packet in eight.

## Cost

Other UDP at those ports keeps its port for `timeouts.udp`. One address carries about 250 such new flows a second to one server, where it carried 1,000 if the server echoed them. Real lookups are unchanged.

## Tests

- `it_stays_with_a_backend_that_drains` in `crates/flows/tests/slot/queries.rs`
- `other_udp_at_ports_53_and_123_lasts_as_long_as_at_any_port` in `crates/flows/tests/slot/queries.rs`
