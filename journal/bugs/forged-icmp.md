+++
status = "mended"
+++

# forged-icmp: any host that can send ICMP to an instance makes it drop other tenants' packets

## How it showed
A third address said "port unreachable" about the path to a healthy next hop, 420,000 times in a second. 864 of that second's 10,000 packets were lost.

## Cause
A path's socket was connected, so each error failed its next call. The worker tried once more, and then dropped the run.

## Fix
The socket is not connected to its next hop. The second try and the reopening are gone too.

## Cost
The kernel looks up a route for each run, which was not measured. The fix brought [changed-core](changed-core.md), of which a part is open.

## Tests
- `an_icmp_error_before_every_call_loses_nothing` in `crates/node/src/sys/udp.rs`.
- In `make links`: `icmp_errors_about_a_path_lose_none_of_its_packets` in `crates/ferry/tests/links.rs`.

That is the first reproduction. Run again, 447,894 errors lost none of 20,572 packets.

## Review
An independent review gave a device a transmit queue for each core, and saw an unconnected socket reorder. The flood of errors, run again with the fix for that, lost nothing.
