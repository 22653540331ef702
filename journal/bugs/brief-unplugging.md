+++
status = "open"
severity = "medium"
harm = "wrong answer"
summary = "After every switch has lost its link for about a second, the router is taken to be back at once."
breaks = ["B6"]
when = "All switches' links are down for long enough that the router leaves them, and for under a lease, so they stay ready. The router is slow to use them again."
effect = "A UDP flow whose packets were lost meanwhile can get another port with no error."
remedy = "Have the router take a switch up again promptly."
mechanism = "Ports, lookups and their quarantine"
+++

# brief-unplugging: a switch that stays ready through a brief loss of its link counts as a route throughout

This is part of what is left of [slow-take-up](slow-take-up.md).

## How it showed
In an independent test the links were down for 1.4 s. The router left after 1 s, and took 14 s to come back. 183 of 200 DNS sockets got other ports with no error. None did when the links were down for 2 s.

## Cause
`Evidence::handle_word` notes the gap in a switch's answers as a loss, but waits for the router's hold time only after a pause.

## A fix to try
Wait after a gap too. Every stall or cut of a worker would then count as a loss of 33 s. A router with BFD can also leave after a gap that is too short to be noted, so a switch should watch its own link as well.

## Tests
None has been written yet.
