+++
status = "open"
severity = "medium"
harm = "wrong answer"
summary = "An instance that shares its host with every switch notes no loss when that host loses its link."
breaks = ["B6"]
when = "A tier has one switch, or all on one host, with an instance beside them. That host's link is down for some seconds."
effect = "A UDP flow whose packets were lost meanwhile can get another port with no error."
remedy = "Run switches on at least two hosts."
mechanism = "Ports, lookups and their quarantine"
+++

# unplugged-with-its-switches: a switch's answers show nothing if they never leave the host

This is what is left of [unplugged-switch](unplugged-switch.md).

## How it showed
In an independent test with the default settings, 200 of 200 DNS sockets had other ports after 12 s, and 155 after 7 s. None had when the switch was killed for as long.

## Cause
A worker takes a switch's answers for proof that its host was receiving (`crates/protocol/src/age/continuity.rs`). It had other evidence, which it does not use: no next hop answered.

## Tests
None has been written yet.
