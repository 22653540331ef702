+++
status = "requirement"
harm = "wrong answer"
summary = "After an instance's death, a router that is slow to leave a frozen switch lets a UDP client get another port with no error."
severity = "medium"
breaks = ["B6", "D52", "B13", "N1"]
when = "An instance dies, a switch freezes, and the router goes on sending to that switch for longer than `timing.router_hold_time`."
effect = "A UDP client of the dead instance can get another port or backend before any error. Nothing can tell that flow from a new one, so the status warns and `ferry_worker_flows_opened_in_doubt_total` counts it. The client gets its error if the switch wakes."
remedy = "Set `timing.router_hold_time` to what your router takes. The shipped BIRD files take 9 s of the default 30."
+++

# slow-router-remap: behind a router that breaks its setting, a dead owner's flow can be remapped

This is not mended. It was part of [router-hold](router-hold.md).

## Why a bound on the router is needed
A successor cannot announce a flow that it never knew. Take any time *t*, and three runs in which an instance and a switch fall silent at time 0.

| run | the client's socket | the router |
| --- | --- | --- |
| 1 | It is new, and sends its first datagram at *t*. | It has left the switch, which is dead. |
| 2 | It had port *p* with the dead owner, and has been sending ever since. | It sent all that to the switch, which is frozen. It sends the datagram of time *t* to another. |
| 3 | The same, but it had port *q*, since another flow had *p*. | The same. |

The server is silent. The flow was only in the dead owner's memory, and the frozen switch says nothing. So the survivors see the same in all three runs, and do the same with that datagram.
If they pass it with no error, its port is wrong in run 2 or in run 3. No rule for choosing ports avoids that, since there are more sockets than ports. If they drop it or send an error, they have refused a new socket's first datagram in run 1.

That holds for every *t*. So a system either trusts some bound on the router, or refuses every first datagram in those slots until a person says that the switch is dead.

## Why Ferry does not go on refusing
That would never give a wrong answer, and a successor already [admits a client that it has refused](../decisions/refuse-once.md). But one host that loses power takes a switch and an instance with it, and the refusals would then have no end while nobody is awake.

| option | cost, with a router that keeps to its setting |
| --- | --- |
| Refuse every unknown flow once | A resolver takes a new port for each try, so every lookup in those slots fails. |
| The same, but let lookups in | Every other sender of a single datagram fails, and each new flow waits a second. Where a successor cannot admit early, as after an upgrade or under a flood, it refuses them all. And lookups keep the wrong answer. |

Neither was built.

## What Ferry reports
- Once a switch has been silent for the hold time while some slot has had a death since it was last clean, the status warns, and asks the operator to check the router.
- A successor counts each flow that it would have refused had it waited for that switch, in `ferry_worker_flows_opened_in_doubt_total`. If the router keeps to the setting, all of those are new.
- `ferry forget` [does not shorten the wait](forget-ends-quarantine.md).
- If the switch wakes, each waiting packet of the lost flow is refused with an ICMP error.

## Review
A model that wrote none of this checked the three runs, and found that they hold. It also found that they make this a requirement and not a limit, since refusing for ever is possible, and proposed the second option.

## Tests
All are in `crates/sim/tests/races/dead_switch.rs`.
- `a_dead_owners_flow_is_refused_however_slow_the_router_is`, expected to fail
- `such_a_flow_is_counted_and_shown_in_the_status_and_its_client_is_told_once_the_switch_wakes`
- `a_dead_switch_alone_puts_no_flow_in_doubt`
