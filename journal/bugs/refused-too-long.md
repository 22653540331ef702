+++
status = "open"
severity = "low"
breaks = ["B16", "D49"]
harm = "refusal"
summary = "In a few simulated runs, new UDP flows were refused for longer than documented after a failover, for no known reason."
when = "An instance dies while switches keep restarting or timeouts are lowered."
effect = "New UDP flows in its slots are refused after the quarantine should have ended."
remedy = "None is known."
mechanism = "Ports, lookups and their quarantine"
+++
# refused-too-long: some simulated runs refuse new flows for longer than the quarantine

## How it showed
Of 44,686 fresh seeds at 2c715550, three did so and were not traced: 74000003094001568, whose switches keep restarting, 22250500094202130, whose timeouts are lowered, and 165250500094404204.
[Five earlier seeds](../decisions/refuse-once.md) with lowered timeouts did the same.

## Cause
Not known. Of two other seeds with this symptom, one was the product's fault and one the checker's.

## Tests
None. A seed takes another course after most changes, so it cannot be expected to fail.
