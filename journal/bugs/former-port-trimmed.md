+++
status = "mended"
+++

# former-port-trimmed: another tenant's churn made a draining backend answer from the pool

## How it showed
In an independent test one tenant's backend was left out and drained, while another tenant went through more than 8,192 backends. All 20 of the first one's answers then reached their clients from the NAT pool, and not from the VIP. 1f2b04bf has this bug too.

## Cause
The table remembers 8,192 ports of former backends, and forgot the oldest whoever had it. That ended the port's translated flows, but not its balanced ones.

## Fix
From format 8 on, a draining port is forgotten only if no network has more of them than its own. Its balanced flows are then ended, and both ends are told.

## Cost
A backend that still drains after thousands of later ones of its own network have been left out loses its connections.

What remains is open as [churn-ends-drain](churn-ends-drain.md).

## Tests
- `a_draining_backends_port_is_forgotten_only_for_its_own_networks_churn_and_its_flows_end_with_it` in `crates/flows/tests/slot/former_vips.rs`
