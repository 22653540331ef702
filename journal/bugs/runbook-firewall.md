+++
status = "mended"
+++

# runbook-firewall: the runbook's firewall gave a false status, and blocked backups

## How it showed

An independent test set up a firewall by the runbook. Both healthy followers were then `critical: out of reach`, commands to a follower failed, and so did `ferry backup`.

## Cause

The runbook opened the API only to operators, and the log only to coordinators. But coordinators pass commands on to each other's API, and a backup reads the log. The leader also took a silent API for a dead coordinator.

## Fix

The table of ports lists everybody who must reach each. If a coordinator's API is silent, the leader tries its other port, and if that answers the status points at the firewall.

## Cost

A frozen coordinator is reported two seconds later.

## Tests

- `a_coordinator_whose_api_alone_is_out_of_reach_is_not_called_dead` in `crates/node/src/coordinator/peers.rs`
