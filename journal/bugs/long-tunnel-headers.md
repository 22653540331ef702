+++
status = "mended"
+++

# long-tunnel-headers: a host's own Geneve with long options left with unfinished checksums

Found by reading, while trying a report that tunnels which are not over UDP pass unfinished and uncounted.

## How it showed

That report was the document's mistake. The tier carries only TCP, UDP and ICMP, and on real processes GRE and IP in IP were refused with an ICMP error.
But over a virtual link, a packet inside Geneve with over 100 bytes of options did keep its unfinished checksum.

## Cause

The switch looked for the inner packet only in the first 128 bytes of a datagram's data.

## Fix

It looks at 288, which covers Geneve's longest header and an Ethernet header with two tags.

## Cost

The search by itself took 18 to 25 ns for a datagram of 1,400 bytes, where it had taken 9 to 11, in three runs of each. Only UDP with over 128 bytes of data that comes as plain VXLAN pays that.

## Tests

- `geneve_with_long_options_is_finished_and_tunnels_that_are_not_over_udp_are_refused` in `crates/ferry/tests/commands/offload.rs`
- `generated_packets_become_the_very_bytes_that_the_kernel_makes_of_them` in `crates/wire/tests/offload.rs`
