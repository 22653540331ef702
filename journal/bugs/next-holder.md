+++
status = "open"
severity = "medium"
breaks = ["D105", "P69"]
harm = "wrong answer"
summary = "A range in `edge.routes` that goes to another customer takes the old one's flows along, if its `mac` and next hop stay."
when = "One change gives a range in `edge.routes` to another customer. The range keeps its `mac` and next hop."
effect = "The old customer's servers reach the new customer's hosts."
remedy = "Make each customer a named tenant. Otherwise remove the old route in a change of their own first."
mechanism = "Address ranges that change hands"
+++
# next-holder: a range's new holder can get the old holder's flows

## How it showed
An independent test at 2c715550 gave a /24 in `edge.routes` to another customer, with `--force`. 20 of 20 datagrams for the old holder then left by the new holder's route, in three runs of three.
It did so in two ways: with the same `mac` and next hop, and with another of each while the old next hop had the range in `speaks_for`. With another `mac`, or without that entry, none did.

## Cause
Nothing names the owner of a route in `edge.routes`. So the tier [guesses from the `mac` and the next hop](same-mac.md) whether the hosts are the same, and takes `speaks_for` for a gateway that is being replaced. A wrong guess keeps the flows.

By reading, a range that changed hands in format 7 [may be missing from the removed routes](unmended-in-format-7.md), with the same effect. That was not tried.

## Fix
The second way is mended. An entry in `speaks_for` keeps flows only if the same change adds it, as the runbook has always asked. With an older entry the change needs `--force`.
The leader then logs two configurations in one batch, of which the first has no route to those hosts. Every build ends their flows for that, so the fix needs no new format.

## Cost
A migration whose entry was added in an earlier change is refused, until the change has one more entry for those hosts. The refusal says so.

## What is left, and why it may be a limit
The same was built for the first way: a range that went to a narrower or a wider route lost its flows, though its gateway stayed. It was taken out again. The documents promise that such flows go on, three tests in `crates/protocol/tests/rules/first_steps.rs` demand it,
and it is how an operator keeps hosts out of a named tenant's range, or names their sender after a removal.

Take two runs with the same commands and the same packets. In one the customer stays, and in the other a new one has been connected behind the same gateway. No node can tell them apart, so the flows end in both or in neither.
The range may even change hands with no change of its route, and then there is no moment at which they could end.

An independent reading accepts this for a range whose route does not change, but the entry is about one whose route does. There the operator knows which run it is, and is at the keyboard.
The change could be refused until the command says whether the flows are to go on. So this stays a bug.

## Tests
- `an_old_entry_in_speaks_for_keeps_no_flows_for_a_ranges_next_holder` in `crates/protocol/tests/rules/gateways.rs`
- The case `next-holder:speaks-for` in `tools/promises/cases/range_holders.py`
- Expected to fail: the case `next-holder:same-mac` in `tools/promises/cases/range_holders.py`
