+++
status = "open"
severity = "low"
breaks = ["N134"]
harm = "delay"
summary = "Links keep returning to a multiplexer or a relay that loses their datagrams."
when = "A firewall or a narrow path drops what the multiplexer sends, and not what the switches send."
effect = "Packets are up to half a second late for as long as that lasts, or 4 s if only long datagrams are dropped. None is lost."
remedy = "Let the multiplexer's port through, or stop the multiplexer."
+++

# cut-multiplexer: links keep returning to a multiplexer that loses their datagrams

## How it showed
An independent test ran 26 switches by UDP at 150,000 packets a second. With the multiplexer's source port dropped, packets kept being delayed by up to 485 ms. With only its datagrams of over 1,500 bytes dropped, they waited 3 to 4 s.

## Cause
A link bypasses the multiplexer and its relay for a moment after a retransmit, and for two leases after a silence. It then tries them again with real packets, and each loss halves its window. Path probes never take that way.

## Fix
None has been tried. A link should go back only once a probe of full size has come through that way.

## Tests
`a_link_does_not_go_back_to_a_relay_that_still_loses_its_packets` in `crates/protocol/tests/backlog.rs` is expected to fail.
