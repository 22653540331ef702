# forged-icmp: any host that can send ICMP to an instance makes it drop other tenants' packets

**Mended.**

## How it showed
A third address said "port unreachable" about the path to a healthy next hop, 420,000 times in a second. 864 of that second's 10,000 packets were lost.

## Cause
A path's socket was connected, so each error failed its next call. The worker tried once more, and then dropped the run.

## Fix
The socket is not connected. The second try and the reopening are gone too.

## Cost
The kernel looks up a route for each run, which was not measured. It also picks a transmit queue for each run, and with XPS that goes by the core. So a worker that changes cores while the card
still has its packets could reorder them, which `--cores` rules out. That is from reading the kernel: loopback has one queue.

## Tests
- `an_icmp_error_before_every_call_loses_nothing` in `crates/node/src/sys/udp.rs`.
- In `make links`: `icmp_errors_about_a_path_lose_none_of_its_packets` in `crates/ferry/tests/links.rs`.

That is the first reproduction. Run again, 447,894 errors lost none of 20,572 packets.
