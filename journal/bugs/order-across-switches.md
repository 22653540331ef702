+++
status = "limit"
severity = "low"
breaks = ["B9"]
harm = "reordering"
summary = "One flow's packets can be reordered if they enter by different switches."
when = "One flow's packets enter by different switches."
effect = "They can leave out of order."
remedy = "Have the router choose switches by flow, as ECMP does."
+++

# order-across-switches: a flow's packets keep their order for each switch, and not across switches

## Why it is a limit
This is not mended. Let a flow's packet 1 enter switch 0, which freezes at once, and packet 2 enter switch 1 just after. In a second run, switch 0 dies with nothing in it, and only packet 2 is sent.
The rest of the tier sees the same in both. In the second run it must send packet 2 within some bounded time, or one dead switch would stop every flow. If switch 0 wakes after that time in the first run, packet 1 is reordered or lost.

To wait for a shorter time would only move that line, and would add the wait to every packet whenever one switch of 200 is late. A router that chooses switches by flow, as ECMP does, meets this only as it moves a flow to another switch.

## How it showed
A flow's packets took three switches in turn, 2 ms apart. On quiet cores none of 143,000 was overtaken. On busy ones 3 to 8 of 20,000 were at rest, and 16 to 32 during rescales.

## Cause
Each switch numbers its own packets, and a worker knows no order between two switches' numbers.

## Fix
None was tried, since none can be whole. Two packets that reach two hosts have no order that the tier can see: the hosts' clocks differ by more than packets are apart, and the router's links to them may have swapped the two already.
Even with perfect clocks, a worker could send a packet only once *every* switch had said that it has no older one. Every packet would then wait for the slowest of 200 switches,
and one frozen switch would stop all flows. A bound on that wait brings the bug back.

A part could be mended: what a hold has gathered from several switches could leave by its age, if stamps were finer than their 134 ms.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_flow_that_changes_switches_keeps_its_order` in `crates/protocol/tests/rules/ingress.rs`.

## Known issue
A flow's packets that enter by different switches may leave out of order, by as much as one switch is later than the other. Have the router choose a switch by each flow's addresses and ports, as ECMP does: this then happens only as it moves a flow to another switch.

## Review
An independent review only read the argument and the test, and found no fault in them.

## The conditions in full
A flow's packets that enter by different switches may leave out of order, by as much as one switch is later than the other. Have the router choose a switch by each flow's addresses and ports, as ECMP does: this then happens only as it moves a flow to another switch.
