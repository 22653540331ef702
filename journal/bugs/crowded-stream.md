+++
status = "mended"
+++

# crowded-stream: a flood makes a dead instance's streams reach other tenants

## How it showed
One outside host sent 11,000 datagrams to each slot during an heir's quarantine. Then 1,018 of 2,000 old streams reached other tenants.

## Cause
An heir noted about 8,000 streams a slot, and forgot what did not fit.

## Fix
It notes a stream by its remote end, or by its balanced client, and opens no UDP flow that could be that one. It tells 4,096 apart, 4,096 more by their hosts, and remembers any more in 8,192 groups. So an overflow refuses, and never forgets.

Groups alone were tried first. One simulated run in 9,000 then refused a client whose only fault was to share a group with an orphan.

## Cost
Reasoned. Up to 150 kB a slot. After a death a streaming server may get [no new UDP flows](endless-orphan.md) in the dead owner's slots, where it used to lose one port. A forger who starts in the quarantine, and never stops, keeps any hosts
that he names barred there: see [forged-strays](forged-strays.md). The slot's state has a new field.

## Tests
`a_flood_during_the_quarantine_does_not_let_an_old_stream_reach_a_new_client`, `thousands_of_orphans_bar_no_flow_to_another_host`, `an_orphan_bars_no_flow_to_another_port_of_its_host` and `forged_orphans_do_not_fill_a_successors_memory` in `crates/flows/tests/slot/orphans.rs`.

On the shipped program, with 312 streams in one slot, 11,000 forged datagrams and 59,091 new flows, no packet reached another client.
In the first reproduction, too, none reached another tenant.

## Review
Two audits of earlier builds had failed with `wrongly refused`, and both records were traced. In one a client shared a group with an orphan, which was mended, and the audit still fails that record.
In the other an orphan barred another port of its host, which the audit had come to excuse. Orphans are now told apart by port too, and the audit, the simulator and the judge excuse no more than that.
A second review read that change and found no way to a wrong client or past the bound. On the shipped program, 11,000 forged datagrams again led no stream astray.
