+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "With about 200 switches on UDP, a move can take a few milliseconds over 50."
when = "A tier of about 200 switches uses UDP, its datagrams queue for over 2 ms, and a hold lasts until its deadline."
effect = "Some packets of the moving slots take a few milliseconds over 50."
remedy = "Have the next hops answer pings. Or set `timing.linger` to 8 ms, if the nodes have CPU to spare."
+++

# long-linger: a hold comes on top of a doubled linger

## How it showed
A review added 16 ms of linger to a hold of 30 ms, and then tried it in the simulator, with 200 switches and a next hop that answers no ping. Each figure is the longest delay in four scales.

| | default `linger` | set to 8 ms |
| --- | --- | --- |
| idle workers | 30.1 ms | 30.1 |
| a worker that is 80% busy | 37.6 | 34.8 |
| the same on half a core | 48.3 | 42.4 |
| datagrams that take up to 5 ms | 51.1 | 44.4 |

## Cause
A node whose input queues asks for twice the default `linger` (`link/batching.rs`), and a switch takes four times if its input [waits for over 34 ms](../decisions/full-hosts.md#review). The 30 ms of a hold were chosen when that was 8 ms at most, and they count from the start of the hold, not from a packet's arrival.

## What a fix must keep
To give up the longer linger during moves is no cure. It is needed most in a scale, and without it `harborline-udp` [shed millions of packets](../decisions/udp-between-hosts.md).
A source could ask for the short gap only just before a hold, but its acknowledgements are up to 64 ms apart, and a switch that is short of CPU doubles the gap by itself. Neither was tried.
To keep the short gap only while a next hop is silent would pass the test below, but would leave the holds that a lost ping or a dead destination prolongs.

## Tests
`a_worker_that_is_short_of_cpu_delays_no_packet_by_over_50_ms_in_a_move` in `crates/sim/tests/races/rings.rs` is expected to fail.
