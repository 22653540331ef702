+++
status = "open"
severity = "high"
harm = "lost packets"
summary = "The large tier costs about 5% more than the last release's, so it has less to spare on a busy host."
breaks = ["B3", "B14"]
when = "`harborline` runs on a virtual machine with 32 cores, whose host takes some of their time."
effect = "A scale takes over ten seconds, packets wait for a second or more, and up to 450,000 are shed."
remedy = "Give the tier cores of its own, and some to spare."
+++

# evening-less-steady: the main job has become less steady

## How it showed
In [runs beside the last release](../runs/first-fixes-of-format-10.md#the-main-job), and then in [ten runs of each in turn](../runs/second-fixes-of-format-10.md), which rule out stolen time as the only cause.

## Cause
Not traced. A packet costs at least a tenth more, and the tier has no time to spare. The profile that `make build` optimizes by was stale in those runs, and a function that has changed is built as if there were none. With a new profile it costs 4 to 5% more, and three runs shed nothing.

## Tests
`make evening`, on 32 idle cores.
