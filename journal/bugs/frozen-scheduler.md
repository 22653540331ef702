+++
status = "open"
severity = "medium"
breaks = ["N134"]
harm = "lost packets"
summary = "Threads stay pinned while `ferry scheduler` is frozen."
when = "The scheduler stands still while two busy threads are on one core."
effect = "Packets are shed until it runs again or ends."
remedy = "Kill the scheduler."
+++

# frozen-scheduler: threads stayed pinned while their scheduler was frozen or exiting

## How it showed
An independent test stopped `ferry scheduler` while two busy workers were on one core. They stayed there, and 16 to 51% of the packets were shed until it ran again. After a SIGTERM on a full host, threads stayed pinned for up to 2.7 s.

## Cause
A thread took its own cores back only when the scheduler's socket closed. A frozen process closes nothing, and one that exits must first find a core for each of its idle threads.

## Fix
The pin should be a lease, which the scheduler renews in each thread's page.

## Tests
It has none yet.
