# blind-reset: someone who could not see an idle connection could end it

**Partly mended.**

## How it showed

One sweep of 32,768 resets at each port. 3 of 8 idle connections were reset at their next packet, 280 s later. Through the kernel's NAT 4 were.

## Cause

Any reset within a window on either side cut the flow's time to four minutes, and one behind the window draws no answer that would undo that.

## Fix

A reset cuts the time only if its number is within the data that is still unacknowledged. An idle connection has none, so a reset must now hit one number in 2³².

Whoever first guesses the windows of both directions in one segment can still make data seem to be in flight. With that guess he could write into the connection itself, which no NAT prevents.
He can then also [forge a handshake](bug-forged-handshake.md) over it. To let no inexact reset cut the time would keep many ended connections for two hours, and was not tried.

## Cost

If the data before a true reset was lost on the way to the tier, and the receiver does not challenge the reset, the record stays for `tcp_established`. Only reasoned about.

## Tests

- `a_guessed_reset_does_not_end_an_idle_connection` in `crates/flows/tests/slot/tcp.rs`
- `a_guessed_segment_and_a_guessed_reset_do_not_end_an_idle_connection` in `crates/flows/tests/slot/tcp.rs`, expected to fail

`a_guessed_reset_ends_nothing` held the old rule in one line, and now expects the longer time. The same sweep again: 0 of 8 were reset.

## Known issue

Someone who can forge a far end's address, and knows a TCP connection's ports, can still have it forgotten after four idle minutes, if he first guesses the windows of both its directions in one segment. By arithmetic that takes some 200,000 packets with windows of 8 MB, and 2 billion with 64 KB. Keep-alives more often than `timeouts.tcp_transitory` prevent it, unless he can forge the other end too.

## Review

The edited test is as strict as it was. The remainder that the fix names was shown by a test, so this is no longer called mended.
