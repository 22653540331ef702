+++
status = "open"
severity = "medium"
harm = "refusal"
summary = "After every switch has stalled for an instant, new DNS to a busy server can be refused for 20 s."
breaks = ["B16"]
when = "All switches stand still for over half a second, as when their one host does. Lookups to one server use over a quarter or so of its ports."
effect = "Every new lookup to that server is refused, from when its ports run out until 44 s after the stall."
remedy = "Run switches on at least two hosts, or lower `timing.router_hold_time`."
mechanism = "Ports, lookups and their quarantine"
+++

# stall-keeps-lookups: the wait for the router is a long loss, so no lookup gives way in it

It came with the fix of [slow-take-up](slow-take-up.md). 2c715550 does not have it.

## How it showed
In an independent test with the default settings, all switches stood still for 0.8 s and dropped nothing. 25,330 of 97,196 lookups were refused, in three runs of three.

## Cause
`Evidence::review` notes the 33 s in which the router may have no route as one loss. That is longer than the timeout of DNS, so every lookup is kept whether or not its port is needed.

## A fix to try
Note the time after a switch is ready as a short loss. A quarantine must still wait for all of it, which `Losses::lag_of_notes` does not do for a short loss that follows a long one.

## Tests
None has been written yet.
