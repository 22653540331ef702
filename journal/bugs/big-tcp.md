+++
status = "mended"
+++

# big-tcp: packets of over 64 KiB were dropped

## How it showed

A host with BIG TCP on a virtual link retransmitted up to 3,500 segments of an 8 MB upload. The switch counted `malformed`.

## Cause

A receive buffer had 64 KiB, and such a packet has zero in its length field.

## Fix

A buffer has 512 KiB, which is Linux's limit, and takes memory only where it has been written. The datagram's length stands for the packet's.

## Tests

- `packets_of_big_tcp_are_cut_like_any_other` in `crates/ferry/tests/commands/offload.rs`
- `generated_packets_become_the_very_bytes_that_the_kernel_makes_of_them` in `crates/wire/tests/offload.rs`
