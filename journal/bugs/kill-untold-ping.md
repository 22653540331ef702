+++
status = "mended"
+++

# kill-untold-ping: neither end of a killed ping is told

## How it showed
In an independent test `ferry flow kill` ended 100 running pings, and no host got an error.

## Cause
Notices were made only for TCP and UDP.

## Fix
Each end gets an ICMP error, which quotes an echo request or reply with the identifier that it knows. A flow does not keep sequence numbers, so the quoted one is 0. As with UDP, a host that goes on sending opens a new flow.

## Cost
Two packets for each ping that the tier ends.

## Tests
- `both_ends_of_a_killed_ping_get_an_error_about_their_own_packets` in `crates/flows/tests/slot/selecting.rs`
