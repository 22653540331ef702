+++
status = "mended"
+++

# lost-mtu-probe: one lost probe makes a route's MTU too small

## How it showed
In the audit `mixed` at d0d3e2ec, seed 805899 with `--shared-hosts 2 --narrow`. Two restarted instances refused 4,742 packets of 1,446 outer bytes or less on a path of 1,500, in four spells of 1 to 8 s, each while a switch was down.

## Cause
The size in use must be lost four times before it is given up, but each smaller size that is then tried is given up after one loss, and so is each step of the search upwards. An answer that returns through a dead switch is such a loss.

## Fix
One rule for every size: it is ruled out by four lost probes of that size or less. To try each size four times in turn would have made a narrow path lose large packets for longer.
So a search probes the fallback first, and its losses count against the size in use too. A narrow path is found as soon as before, in 4 or 5 s.
To probe the fallback only after the first loss was tried, and lowered the MTU of a wide path that lost three large echoes in four.

The search upwards still halves its range after one loss, but it ends only when one byte more than the MTU is ruled out. If a size that was lost is then answered, all losses are forgotten and the search goes on.
While it runs, the MTU is the largest size that has been answered, as in RFC 8899. On a path that is neither 1,500 nor 1,280 bytes, a lost probe can prolong that by up to 15 s.

## Tests
- `one_lost_probe_does_not_rule_out_a_size` in `crates/protocol/src/next_hop/mtu_search.rs`
- `whichever_probe_is_lost_the_search_ends_at_the_paths_mtu` in `crates/protocol/src/next_hop/mtu_search.rs`
