+++
status = "open"
severity = "low"
breaks = ["D13"]
harm = "wrong answer"
summary = "If an instance is paused behind a very slow link, a late UDP reply can reach its port's next client."
when = "The round trip between a switch and an instance has been over half a second for some time. The instance's machine is then paused, with its clock, for under a tenth of that time."
effect = "For about a second, a UDP reply that came just after its port's hold-down can reach that port's next client, as it would if it had come a few seconds later."
remedy = "Drain an instance whose links `ferry status` calls slow."
+++

# pause-behind-slow-link: a worker misses its own pause when its switches' answers are slow

## How it showed
By reading the fix of [slow-link-doubt](slow-link-doubt.md). No packet has been seen to go astray.

## Cause
A worker notices that its clock has stood still by its last quick answer from a switch, with a tenth of that answer's age as a margin. It now also bounds a packet's age by a slow answer, which may be from before a pause that it has missed.

## Fix
None yet. `Clocks::notice_pause` should go by the slow answer too.

## Tests
- `a_pause_is_noticed_behind_a_slow_link` in `crates/protocol/src/age/clocks.rs`, expected to fail
