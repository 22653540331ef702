+++
status = "open"
severity = "low"
breaks = []
harm = "wrong answer"
summary = "A few messages mislead: the status can blame next hops for an instance's own firewall, or list one death as two failovers."
when = "An instance's firewall drops its own port, an instance with several workers dies, or `--log-cert` is of X.509 version 1."
effect = "The status or the error names the wrong cause, or counts one event twice."
remedy = "Check the instance's own firewall first. Issue certificates of version 3."
mechanism = "Commands, the API and upkeep"
+++
# misleading-diagnoses: some messages point at the wrong cause

## How it showed
Independent tests at 2c715550 saw each of these once.

- An instance's own firewall dropped UDP port 7200. Its unit said `ready`, and the status pointed at every next hop's firewall.
- One death of an instance with two workers was listed as two failovers.
- `--log-cert` refused an X.509 certificate of version 1, which `openssl x509 -req` had made and etcd 3.4 accepts. The error blamed `--log-key`.
- ad4df48b and 2c715550 both print `ferry 0.2.0`.

## Cause
They have not been traced.

## Tests
None has been written yet.
