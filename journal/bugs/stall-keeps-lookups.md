+++
status = "mended"
+++

# stall-keeps-lookups: the wait for the router was a long loss, so no lookup gave way in it

It came with the fix of [slow-take-up](slow-take-up.md). 2c715550 does not have it.

## How it showed
In an independent test with the default settings, all switches stood still for 0.8 s and dropped nothing. 25,330 of 97,196 lookups were refused, in three runs of three.

## Cause
A worker noted the 33 s in which the router may have no route as one loss. That is longer than the timeout of DNS, so every lookup was kept whether or not its port was needed.

## Fix
Each switch says when it last had a packet from the edge. Only the part of the wait in which no ready switch had any can be a long loss. The rest is a short one, so its flows give way, and both ends are told.
A quarantine and the guard of a stream now wait for short losses that follow a long one too, so they still last for the whole wait.

In the test above, cut to 62 s, 74,385 of 74,398 lookups were then answered. The rest were on their way as it ended.

## Cost
The clients and servers of the lookups that give way get an ICMP error: 28,890 lookups in that run. A lease's answer has one more time in it.
If all switches stall in every 33 s while packets keep coming, a quarantine now ends after the bound for [short losses](endless-loss.md).

## Tests
- `the_wait_for_the_router_is_a_long_loss_only_while_no_packet_comes` in `crates/protocol/src/age/continuity.rs`
- `a_quarantine_and_a_guard_wait_for_a_short_loss_that_follows_a_long_one` in `crates/flows/src/losses.rs`
