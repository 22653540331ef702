+++
status = "mended"
+++

# backend-stream: a backend's stream passed under another VIP's address

## How it showed
By reading, and then in the tests below. A UDP flow at a VIP timed out, the same client port reached the same backend through another VIP, and the backend resumed its old stream.
The client got it as the second VIP's. That is a wrong answer: D1 promises the right addresses, and D12 that a stream to a flow that has timed out is refused.

## Cause
A backend's packet names no VIP. Only translated flows and orphans were remembered as streams.

## Fix
A slot remembers the client, backend and VIP of a balanced UDP flow for one timeout after its end, and after each packet of its stream. Meanwhile that client's UDP at any other VIP gets another backend. Its own VIP is not affected, nor is TCP.

As with translated flows, DNS and NTP have no streams, and a backend that has been silent for two timeouts is forgotten.

## Cost
27 bytes for each such flow for one timeout, which move with the slot. Each packet of such a stream costs a look for every VIP. The time was not measured.
If the second VIP has no other backend, its client is refused as `backend_clash` for that much longer.

## Tests
In `crates/flows/tests/slot/streams.rs`: `a_backends_stream_passes_under_no_other_vips_address` and `a_backends_stream_bars_only_udp_at_other_vips_and_only_until_it_has_been_silent_for_a_timeout`. It was not run on the shipped program.

## Review
An independent review read it for moves, heirs and a lagging watermark, and found no fault. It added two tests, beside the others.
A flood of new sources for twenty timeouts made a slot's copy 46% larger than its flows alone, and no more. DNS at two VIPs still shares a single backend.
