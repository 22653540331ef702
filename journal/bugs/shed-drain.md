+++
status = "mended"
+++

# shed-drain: an overload reset the connections of a draining backend that answered everything

## How it showed
In an independent test a backend was draining while the tier had twice the load that it could carry. About 90 of 1,000 connections were reset in 20 s, as `unanswered`.

With no overload, a switch that was frozen for 1.5 s with the backend's DNS answers in its socket ended all of about 100 lookups.

## Cause
The backend was the heaviest sender, so its ACKs were shed while its clients' retransmissions passed. Only a silent switch excused a backend's silence, and for DNS nothing did.

## Fix
A backend's silence counts only over a time with [no loss](../decisions/idle-time.md), and an unusual lag of the watermark is taken off it.

## Cost
While the tier loses packets, the clients of a draining backend that is really dead wait for their own timeouts.

## Tests
- `but_not_while_the_tier_may_be_shedding_its_answers` and `but_not_while_its_answer_may_be_waiting_in_a_frozen_switch` in `crates/flows/tests/slot/ending.rs`
