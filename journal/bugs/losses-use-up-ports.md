+++
status = "open"
severity = "medium"
harm = "refusal"
summary = "While the tier keeps losing packets, steady UDP to one server can use up its ports, and is then refused for minutes."
breaks = ["D5"]
when = "Some packet is shed or dropped in every UDP timeout, for many minutes, and new UDP flows to one server need about half of the ports that they may have. At a fifth nothing is refused."
effect = "Every new flow to that server is refused for about four timeouts, which is over eight minutes by default, again and again."
remedy = "End the overload, or add public addresses."
+++

# losses-use-up-ports: flows that are kept for losses give way too late

It is a cost of the fix of [outage-remap](outage-remap.md). An independent test found it on real processes.

Idle flows pile up until no port is free, and then all give way at once. Each port is then guarded for a stream as if the last loss had been its packet, and the losses prolong that guard once more.

They should give way oldest first, well before the ports run out, and a guard should be prolonged only once. That has not been built.

## Tests
- Expected to fail: `a_port_serves_the_same_server_again_as_soon_under_a_flood_as_without` in `crates/flows/tests/slot/losses.rs`
