+++
status = "open"
severity = "high"
breaks = ["D39", "D45", "D52"]
when = "A partition of some seconds between switches and instances heals."
effect = "In the next second a switch can shed some hundreds of packets, though the load is light. No flow ends."
remedy = "None: senders retransmit."
+++

# shed-after-cut: a switch sheds packets just after a partition has healed

This came with [the window and deadline](../decisions/window-and-deadline.md).

## How it showed
In two of two runs of the audit `mixed`, with `--shared-hosts 2 --narrow`, at about 1,000 packets a second for each worker.

| commit | seed | fault | shed |
| --- | --- | --- | --- |
| 2d9b32af | 13861 | A one-way cut of 2.4 s, with moves running. The machine was crowded. | 91, within 0.5 s of the heal |
| d0d3e2ec | 805899 | A partition of 6.8 s. The audit had its cores to itself. | 615, within a second of the heal |

## Cause
It has not been traced. One guess, from reading: a light backlog fits the window, so all of it is numbered during the cut and none waits. A link whose queue is empty gets no grace. After the heal the numbered backlog is paced,
and fills a window that has shrunk, so new packets wait behind it with only the ordinary deadline.

## Tests
No race shows it yet. `make audit AUDIT="--seed 805899 --shared-hosts 2 --narrow"` has shown it.
