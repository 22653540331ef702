+++
status = "open"
severity = "low"
breaks = ["B14", "D32"]
harm = "lost packets"
summary = "Once, after a change of leader and two switches' deaths, an instance delayed packets by 886 ms, and seven counted as lost."
when = "Most switches are killed just after a change of leader. It has been seen once."
effect = "One instance's packets wait for most of a second, and a few may be lost."
remedy = "None is needed: it passed by itself."
+++

# lapsed-lease: an instance stood still two seconds after most switches were killed

## How it showed
Once, in the project's own [`audit:udp` at d0d3e2ec](../runs/promise-runs.md). At one instance 943 packets waited for up to 886 ms, and seven more counted as lost.
It began 1.97 s after two switches of three were killed, and 3 s after a change of leader.

## Cause
Not traced. The time fits a lease that neither the leader nor a majority of switches renewed. Whether later changes to leases have mended it is not known.

## Fix
None has been tried.

## Tests
No quick test shows it, since its trigger is not known. `tools/promises/run audit:udp` showed it that once.
