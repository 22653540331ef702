+++
status = "open"
severity = "low"
breaks = ["N31"]
harm = "outage"
summary = "A backend that was left out loses its open connections once thousands of later ones in its network have been left out."
when = "The table holds 8,192 ports of former backends, and the draining backend is the oldest in the network that has the most."
effect = "Its connections are ended, and both ends are told."
remedy = "Keep the backend listed as `draining` until its connections have closed."
+++

# churn-ends-drain: thousands of later backends end a draining backend's connections

## How it showed
A review of the fix for [former-port-trimmed](former-port-trimmed.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The table remembers a fixed number of ports, and forgets one whether or not it still has flows. Those must then end, or their answers would leave from the NAT pool.

## Fix
None has been tried.

## Tests
- Expected to fail: `a_draining_backend_keeps_its_flows_through_its_own_networks_churn` in `crates/flows/tests/slot/former_vips.rs`
