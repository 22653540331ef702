+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "For two hours a successor answers every unsolicited packet at a VIP, which a forger can aim at a third party."
when = "An instance has died in the last two hours."
effect = "Its slots answer every unsolicited packet at a VIP, with no limit on the rate. A forger can aim those answers at a third party."
remedy = "Limit resets at the outside router."
+++

# heir-reflects: an heir answers forged TCP segments with no limit

Part of it is mended. Public ports have a limit. VIPs can have none.

## Why this is still a bug

A successor that knows nothing of the dead owner's flows must answer every segment, since any of them could be a real client's. But it need not know nothing.
An owner could leave a small filter of its flows with another node, which is far less than to replicate them. The successor would then answer at once what the filter matches.
Only the flows that opened since its last update would wait for a limited reset, and an owner could make a handshake wait for that update.

## How it showed

20,000 forged ACKs at a VIP of two instances drew 904 resets. After one instance had died they drew 10,575: one for each that fell in the heir's new slots. Each had 40 bytes, as the ACKs had.

## Cause

Each of a dead owner's connections is owed its reset, and may be silent for two hours. An heir cannot tell those from forged ones.

## Fix

Only servers send to a public port, and each port had one flow at most. So a slot sends from its ports as many free resets as it has ports, and as many ICMP errors. After that they take tokens like any stray's, but for the first of each kind at each port. That makes twice as many at most.
A tenant is told on its own side, with no limit, so a forger who spends them delays no client's reset.

At a VIP the sender is the client, and no fix can exist. Take any segment that a limit leaves unanswered. The heir knows none of the dead owner's flows, so there is a run that looks the same in which just that one is true, and the rest are forged.
A forger can spend a budget first, or a victim's own, or send each segment twice. Promise 4 comes first. He gains little: a forged SYN at any VIP draws its backend's answer, whoever has died.

## Cost

If a slot's free answers are spent, and a port's first has been lost or drawn by a forger, that port's *server* gets its reset only within `limits.stray_replies_per_s`. A forger who goes on can keep it from coming. The count does not move with a slot, so each move renews them.

## Tests

- `a_successor_limits_its_errors_about_a_ttl_like_any_owner` in `crates/flows/tests/slot/replies.rs`
- `a_successor_sends_no_more_resets_at_once_than_a_dead_owner_could_be_owed` in `crates/flows/tests/slot/replies.rs`
- `a_forger_that_has_spent_those_draws_what_any_owner_sends_and_keeps_no_client_from_being_told` in `crates/flows/tests/slot/replies.rs`
- `what_comes_to_one_port_keeps_no_other_ports_server_from_being_told` in `crates/flows/tests/slot/replies.rs`
- `nor_does_it_send_more_from_a_vip_than_a_dead_owner_had_room_for` in `crates/flows/tests/slot/replies.rs`, expected to fail

The run above, at a VIP, is of the shipped program as it is now. In the case `heir-reflects`, 20,000 forged segments at one public port drew 20,000 resets. Now they draw 1,422, and 200 of 200 clients are reset afterwards.

## Known issue

For `timeouts.tcp_established` after an instance dies, its slots answer every stray TCP segment at a VIP's address with a reset of no greater size, whatever `limits.stray_replies_per_s` says. Until the dead instance's UDP flows would have timed out, they likewise answer UDP there, with an ICMP error that is up to 28 bytes longer. A forger can aim those at a third party. Limit resets at the outside router if that matters.

## Review

The marked test shows what this file says. The argument holds for a limit on each victim too, since a forger could spend that of a busy server.
But a segment with a TTL of 1 drew an ICMP error with no limit, which is longer than the segment and owed to nobody. That is now limited. A second reader found no fault in that: such a packet never reaches a flow, and the resets that are owed take nothing from the limit.

A review of the bound found that one server's window, or a forger at one port, spent the answers of the whole slot: 0 of 999 other servers were told. Each port now has its first.
