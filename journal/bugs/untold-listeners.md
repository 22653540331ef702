+++
status = "mended"
+++

# untold-listeners: refusals to a dead owner's listeners were rate limited

## How it showed
In an independent test, 1,000 listeners of a VIP spoke within a second, after the quarantine. About 215 got an error. When their streams had ended, about 380 of the others got another backend with none.

## Cause
An answer counted as owed only until the quarantine's deadline. Later refusals met the VIP's rate, though an orphan or a silent switch still stood for the flow.

## Fix
The test that says whether a client may have lost a flow now also says that its refusal is owed, whatever the reason for that refusal.

## Cost
A forger who knows the address of an orphan's client draws an error for each datagram, as [anyone does in the quarantine](heir-reflects.md).

## Tests
- `every_listener_is_told_however_many_speak_at_once` in `crates/flows/tests/slot/listeners.rs`
- `listeners_that_speak_after_the_quarantine_are_all_told_whatever_the_rate_of_replies` in `crates/sim/tests/races/old_streams.rs`
