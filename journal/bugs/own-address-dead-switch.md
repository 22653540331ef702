+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "After a switch dies, a tenant with its own address and much UDP can open no TCP."
when = "A switch is silent, and the tenant opens thousands of UDP flows a second."
effect = "Its new connections are refused until the switch is given up on."
remedy = "Give it more addresses."
mechanism = "Tenants"
+++

# own-address-dead-switch: after a switch died, a tenant with its own address could open no TCP

## How it showed

In an independent test such a tenant made 3,000 lookups a second. From 21 s after a switch's death nearly all its new connections were refused.

## Cause

While a silent switch keeps idle flows from ending, the last quarter of a slot's ports is kept for TCP. That was applied only to the shared addresses.

## Tests

None is written yet.
