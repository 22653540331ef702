+++
status = "open"
severity = "low"
breaks = ["D43"]
harm = "delay"
summary = "A failover can take 5.3 s if the leader is cut off from the nodes just before it would fence the dead instance."
when = "An instance dies, and just under two seconds later the leader loses the nodes and keeps the log."
effect = "The dead instance's connections are reset after up to 5.3 s, and not within five."
remedy = "None is needed."
mechanism = "Failover and leases"
+++
# leader-cut-before-fence: a failover takes over five seconds if the leader is cut off just before the fence

## How it showed
Simulated seed 2790000009397000334 had a late successor at 2c715550, and an independent test repeated that on real processes. An instance died, and 1.8 to 1.95 s later the leader lost the nodes and kept the log.
The first reset came after 5.00 to 5.33 s in 16 tiers. With no cut it took 2.2 to 2.4 s.

## Cause
`Expiry::is_due` in `crates/protocol/src/coordinator/detector/expiry.rs` waits 2.2 s from the old leader's last write, and a leader that is cut off goes on writing until it yields.

## A fix to try
Have each write name the workers that its leader no longer renews, and count from the first such write.

## Tests
- Expected to fail: the case `leader:cut-before-fence` in `tools/promises/cases/leader_changes.py`

It is close to its limit, and tries four tiers. In its first run three of them took 5.04 to 5.08 s, and one 4.53 s.
