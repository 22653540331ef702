+++
status = "mended"
+++

# rescale-sheds-light-senders: light senders lost a burst of packets as an overloaded worker began to hand over

## How it showed
An independent test offered a worker three times its capacity from four hosts, and then scaled out. As the moves began, other hosts lost up to 24 packets in a row. With no operation they lost next to none.

## Cause
An overloaded source shortens its deadlines. Those of light senders fell from 120 to 76 ms in one step, which cut off the front of the queue, whoever had sent it. [half-full-first-cut](half-full-first-cut.md) was the same mistake.

## Fix
The same rule serves both: only the heaviest senders' deadlines shorten at once. Here the others follow over 200 ms. The real run has not been repeated.

## Cost
In the first 200 ms, a destination may be handed light senders' packets that are up to 44 ms older.

## Tests
`a_source_that_begins_to_drain_shortens_light_senders_deadlines_gradually` in `crates/protocol/src/overload/admission.rs`.
