# A side queue for a backlog that comes with its slots

**It is built, and is not in the tree.** The code is commit 9123e355, and 48ee0e25 adds switches and traces.

## The problem
When slots leave a worker that was cut off or has died, each switch puts all that it has kept for them on the destination's link. The destination's own flows wait behind that:
323 ms in [moved-backlog](../bugs/moved-backlog.md), and about 60 in [heir-backlog](../bugs/heir-backlog.md).

## The design
A fault's backlog that exceeds the destination's window goes into a queue of its own on that link, with the later packets of its slots. The link's own packets go first, and the side queue fills up to half of the window.
Nothing is shed from it. It is merged with the link's own packets if it grows by a window, if it has had no room for 200 ms, or before any slot leaves the link. So the rules for successors and for shedding never meet one.

It is not for a [rescue](rescue.md). There the moved flows are the ones that matter, and they cannot pass their own backlog.

## What it gained
All figures are from the simulator, one run each.

| | without | with |
| --- | --- | --- |
| the race of moved-backlog | 323 ms | under 50, on both transports |
| a successor whose first words are lost, with each worker 37% busy | 57 ms | under 50 |
| the same at 43 and 44% | not run | 27 and 29 ms |
| the same at 45% | not run | 108 ms |

No other race changed its verdict by it. Of the 2,000 overload seeds of the samples, three failed by a fault of the coordinators that has since been mended, and one delayed a packet by 50.6 ms in a move with no answer from its next hop.

## Why it was left out
At 45% the successor is nearly full. Its own packets then keep over half of the window in use, so two of its three links had no room for 200 ms, and merged their side queues. The delay was longer than any that has been seen without one.

## What it lacks
- A side queue should keep a least share of the window, and be merged only if it grows. That is the likely cure for the 108 ms.
- `Life::follow` numbers what waits for a fenced owner only if the ordinary queue has packets. It should ask `Link::has_waiting`.
- It does nothing for [merged-backlogs](../bugs/merged-backlogs.md), which needs the numbered packets of several links in order of arrival.
- It has no race with tenants, floods or a second move, and has not been timed on real processes. It adds a test of a pointer to each packet that does not go straight into a ring.
