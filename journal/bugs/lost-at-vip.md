+++
status = "open"
severity = "medium"
breaks = ["B8"]
harm = "lost packets"
summary = "Under faults, audits find a few UDP packets of a VIP's flows that are refused too late, or are lost for an unknown reason."
when = "Nodes fail and slots move under load, and a backend sends to a flow that has expired."
effect = "Up to about 130 packets in an audit neither come out nor are refused in time. All that were looked up were refused late, but a later audit lost 16 that have not been traced."
remedy = "Give each node its own cores."
+++

# lost-at-vip: audits count a few UDP packets of a VIP's flows as lost, which were refused late

## How it showed
In an independent run of the project's check at 1f2b04bf, on 29 cores that ran nothing else. `audit:udp` (seed 714755) lost 20 packets, and `audit:mixed` (seed 604405) lost 3. Neither shed any.
The four that the reports show were all UDP of a flow to the VIP 198.51.100.1:80.

## Cause
The records of those two runs were not kept. Seed 714755 was run again with ad4df48b on three cores, and counted 15 as lost. None was: each has a refusal of its own in the record.

Each was a backend's packet for a flow that had expired. The report names a flow by its client and its VIP, whichever end sent the packet, which is why they seemed to be packets to a VIP.
The audit gives a refusal 50 ms, or 500 ms after a fault has mended, and called the packet lost after that. It holds a packet that passes to no such bound while a fault is on its path, or a node waits for a core.

| packets | why the refusal was late | the packets that passed the same way at that moment |
| --- | --- | --- |
| 12 | They waited in a switch that was cut off for 6.9 s. Such a backlog [takes 575 ms to leave](slow-backlog.md), and the refusals came 2 to 161 ms too late. | About as late. |
| 3 | The switch or the instance waited for a core. They were refused after 59 to 63 ms. | Took up to 60 to 70 ms. |

The first of those is in the seed's own draws, so it would happen on idle cores too.

## Fix
The audit reports such a packet as `refused late`, which fails it just the same. It does so only if every missing packet of that flow and direction has a later refusal of its own, since a refusal does not name its packet.
One of the 15 shares its flow with other missing packets, and is still called lost. The delay itself stays open, as [slow-backlog](slow-backlog.md).

## Cost
None. The product has not changed, and the audit still fails, so this stays open.

With that change in, `audit:mixed` still [counted 16 packets as lost](../runs/last-check-of-format-9.md) at c4185edd. They have not been traced.

## Tests
- `TestAPacketIsRefusedLateAndNotLostOnlyIfEveryMissingOneHasARefusal` in `audit/check/packets_test.go`
