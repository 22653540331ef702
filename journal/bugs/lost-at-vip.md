+++
status = "open"
severity = "medium"
breaks = ["B8"]
harm = "lost packets"
summary = "Under faults, audits have lost a few UDP packets to a VIP that no switch shed."
when = "Nodes fail and slots move under load. The exact trigger is not known."
effect = "Up to 20 packets in five minutes neither come out nor are refused in time."
remedy = "None is known."
+++

# lost-at-vip: audits lose a few UDP packets to a VIP, which no switch shed

## How it showed
In an independent run of the project's check at 1f2b04bf, on 29 cores that ran nothing else. `audit:udp` (seed 714755) lost 20 packets, and `audit:mixed` (seed 604405) lost 3. Neither shed any.
The four that the reports show were all UDP from a client to the VIP 198.51.100.1:80.

## Cause
Not traced for those two runs. Six of nine other audits of that commit, with a development build on two to four cores, counted packets as lost that had in fact been refused late.
The refusal had waited behind [a switch's backlog](slow-backlog.md) for longer than the 500 ms that the audit allows. These may be the same. Until a record shows that, they count as lost.

## Fix
None is in this tree.

## Tests
No quick test shows it, since its cause is not known. `tools/promises/run audit:udp audit:mixed` has shown it, in five minutes each.
