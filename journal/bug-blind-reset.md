# blind-reset: someone who could not see an idle connection could end it

**Mended.**

## How it showed

One sweep of 32,768 resets at each port. 3 of 8 idle connections were reset at their next packet, 280 s later. Through the kernel's NAT 4 were.

## Cause

Any reset within a window on either side cut the flow's time to four minutes, and one behind the window draws no answer that would undo that.

## Fix

A reset cuts the time only if its number is within the data that is still unacknowledged. An idle connection has none, so a reset must now hit one number in 2³².

Whoever first guesses the windows of both directions in one segment can still make data seem to be in flight. With that guess he could write into the connection itself, which no NAT prevents.

## Cost

If the data before a true reset was lost on the way to the tier, and the receiver does not challenge the reset, the record stays for `tcp_established`. Only reasoned about.

## Tests

- `a_guessed_reset_does_not_end_an_idle_connection` in `crates/flows/tests/slot/tcp.rs`

`a_guessed_reset_ends_nothing` held the old rule in one line, and now expects the longer time. The same sweep again: 0 of 8 were reset.
