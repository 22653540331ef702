+++
status = "requirement"
severity = "medium"
breaks = ["D104"]
harm = "refusal"
summary = "While a sync of the NAT log takes over a second, new NAT flows are refused."
when = "The NAT log is on, and its disk takes over a second for a sync. In an upgrade from format 8, that begins to matter with the first new instance."
effect = "The new instances refuse the NAT flows that open during the stall. Each client gets a reset or an ICMP error, and open flows go on."
remedy = "Give the NAT log a disk of its own, or set `FERRY_NAT_LOG_WAIT=false`."
mechanism = "The NAT log"
+++

# missing-in-upgrade: an upgraded instance refuses new flows while its NAT log's disk stalls

## Why it is a requirement
This is not mended. A flow may not leave before its line is on the disk, so with a stalled disk it must wait or be refused. An ordinary disk syncs in milliseconds.
`ferry status`, the instance's log and `ferry_worker_nat_log_stalled` all say when it has not.

## How it showed
`tools/promises/run nat-log:upgrade`, from ad4df48b, failed its first run and held in the next five. Of 36,846 packets, 1,773 did not come out, and the run took about two seconds longer than the others.
Compilers were sharing the disk and the cores. That run recorded neither refusals nor the syncs' times, so its cause is inferred from the runs below.

## Cause
At first the two figures did not seem to fit: 1,773 packets are one second of new flows, and not two. But only an upgraded instance refuses. While one of the two that serve is old, a stall of two seconds costs one second's flows.

| runs, at c7a89452 | packets that did not come out | of those, with no refusal |
| --- | --- | --- |
| The case as it is, twelve times, with over 100 runnable threads on 32 cores | 0 of 316,335 | 0 |
| With one stall of 2.2 s, while one old and one new instance serve | 1,866 of 30,435 | 0 |
| With one stall of 1.1 s, when all are new | 1,885 of 30,270 | 0 |
| With one stall of 2.2 s, while the only new instance is a spare | 0 of 29,814 | 0 |
| `medley:upgrade-with-stalls`, with 16 stalls of 0.3 to 2.1 s | Those of 1,651 new flows, all opened during a stall | 0 |

## Tests
- `medley:upgrade-with-stalls` in `tools/promises/cases/medley.py` shows the refusals. It fails if a packet is lost in silence, if an open flow ends, or if a flow is refused outside a stall.
