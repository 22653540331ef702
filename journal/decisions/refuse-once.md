# Admitting UDP a second after a failover: a design that is not built

**The problem.** After one instance of four was killed, a quarter of all new UDP flows were refused for 122 s, and 8 of 24 WireGuard tunnels were down for 238 s. The first refusal of each flow is [a limit](../bugs/udp-after-death.md). The later ones are not.

Nothing here is in the code. The rules come from an exhaustive model that is not in this repository, and the rest from reading the code.

## The rules

1. During the quarantine, a successor refuses an unknown flow for one second from its first refusal, and then admits it.
2. No owner gives UDP the first eighth of another order.
3. A successor keeps to its own first eighth until the watermark has passed the quarantine.
4. It admits early only if the log says that this eighth is clean: some later owner has listened for a timeout, and has no orphan. Otherwise it waits, as now.
5. Orphans and their ports are noted, as now.

They hold in all 133,068 states of a model with two orders and three deaths. A run with all four orders did not finish. The model shows one shortcut to be wrong: to take an eighth for clean after a fixed time, as `aging.rs` does for lookups.
A server that never stops sending then reaches another client.

Copies of flow records on another host were weighed too. They can be made safe, but would add about 2,500 lines and still need these rules when both hosts die.

## What the code has, and what it lacks

| rule | where | what is missing |
| --- | --- | --- |
| 1 | `Slot::lets_in` refuses, notes and then admits, but only after the quarantine. | To do so during it, without waiting for `unknown_ports`, and with room for as many notes as the slot has flows. |
| 2 | `eighths_for`, since format 9. | Nothing, but a slot of under eight ports keeps no eighth and so can never admit early. |
| 3 | `ports_in_doubt` keeps to the first eighth for a hold-down. | To last until the watermark has passed the quarantine as well. |
| 4 | Nothing. | For each slot, the orders that are clean, in the table. A report that names its lineage, and a record. After an upgrade or a restore none is clean. |

The model has no VIPs, waiting packets, lost refusals or upgrades, so these guards are needed too:

- Admit nobody early to a backend that has served two VIPs (`Quarantine::trusts` has the mark), or from a port of the pool.
- Refuse a packet that is older than its early flow, as `check_late_packet` does.
- A folded tenant's ports have eighths like any others, so it needs no rule. But a death that takes one of its 16 slots affects a sixteenth of its flows.

## The order of work

Rule 4 first, since it can land with no effect on packets. It adds a report and a record to every seed that has a death. Then rules 1 and 3, with the simulator's checks of quarantines and of promise D49, and the lab's.
A client whose refusals are all lost is remapped unaware. That is so today, but it would get fewer refusals, so the checkers must count a refusal as told only when it has left the tier.
