# The evening with a carrier's settings

`harborline-real` has the NAT log, 2,400 named tenants and packets of 346 bytes on average. These runs were on 32 virtual cores of one machine, on fresh seeds, and only `pps` and the length were changed.
So each had 12 million flows, and 400,000 new ones a second. The cut runs last 11 s, and begin their second scale 4.5 s after the first.
**The builds had lost most of the compiler's profile,** which had never been trained on these paths either. The rates are therefore less than a finished build's.

| build | length | Mpps | verdict | ns a packet in instance, switch and runner | idle cores | longest delay of a moved flow, ms | scales, s | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 622be39f, under a profiler | cut | 16 | **invalid:** it carried 7.5, and shed from 43 ms on | 1,592 + 1,531 + 895 | 0 | 10,180 | 7.9, 13.0 | 0.4 |
| c3d42c79, with a wake-up after every sync, under a profiler | cut | 12 | fail: the first scale was not over when the second began | 1,260 + 601 + 487 | 1.6 | 61 | 4.6, 6.3 | 0.4 |
| the same, with no profiler | cut | 10 | pass | 1,260 + 606 + 429 | 7.0 | 45 | 2.3, 1.9 | 0.7 |
| 3feb1075 | whole | 12 | **invalid:** it carried 4.8 | 2,394 + 2,552 + 1,287 | 0 | 21,469 | 17.9, 13.1 | 71, with fill and sweep |
| the same | whole | 10 | **invalid:** it carried 5.7, and shed from 0.55 s on | 2,298 + 2,030 + 926 | 0 | 13,899 | 15.6, 13.6 | 15.7, and 51 with fill and sweep |

**No whole run has passed, at any rate.** Both fell behind while the hypervisor was taking much time, and never caught up. In the second the leader often did not answer. Whether the stolen time alone began that was not traced.
A third, at 10 Mpps, was stopped after a minute and has no result. All of these builds are from before rings got their first pages beforehand, and before the edge took bundles in runs again.

## What stands in the way

**The cores.** At 12 Mpps and at rest they went as follows. Much of this does not shrink with the rate, since it goes with new flows and with turns.

| threads | cores | the largest parts |
| --- | --- | --- |
| workers | 13.7 | 3.8 in the kernel, 1.5 to prefetch flows, and 1.4 for copies in user code |
| switches | 7.6 | 2.9 in the kernel, of which 1.0 copies packets out of sockets |
| the runner | 6.1 | 2.9 in the kernel |
| the NAT logs, with the kernel's threads | 1.7 | [syncs](../decisions/nat-log-syncs.md) |

**A host that falls behind gets slower.** A ring starts again at its first page only when its switch finds it empty. Once the workers are a tick late none is empty, so each switch writes on through its rings' 512 KB, on pages that nothing has touched.
Large packets get there five times as fast. In the first quarter of a second at 16 Mpps, the switches spent 757 of 1,034 ns a packet in the kernel, most of it on those page faults, and the instances' memory, with the rings, went from 165 to 470 bytes a flow.
The tier did not recover when the faults had ended, since [to shed is dear too](../bugs/stays-collapsed.md). A ring that could wrap early would end this, but its reader would have to know a mark for that.
