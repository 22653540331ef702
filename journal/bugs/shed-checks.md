+++
status = "open"
severity = "high"
breaks = ["D17", "D40"]
harm = "wrong answer"
summary = "An overload can take healthy backends out, and move their clients."
when = "The backends' own replies overload the workers, and the VIP has a health check."
effect = "Backends are listed as down, clients lose their affinity, and handshakes are reset."
remedy = "Scale up before the peak."
+++

# shed-checks: an overload took healthy backends out

## How it showed
In an independent test four backends streamed to their clients at about twice the workers' capacity, and answered every check. Within 26 s each was listed as down. All 100 clients of a `client-ip` VIP got another backend, and up to 103 handshakes were reset.

## Cause
The answer to a check is an ordinary packet of the backend, which was the heaviest sender, so it was shed. A timeout was excused only if some packet had waited for half a second, and shedding prevents just that.

## Fix
A check that times out while the tier may be losing its worker's packets should be made again.

## Tests
It has none yet.
