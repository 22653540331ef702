+++
status = "mended"
+++

# dear-backend-stream: a backend's stray datagram cost a digest for every VIP of the tier

## How it showed

In an independent test the tier had 4,000 forwards, and one host sent 10,000 datagrams a second to a client whose flow had timed out. Of a neighbour's 3,000 timed packets, 5 passed at most.

## Cause

A slot notes for which VIP a backend's stream is, as a digest of that VIP. To renew the note it tried every VIP's digest, for each packet.

## Fix

It tries only the VIPs that this backend has served. Any packet may try eight, and further ones come out of a budget of 500,000 a second for the worker.

## Cost

If a backend has over eight VIPs and the budget is spent, the note may run out. The stream then counts as another VIP's, so its client's next flow gets another backend or another port there.

## Tests

- `a_streams_packet_tries_only_its_backends_vips_and_a_flood_of_them_only_the_first_few` in `crates/flows/tests/slot/neighbours.rs`
