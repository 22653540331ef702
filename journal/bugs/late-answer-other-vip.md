+++
status = "open"
severity = "low"
breaks = ["N1"]
harm = "wrong answer"
summary = "After a failover, an outside client can get a late answer to its own query in another VIP's name."
when = "Two DNS or NTP VIPs share a backend. A client asks one, an instance dies, and the client asks the other from the same port with the same identifier, or with more than three."
effect = "A late answer to its first query passes as the answer to its second."
remedy = "Give each VIP a backend address or port of its own."
+++
# After a failover, an outside client can get a late answer in another VIP's name

Found by a reading of the code. It is what is left of [late-answer-same-id](late-answer-same-id.md), whose fix is in the NAT and so covers only tenants.

## Cause

The balancer's notes of identifiers die with its slot, and a backend's answer names no VIP.

## A fix to try

For `port_hold_down`, a successor could show a shared backend another port of every client. That takes a search for each lookup, of which a worker can make only some thousands a second.

## Tests

- Expected to fail: `a_successor_passes_an_outside_client_no_answer_of_another_vip_though_it_repeats_its_identifier` in `crates/flows/tests/slot/queries.rs`
