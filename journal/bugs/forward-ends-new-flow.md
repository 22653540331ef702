+++
status = "open"
severity = "low"
breaks = ["D70", "P83"]
harm = "ended flows"
summary = "A flow that opens on a port in the moment in which that port is forwarded is ended, though the command had no `--force`."
when = "A flow opens on a port between the search that a new forward makes and the change itself."
effect = "The flow is ended, and its ends are told."
remedy = "Forward a port before its host uses it to call out."
mechanism = "Configuration"
+++
# forward-ends-new-flow: a flow that opens just as its port is forwarded is ended with no `--force`

## How it showed
It is what was left when [forward-unseen](forward-unseen.md) was mended.
On real processes, with the search held up by a frozen instance, eight of ten commands exited with 0 and ended such a flow.

## Cause
The command searches for flows on the port, and then makes the change. Nothing keeps a flow from opening in between.

## A fix to try
Have the workers reserve the port before the search.

## Tests
- Expected to fail: the case `forward:during-search` in `tools/promises/cases/forwards.py`
