+++
status = "mended"
+++

# late-reply: a reply that came in time is refused after waiting four leases

UDP has since stopped giving way when ports or room run short: see [silent-switch](silent-switch.md).

## How it showed
1,000 DNS answers waited 16 s in a frozen switch. None arrived.

## Cause
That of [long-wait-remap](long-wait-remap.md): their flows had been ended.

## Fix
The same. The simulator's checker no longer excuses such a refusal.

## Cost
The same.

## Tests
`a_reply_that_came_in_time_passes_after_a_minute_in_a_frozen_switch` in `crates/sim/tests/races/remaps.rs`.

On the shipped program all 1,000 answers now arrive after 16 s.

## Review
Only read.
