+++
status = "open"
severity = "medium"
breaks = ["D105"]
harm = "wrong answer"
summary = "A range in `edge.routes` that goes to another customer takes the old one's flows along, if the `mac` and next hop stay or `speaks_for` lists it."
when = "One change gives a range in `edge.routes` to another customer. The route keeps its `mac` and next hop, or the old next hop has the range in `speaks_for`."
effect = "The old customer's servers reach the new customer's hosts."
remedy = "Make each customer a named tenant. Otherwise remove the old route and its `speaks_for` entry in a change of their own first."
mechanism = "Address ranges that change hands"
+++
# next-holder: a range's new holder can get the old holder's flows

## How it showed
An independent test at 2c715550 gave a /24 in `edge.routes` to another customer, with `--force`. 20 of 20 datagrams for the old holder then left by the new holder's route, in three runs of three.
It did so in two ways: with the same `mac` and next hop, and with another of each while the old next hop had the range in `speaks_for`. With another `mac`, or without that entry, none did.

## Cause
Nothing names the owner of a route in `edge.routes`. So the tier [guesses from the `mac` and the next hop](same-mac.md) whether the hosts are the same, and takes `speaks_for` for a gateway that is being replaced. A wrong guess keeps the flows.

By reading, a range that changed hands in format 7 [may be missing from the removed routes](unmended-in-format-7.md), with the same effect. That was not tried.

## A fix to try
End a range's flows whenever a new route takes it over, unless the change says that its hosts are the same. No fix has been tried.

## Tests
- Expected to fail: the case `next-holder:same-mac` in `tools/promises/cases/range_holders.py`
- Expected to fail: the case `next-holder:speaks-for` in `tools/promises/cases/range_holders.py`
