+++
status = "open"
severity = "low"
breaks = ["B16"]
harm = "refusal"
summary = "While a switch and an instance are dead and no coordinator leads, new UDP is refused once the ports run short."
when = "A switch and a serving instance are dead, while no coordinator leads or most voters are dead."
effect = "New UDP flows are refused once the ports run short, until the failover and for the router's hold time more."
remedy = "Bring back a leader or the voters."
mechanism = "The age of packets"
+++
# udp-refused-with-no-leader: beside a dead switch and a dead instance, a tier with no leader refuses new UDP

## How it showed
It is the cost of mending [partition-remap](partition-remap.md).
On real processes, with timeouts and a hold time of 3 s, the survivor opened no UDP flow from the twelfth second on. With a leader it went on.

## Cause
The survivors cannot tell those deaths from a partition, behind which their flows' packets may be waiting. So they end no idle flow, and the ports run out.

## Tests
- Expected to fail: the case `refusals:no-leader` in `tools/promises/cases/refusals.py`
