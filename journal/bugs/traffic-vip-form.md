+++
status = "mended"
+++

# traffic-vip-form: `ferry traffic --vip` rejected the form that it prints

## How it showed
An independent test pasted `198.51.100.1:7000/udp` from its output.

## Cause
It took a bare address and port.

## Fix
It takes a VIP as the other commands do.

## Cost
None.

## Tests
- `a_trace_gives_the_reason_that_a_packet_is_then_counted_under` in `crates/ferry/tests/commands/watching/tracing.rs`
