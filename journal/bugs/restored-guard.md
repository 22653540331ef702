+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "After a restore, a backend's paused UDP stream is guarded for one timeout and not two."
breaks = ["D12"]
when = "A backend had left one VIP for another in the log that was lost, and still streams to a client of the first. It pauses for between one and two timeouts, and that client calls the second VIP from the same port meanwhile."
effect = "The stream passes to that client in the second VIP's name."
remedy = "Restart such a backend."
+++

# restored-guard: a restored tier guards a former VIP's stream for one timeout

This is what is left of [short-guards](short-guards.md). It was found by reading, and a test of the slots alone shows it.

## Cause
A restored tier does not know which VIPs a backend had left. A client that is no orphan's may have its own paused stream back, if its backend is not known to have had another VIP.

## A fix that was tried
To avoid every backend that has such a stream, until the slot is clean. A VIP with one backend then showed that another port than its client's, which the simulator's checker rightly does not expect of it. To count the stream as an orphan for two timeouts was not tried.

## Tests
- Expected to fail: `a_restored_tier_passes_an_old_stream_in_no_vips_name_for_two_timeouts_after_its_last_packet` in `crates/flows/tests/slot/listeners.rs`
