+++
status = "open"
severity = "low"
breaks = ["D65", "N63"]
harm = "outage"
summary = "If one worker of an instance hangs, SIGTERM does not end that instance, and a key rotation cannot finish."
when = "One worker's thread hangs, and the instance's others go on."
effect = "The instance drains on SIGTERM but does not exit, and a rotation waits for it. `ferry forget --instance` is accepted though the worker could wake."
remedy = "Drain the instance, and then kill it."
mechanism = "Commands, the API and upkeep"
+++
# hung-worker: one hung worker keeps its instance from exiting, and stops a key rotation

## How it showed
An independent test at 2c715550 stopped one of an instance's two workers, which was failed over. The other's flows were safe. But SIGTERM had not ended the emptied process after 30 s, and a rotation stopped with "Copy the files to them", even with `--skip`. That was two runs of two.
`ferry forget --instance` was also accepted, though the leader heard that very process, whose hung worker [could still wake](woken-owner.md).

## Cause
The exit and the rotation each wait for every worker of a process, whether or not it has been fenced. This is from reading.

## A fix to try
Leave a fenced worker out of both. Refuse to forget an instance whose process is heard.

## Tests
- Expected to fail: the case `hung-worker` in `tools/promises/cases/hung_worker.py`
