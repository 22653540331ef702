+++
status = "open"
severity = "low"
breaks = ["D17"]
harm = "wrong answer"
summary = "While health checks are being repeated, one good moment can put a silent backend back into service."
when = "The tier may be losing packets, as in an overload or after a dead switch is forgotten, and a backend that is down answers for a moment."
effect = "The backend comes back after one interval of answers, and not two. It then gets new connections until it is taken out again, which took up to 25 s."
remedy = "Drain a backend that flaps."
mechanism = "Balancing and health checks"
+++

# flap-backend: repeated health checks pass together

## How it showed
In an independent test a backend answered for 0.7 s in every 6, and a dead switch was then forgotten. Five to eight checks reached the backend in one good moment, and it was in service for up to 25 s, in two runs of two.
It came with the fix of [shed-checks](shed-checks.md). The fix of [retried-checks](retried-checks.md) covers only failures.

## Cause
Each round's check is repeated by itself, and each repeat that passes counts as one of the two successes in a row.

## Fix
None has been tried. The leader should count one pass for each round.

## Tests
None has been written.
