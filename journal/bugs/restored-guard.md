+++
status = "mended"
+++

# restored-guard: a restored tier guarded a former VIP's stream for one timeout

This was the last of [short-guards](short-guards.md). It was found by reading, and a test of the slots alone shows it.

## Cause
A restored tier does not know which VIPs a backend had left. A client that is no orphan's may have its own paused stream back, if its backend is not known to have had another VIP.

## Fix
Until the slot is clean, such a stream counts as an orphan for two timeouts after each packet.

The first try was to avoid every backend that has such a stream, until the slot is clean. A VIP with one backend then showed that another port than its client's, which the simulator's checker rightly does not expect of it.

## Cost
After a restore, the client of a backend that has gone on sending is refused for two timeouts after the last packet, and not one. If its VIP has another backend, it is refused only once.

## Tests
- `a_restored_tier_passes_an_old_stream_in_no_vips_name_for_two_timeouts_after_its_last_packet` in `crates/flows/tests/slot/listeners.rs`
