+++
status = "open"
severity = "medium"
breaks = ["D26"]
harm = "security"
summary = "A viewer can exhaust a coordinator's memory."
when = "Somebody with the viewer's token leaves many large requests unfinished."
effect = "The coordinator takes up to 8 GB."
remedy = "Give the viewer's token only to those whom you trust."
mechanism = "Commands, the API and upkeep"
+++

# viewer-memory: a viewer could exhaust a coordinator's memory

## How it showed

In an independent test 100 unfinished requests of 32 MiB with the viewer's token took a coordinator to 3.3 GB.

## Cause

A coordinator keeps each request's body, so that it can pass it to the leader. Every token was allowed the size of the largest configuration.

## Tests

None is written yet.
