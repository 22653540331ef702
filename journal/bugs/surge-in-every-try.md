+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "A surge in each of four tries at a move delays packets by about 60 ms."
when = "A move waits for a silent or slow next hop, and its slots get over 20 ms of extra work in each of four pauses in a row."
effect = "Packets wait about 60 ms."
remedy = "Let next hops answer pings promptly."
+++

# surge-in-every-try: a source aborts only three long holds in a row

It is what remains of [long-turn](long-turn.md), and was known when that was mended.

## Cause
A source aborts a hold that a surge would take over 50 ms, but lets the fourth in a row end in a release. Otherwise a tenant that sends in bursts could keep an instance from ever being drained.

## Tests
- Expected to fail: `nor_does_a_larger_surge_in_every_try_delay_a_packet_by_over_50_ms` in `crates/sim/tests/races/delays.rs`
