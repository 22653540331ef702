+++
status = "mended"
+++
# After a failover, an outside client could get a late answer in another VIP's name

Found by a reading of the code. It is what was left of [late-answer-same-id](late-answer-same-id.md), whose fix is in the NAT and so covers only tenants.

## Cause

The balancer's notes of identifiers die with its slot, and a backend's answer names no VIP. So if a client asked one VIP, and after a failover asked another with the same backend, from the same port and with the same identifier, the first answer passed as the second.

## Fix

For `port_hold_down`, a successor opens no UDP flow to a backend that has ever served another VIP. The table remembers the VIPs that backends have left. After a lost log no backend is trusted for that long.
A table of format 8 has no such list, so after an upgrade lookups keep a quarantine of two minutes until no slot has a flow whose backend the list lacks.

| rejected | why |
| --- | --- |
| Show a shared backend another port of every client. | It takes a search for each lookup, of which a worker can make only some thousands a second. |
| Forget the oldest entries of the list. | A draining flow can outlast any wait. |
| Trust no backend once the list is full, or after an upgrade. | One web VIP whose backends come and go would cost every DNS VIP two minutes at each failover, for good. |

## Cost

A VIP all of whose backends are shared loses the dead share of its lookups for two minutes, and not ten seconds.

## Tests

- `a_successor_passes_an_outside_client_no_answer_of_another_vip_though_it_repeats_its_identifier` in `crates/flows/tests/slot/shared_backends.rs`, and the rest of that file
