+++
status = "mended"
+++

# lost-forward: in a large tier, a held packet whose forward was lost came up to 91 ms late

## How it showed
A source's forward is lost as it releases, and the flip is late. With 200 switches the packet took 64 ms on UDP and 91 ms on rings. With 50 it took 53 ms on rings.

## Cause
Every wait before a resend grew with the tier. On rings the packet was parked for as long as a flip takes. On UDP nothing is sent again until its mark is echoed, which took up to 64 ms,
and the back-off then went from 20 ms to 60.

## Fix
One rule for both: a packet that a worker has held or forwarded is sent again after 42 ms, whatever the tier's size and the back-off. A worker says within an eighth of its usual
delay that it has set a packet aside, so the mark has been echoed by then.

That covers one loss in a hold of the default length. A resend that is lost too is a fault on the path.

## Cost
By reasoning, not measured. In a large tier on UDP a source sends up to eight times as many acknowledgements while it holds or forwards. On rings, packets whose flip takes over 42 ms
are sent again by datagram, though their forward arrived as a rule. The destination drops those as duplicates.
That has since been measured, and is one reason why [half of the full rate](full-rate.md) fails.

## Tests
`a_lost_forward_is_made_good_within_the_bound_in_a_large_tier` in `crates/sim/tests/races/delays.rs` is the first reproduction, with 50, 100 and 200 switches on both transports. It passes.

## Review
An independent review lost the forward under steady traffic that began at seven points of the hold, with 3 to 200 switches, both deadlines and both transports. No packet took over 43 ms.
