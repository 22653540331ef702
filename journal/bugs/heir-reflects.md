+++
status = "open"
severity = "low"
breaks = ["B12", "D43"]
harm = "security"
summary = "After a failover, a forger can aim a successor's ICMP errors at a third party, and can keep the dead instance's resets from coming."
when = "An instance has died within the last UDP timeout, which is two minutes by default."
effect = "Its slots answer every unknown datagram for a VIP with an ICMP error, with no limit on the rate. A forger can aim those at a third party. One who has used up a slot's resets can also keep a server, or the clients of one network, from getting theirs."
remedy = "Filter forged sources at the outside router."
+++

# heir-reflects: an heir answered forged TCP segments with no limit

That is mended for TCP and for public ports. The refusals of a UDP quarantine at a VIP's address still have no limit.

## How it showed

20,000 forged ACKs at a VIP of two instances drew 904 resets. After one instance had died they drew 10,575: one for each that fell in the heir's new slots. Each had 40 bytes, as the ACKs had.

## Cause

Each of a dead owner's connections is owed its reset, and may be silent for two hours. An heir cannot tell those from forged ones.

## Fix

Only servers send to a public port, and each port had one flow at most. So a slot sends from its ports as many free resets as it has ports, and as many ICMP errors. After that they take tokens like any stray's, but for the first of each kind at each port. That makes twice as many at most.
A tenant is told on its own side, with no limit, so a forger who spends them delays no client's reset.

At a VIP the sender is the client, and nobody else can tell it. So a slot sends as many free resets as it has room for flows, and as many ICMP errors. After that each worker answers every network
(a /24, or a /48 in IPv6) at `limits.stray_replies_per_s`, as DNS servers limit their responses.

The refusals of a quarantine are exempt. They had the same rate at first, and that gave a wrong answer: when the quarantine ends, every client is admitted, whether or not it has been told.
Beside a forger in their /24, 64 of the 73 clients that got another backend had never had an error (the case `untold:forger`). A limit there would have to prolong the quarantine for as long as it withholds refusals.
A forger could then bar his victim's network for as long as he sends, so that has not been built.

| option | why not |
| --- | --- |
| One rate for the whole VIP | A forger of 200 packets a second, or one busy client, would keep every other client from being told. |
| A first answer for each client, as public ports have | Clients are not bounded as ports are. A forger spends them all in a moment, and then has the same power. |
| A filter of its flows, which each owner leaves with another node | It would tell real clients from forged ones, but it copies flow state, and a handshake would wait for it. |

## Cost

If a slot's free answers are spent, and a port's first has been lost or drawn by a forger, that port's *server* gets its reset only within `limits.stray_replies_per_s`. A forger who goes on can keep it from coming. The count does not move with a slot, so each move renews them.

Once a slot's free answers at VIPs are spent, real clients in a forger's target network compete with him for its rate, for as long as he sends. Networks share 1,024 rates by a keyed hash, so a forger of all networks
draws 205,000 answers a second from a worker at the default, and above that rate delays every client's reset. A victim with a /16 can be sent 256 times the rate. These figures are by arithmetic.

## Tests

- `a_successor_limits_its_errors_about_a_ttl_like_any_owner` in `crates/flows/tests/slot/replies.rs`
- `a_successor_sends_no_more_resets_at_once_than_a_dead_owner_could_be_owed` in `crates/flows/tests/slot/replies.rs`
- `a_forger_that_has_spent_those_draws_what_any_owner_sends_and_keeps_no_client_from_being_told` in `crates/flows/tests/slot/replies.rs`
- `what_comes_to_one_port_keeps_no_other_ports_server_from_being_told` in `crates/flows/tests/slot/replies.rs`
- `nor_does_it_send_more_from_a_vip_than_a_dead_owner_had_room_for` in `crates/flows/tests/slot/replies.rs`
- `a_forger_at_a_vip_keeps_no_other_network_from_being_told_and_delays_his_victim_only_while_he_sends` in `crates/flows/tests/slot/replies.rs`
- `a_forger_in_its_network_keeps_no_client_from_being_refused_before_it_is_let_in` in `crates/flows/tests/slot/retries.rs`
- `nor_does_it_refuse_more_datagrams_at_a_vip_than_a_dead_owner_had_room_for` in `crates/flows/tests/slot/replies.rs`, expected to fail

In the case `heir-reflects`, 20,000 forged segments at one public port drew 20,000 resets. Now they draw 1,422, and 200 of 200 clients are reset afterwards.

## Review

A segment with a TTL of 1 drew an ICMP error with no limit, which is longer than the segment and owed to nobody. That is now limited. A second reader found no fault in that: such a packet never reaches a flow, and the resets that are owed take nothing from the limit.

A review of the bound found that one server's window, or a forger at one port, spent the answers of the whole slot: 0 of 999 other servers were told. Each port now has its first.
