+++
status = "open"
severity = "low"
breaks = ["B1", "B8"]
harm = "ended flows"
summary = "Under random faults, one live flow got an ICMP error, two lookups were refused and one packet was lost, for no known reason."
when = "Many switches restart beside dead ones, or instances die while slots move. Each has been seen once."
effect = "A live flow's client gets an ICMP error, or a packet is lost."
remedy = "None is needed for a client that tries again."
mechanism = "Failover and leases"
+++
# unexplained-refusals: live flows were refused under random faults, for no known reason

## How it showed
Both were independent tests at 2c715550, with real processes.

- One live flow of a VIP got an ICMP error, after many restarts of switches beside two dead ones.
- In a minute with four failovers, 123 moves and clocks that were 4.5% off, two hairpinned lookups were refused just after a death. One packet was lost around a failover.

## Cause
Not known.

## Tests
None. It has not been traced, so no test can aim at it.
