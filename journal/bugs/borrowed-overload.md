+++
status = "mended"
+++

# borrowed-overload: a destination's own packets were shed for its source's overload

## How it showed
The scenario `rescue-small` shed one packet with no overloaded worker, 0.1 s after its scale, on a host that stole time. The report was not kept. A reading of the code found this cause, and [short-stalls](short-stalls.md) is another that fits.

## Cause
A link that was handed waiting packets took the time of their source's overload for its own. Every packet that was already waiting there could then be shed as soon as the destination had been busy for 10 ms, and after a wait of only 56.
Since [moved-overload](moved-overload.md) was mended, more packets wait there.

## Fix
Each packet that moves is marked if it has waited for an overloaded worker. The source's overload counts only for those.

## Cost
One byte for each waiting packet.

## Tests
`a_sources_overload_sheds_none_of_the_destinations_own_packets` in `crates/protocol/src/overload/admission.rs`.
