+++
status = "open"
severity = "high"
harm = "lost packets"
summary = "The large tier passed two runs of six where the last release passed four of four. Stolen time may be why, but that has not been shown."
breaks = ["B3", "B14"]
when = "`harborline` runs on a virtual machine with 32 cores, whose host takes some of their time."
effect = "A scale takes over ten seconds, packets wait for a second or more, and up to 270,000 are shed."
remedy = "Give the tier cores of its own, and some to spare."
+++

# evening-less-steady: the main job may have become less steady

## How it showed
In [runs beside the last release](../runs/first-fixes-of-format-10.md#the-main-job). The runs that passed cost as much as the release's.

## Cause
Not traced. It may be [full-rate](full-rate.md) on a host that was busier in those minutes, since the one failure whose stolen time was noted had 49 s. Or it came with a fix. The scheduler's lease is not needed for it.

The next step is to run the two builds in turn, ten times each, and note the stolen time of every run.

## Tests
`make evening`, on 32 idle cores.
