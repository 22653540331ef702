+++
status = "mended"
+++
# covered-port: one VIP's churn of backends barred UDP at unrelated VIPs after every failover

## How it showed
In an independent test one VIP had 2,100 backends come and go at port 8080. Another VIP, which had never changed, had three other hosts at that port. After a death, its new UDP clients in the dead instance's slots were refused for four minutes.

## Cause
To save room, the list of former backends replaced the first VIP's entries by one for any host at that port. Every backend at that port then seemed to have served two VIPs.

## Fix
In format 10 such an entry stands only for the hosts that a Bloom filter has with its VIP. To put them into the filter of backends with unknown VIPs would have put the first VIP's own reused addresses in doubt.

## Cost
Up to 37 kB in the routing table. The filter only fills: after 32,000 backends, one other in 40 at such a port is in doubt. An entry that format 9 made still stands for every host, which is part of [former-backends-overflowed](former-backends-overflowed.md).

## Tests
- `one_vips_churn_puts_no_other_backend_at_its_port_in_doubt` in `crates/wire/src/vip/former_backends/tests.rs`
