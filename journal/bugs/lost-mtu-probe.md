+++
status = "open"
severity = "medium"
breaks = []
when = "A link towards a next hop drops large packets without ICMP, and one of the instance's probes is lost for another reason, such as a dead switch."
effect = "For up to 30 s, packets that would fit get \"fragmentation needed\". Hosts then use the smaller MTU for some minutes."
remedy = "Set the route's `mtu`."
+++

# lost-mtu-probe: one lost probe makes a route's MTU too small

## How it showed
In the audit `mixed` at d0d3e2ec, seed 805899 with `--shared-hosts 2 --narrow`. Two restarted instances refused 4,742 packets of 1,446 outer bytes or less on a path of 1,500, in four spells of 1 to 8 s, each while a switch was down.

## Cause
The size in use must be lost four times before it is given up, but each smaller size that is then tried is given up after one loss, and so is each step of the search upwards. An answer that returns through a dead switch is such a loss.

## A fix
Try every size four times. That makes the search up to four times as slow, so a path that is really narrow would lose large packets for longer. Probing several sizes at once would avoid that.

## Tests
- Expected to fail: `one_lost_probe_does_not_rule_out_a_size` in `crates/protocol/src/next_hop/mtu_search.rs`
