+++
status = "open"
severity = "low"
breaks = ["D9"]
harm = "security"
summary = "A forger of both ends of a TCP connection who guesses its windows can end it."
when = "An attacker forges both ends of a TCP connection, and guesses both windows."
effect = "The connection ends."
remedy = "Filter forged addresses on both sides of the tier."
+++

# blind-reset: someone who could not see an idle connection could end it

Part of it is mended. 

## What no tier can prevent, and what one could

Whoever has guessed both windows needs no flaw in the tier. He sends one window of data around his guess, in one end's name. The other end accepts that as the next bytes, so he now knows the exact number that it expects, and resets the connection there.
Any system must pass those packets, since it sees the same when the true end sends data and then aborts.

That shows only that a forger can end the connection at its ends. It does not show that the tier must forget a connection that both ends still hold, as it does on the marked test's packets. So this is a bug, and not a limit.

The tier also makes the guess cheaper by a small factor: it goes by the largest window ever offered, on both sides of the true number. To probe both ends before forgetting a record has not been tried.
It would not be enough by itself, since the same forger can move the record's numbers until true segments no longer fit.

A second independent reading agrees that this is no limit. A NAT that never ended a flow for what its segments say, and checked no window, would keep the marked test's connection until its idle timeout. It would pay with ports, which rank below open flows.

## How it showed

One sweep of 32,768 resets at each port. 3 of 8 idle connections were reset at their next packet, 280 s later. Through the kernel's NAT 4 were.

## Cause

Any reset within a window on either side cut the flow's time to four minutes, and one behind the window draws no answer that would undo that.

## Fix

A reset cuts the time only if its number is within the data that is still unacknowledged. An idle connection has none, so a reset must now hit one number in 2³².

Whoever guessed the windows of both directions in one segment could still make data seem to be in flight, or send the second FIN of a half-closed connection. But such a segment leaves a *gap*, unless it hits one number in 2³².
So until the other end has acknowledged all, no reset or FIN behind a gap cuts the time.

A forger of *both* ends can acknowledge his own guess. No fix was found for that: the tier sees the same packets when a true segment was overtaken and then acknowledged. With such a guess he could also write into
the connection itself, which no NAT prevents.

## Cost

If a segment before a true reset or the second FIN was lost or overtaken on the way to the tier, and the other end then says nothing, the record stays for `tcp_established`. Each segment takes a few more instructions. Both were only reasoned about.

## Tests

- `a_guessed_reset_does_not_end_an_idle_connection` in `crates/flows/tests/slot/tcp.rs`
- `a_guessed_segment_and_a_guessed_reset_do_not_end_an_idle_connection` in `crates/flows/tests/slot/tcp.rs`
- `a_guessed_fin_does_not_end_a_half_closed_connection` in `crates/flows/tests/slot/tcp.rs`
- `a_reset_after_data_cuts_the_time_again_once_a_gap_has_been_acknowledged` in `crates/flows/tests/slot/tcp.rs`
- `nor_do_guessed_segments_from_both_sides_end_an_idle_connection` in `crates/flows/tests/slot/tcp.rs`, expected to fail

`a_guessed_reset_ends_nothing` held the old rule in one line, and now expects the longer time. The same sweep again: 0 of 8 were reset.

## Known issue

Someone who can forge the addresses of both ends of a TCP connection, each from its own side of the tier, and knows its ports, can end it if he guesses the windows of both its directions in one segment. By arithmetic that takes some 200,000 tries with windows of 8 MB, and 2 billion with 64 KB. Someone who is only outside the tier cannot.

## Review

The edited test is as strict as it was. The rule about gaps was read for a way round it from one side, and none was found: only the other end clears a gap. Probes, keep-alives and plain resends leave none.
A transfer that loses one segment keeps its gap until nothing is in flight, so its sender's abort often pays the cost above.
