+++
status = "requirement"
severity = "low"
breaks = ["B6", "D52"]
when = "The router goes on sending to a dead switch for a whole UDP timeout, which is 10 s for DNS and NTP. Within a timeout of its leaving, the switch is forgotten, or it restarts and slots move to an instance that started after its death."
effect = "A flow that lost all its packets at that switch has timed out, as it would behind a broken link. Its next packet gets another port, with no error."
remedy = "Have the router leave a dead switch within the shortest UDP timeout, as the shipped BIRD files do. Otherwise wait for 45 s after a switch's death before you forget it or add instances."
+++

# forgotten-too-soon: two cases in which flows that lost their packets at a dead switch still end

This is what is left of [lost-at-dead-switch](lost-at-dead-switch.md). It is not mended, and Ferry does not check the requirement.

- **`ferry forget`** ends the wait for a switch at once. That is its documented purpose, and a race requires it. The first fix held the watermark there too, and failed that race.
- **An instance that never heard the dead process** does not know for how long it was down. So it holds nothing back for slots that move to it. This is from reading, and has no test.

The tier never accepted the lost packets, and the flow's server saw none of them for a whole timeout. A router that leaves sooner than the shortest timeout makes both cases impossible.

## Tests
- `and_those_whose_switch_is_forgotten_before_the_router_has_left_it` in `crates/sim/tests/races/dead_switch.rs`, expected to fail
