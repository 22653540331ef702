+++
status = "open"
severity = "medium"
breaks = ["D50"]
harm = "wrong answer"
summary = "If a switch and an instance die together, a UDP stream that then pauses for over a timeout can reach another client."
when = "An instance dies, and the tier loses packets for a while after that, as when a switch dies too. A busy UDP server then pauses for between one and two timeouts."
effect = "Its streams can reach the clients of new flows to that server."
remedy = "None."
+++

# guard-after-loss: a successor's guard of streams runs from the death, though a loss came later

## How it showed
In an independent test, a host with a switch and an instance was down for one and a half timeouts, and streams then paused for under two. 2,994 of 20,000 reached another client. None did if the instance lived.

## Cause
An owner takes a loss for its flow's last packet, and guards the stream for two timeouts from then. A loss prolongs a successor's quarantine by one timeout, and [its guard](paused-stream.md) by no more.

## A fix to try
Judge unheard streams by a lag that waits two timeouts after a loss.

## Tests
- Expected to fail: `and_for_two_timeouts_after_a_loss_that_outlasts_its_quarantine` in `crates/flows/tests/slot/listeners.rs`
