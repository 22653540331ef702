+++
status = "mended"
+++

# pause-behind-slow-link: a worker misses its own pause when its switches' answers are slow

## How it showed
By reading the fix of [slow-link-doubt](slow-link-doubt.md). No packet has been seen to go astray.

## Cause
A worker noticed that its clock had stood still only by its last quick answer from a switch, with a tenth of that answer's age as a margin. It also bounds a packet's age by a slow answer, which may be from before a pause that it has missed.

## Fix
`Clocks::notice_pause` goes by the slow answer too, once the last quick one is over a second old. A worker with quick answers does no more work than before.

## Tests
- `a_pause_is_noticed_behind_a_slow_link` in `crates/protocol/src/age/clocks.rs`
