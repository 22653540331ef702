# A side queue for a backlog that comes with its slots

## The problem
When slots leave a worker that was cut off or has died, each switch put all that it had kept for them on the destination's link. The destination's own flows waited behind that:
323 ms in [moved-backlog](../bugs/moved-backlog.md), and up to 103 in [heir-backlog](../bugs/heir-backlog.md).

The least possible delay is what the worker's own load causes, plus the backlog that stands at the worker when a packet comes. That must cover a round trip, or the worker idles.

## The design
A fault's backlog of over a quarter of the destination's window goes into a queue of its own on that link, with the later packets of its slots. The link's own packets go first.

- The side queue fills the link up to a quarter of its window.
- Each packet that joins it lets an older one go within the whole window. So it grows only while the window is full.
- A worker that still has time to spare after 100 ms gets the whole window. A quarter may be less than a far worker's own packets keep in use.
- Nothing is shed from it. It is merged with the link's own packets once it is 500 ms behind a queue that shrinks by 0.15 s a second, before any slot leaves the link, and when the owner is fenced. So the rules for shedding, moves and successors never meet one.

A link gets none if its own packets are already 50 ms old, or if either link has a flood. Nor is it for a [rescue](rescue.md). There the moved flows are the ones that matter, and they cannot pass their own backlog.

## What was tried
All figures are from the simulator. Each is the longest delay of a successor's own packets in the race of heir-backlog, over four moments of death and loads of 41 to 48% for each of two workers. The rows did not all run every load.
Commit 9585f61e has the switches and traces.

| | longest delay |
| --- | --- |
| no side queue | 103 ms |
| half of the window, merged once it outlasts the link's grace | 116 ms |
| the same with a quarter | 110 ms |
| half, merged 2 s later | 69 ms |
| a quarter, merged 500 ms later | 58 ms |
| **the same, and also for backlogs of a quarter to one window** | **48 ms** |
| the same, and the link keeps its ring meanwhile | 48 ms |
| an eighth for both, and the link keeps its ring | 41 ms |

An eighth is 4 ms of work, which is half of a crowded host's tick, so it was not taken. The race of moved-backlog passes with the second row already.

The first version, commit 9123e355, had half of the window, and merged a queue that had had no room for 200 ms. It took 108 ms at 45%, and was left out.

## Wrong guesses
- **That a least share would cure the 108 ms.** It did not. The delay stood at 39 ms until two links merged their side queues, and at 90 just after. At a nearly full worker the links drain one after another, and those that wait must not be taken for stuck.
- **That the link's grace could be reported as it is.** With 25 switches, a link whose own packets waited told the worker that they were seconds early, and was left with a window of 6. They took 85 ms. A link with a side queue now reports its own packets' age without the grace.

## What it costs
`Link` has not grown. A packet that goes straight into a ring pays for one more test of a pointer for each batch, and any other packet for a few. The moved slots' fresh packets wait a little longer than before, since their backlog gives way.

## What is left
- A second move from the destination merges the side queue, and its own packets then wait as they used to.
- It has no race with tenants or floods, and its gain has not been timed on real processes.
