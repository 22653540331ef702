+++
status = "mended"
+++

# slow-link-doubt: behind a slow link, ever more replies were refused as doubtful

## How it showed
With 550 ms each way between a worker and its switches, a race met the refusal of a live flow's reply. They began after 12 s, and there were 110 in the next ten. No release had this.

## Cause
A worker sets a switch's clock only by answers that take under half a second. So its last sample aged, and the doubt about each packet's age grew by a tenth of that.
The fix of [changed-rate](changed-rate.md) had just made every doubtful reply a refusal.

## Fix
A slow answer still bounds how early a packet can have come, so the worker takes the better of the two bounds.

## Tests
- `a_link_that_is_too_slow_to_set_a_clock_by_puts_no_reply_in_doubt` in `crates/sim/tests/races/drift.rs`
