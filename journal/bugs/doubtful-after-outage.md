+++
status = "mended"
+++

# doubtful-after-outage: prompt answers were refused after all instances had stood still

## How it showed
In an independent test all instances were frozen five times for 20 s. After they woke, 1,551 and 2,811 DNS answers were refused as `doubtful_age`, within 0.4 s of being sent.

## Cause
A worker that woke judged packets by a reading of the switch's clock from before its freeze, which left a tenth of that time in doubt. Its first fresh reading waited behind the backlog, and one that took between 100 and 500 ms was not used at all.

## Fix
After a stall of over four seconds, a packet that came that long after the last reading waits for a new one. The latest reading bounds a packet's age, however slow it was.

## Cost
Such packets wait for one round trip, or for 2 s if the worker's requests do not get through.

## Tests
- `after_a_long_stall_a_prompt_packet_waits_for_a_reading_and_its_age_is_then_in_little_doubt` in `crates/protocol/src/age/clocks.rs`
