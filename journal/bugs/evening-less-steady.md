+++
status = "open"
severity = "high"
harm = "lost packets"
summary = "A packet costs 7 to 20% more than in the last release, and a large tier on one full machine scales more slowly."
breaks = ["B3", "B14"]
when = "A tier runs near the limit of its cores."
effect = "It has less to spare. On one machine a large scale takes up to seven seconds, and packets are shed if the hypervisor takes much time."
remedy = "Give the tier cores of its own, and some to spare."
+++

# evening-less-steady: the main job has become less steady

## How it showed
In [runs beside the last release](../runs/first-fixes-of-format-10.md#the-main-job), and then in [ten runs of each in turn](../runs/second-fixes-of-format-10.md), which rule out stolen time as the only cause.

## Cause
Not traced. A packet costs at least a tenth more, and the tier has no time to spare. The profile that `make build` optimizes by was stale in those runs, and a function that has changed is built as if there were none. With a new profile it costs 4 to 5% more, and three runs shed nothing.

[After the work on speed](../runs/the-evening-with-a-shorter-tick.md), the large tier is the steadier of the two on a quiet machine. But `eighth` costs 7 to 20% more, and an instance [8% more between hosts](../runs/many-hosts-and-their-network.md). A large scale is paced by idle time, which the shorter tick uses up.

## Tests
`make evening`, on 32 idle cores.
