+++
status = "mended"
+++

# who-after-ended-flow: after the tier has ended one flow, `ferry who` is certain and wrong about other ports

## How it showed
An independent test killed one flow with `ferry flow kill`, and then asked about other ports. `ferry who` said that nobody had a port which was carrying packets, named a dead flow, or named the wrong host, each as certain.

## Cause
The reader skipped other ports' lines by their text: it expected them to end in `}}`. A `freed` line with a cause ends otherwise, so it was taken for a line about the port in question, and its slot for that port's slot. Gaps and deaths were then looked up in the wrong slot.

## Fix
A line counts for a port only if its parsed `mapping` is that port. The test of the text now only saves parsing. The stored logs were always sound, so old ones give right answers too. Answers that the last release gave from logs with a `cause` in them should be asked again.

## Cost
None.

## Tests
- `a_certain_answer_agrees_with_a_plain_model_and_whole_logs_give_one` in `crates/node/src/nat_log/tests/model.rs`
