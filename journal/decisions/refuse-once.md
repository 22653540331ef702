# Admitting UDP a second after it was refused

**The problem.** After one instance of four was killed, a quarter of all new UDP flows were refused for 122 s, and 8 of 24 WireGuard tunnels were down for 238 s.

**The limit.** The first refusal of each flow [cannot be avoided](../bugs/udp-after-death.md), and it needs time to reach its client. So the least is one refusal and a round trip. Ferry allows a second.

## The rules

1. During the quarantine, a successor refuses an unknown flow for one second from the first refusal that it sent, and then admits it.
2. No owner gives UDP the first eighth of another order. That has been so since format 9.
3. Until it knows every orphan's port, a successor gives such a flow only its own first eighth, or a backend that has had no other VIP.
4. It does so only if the table has its own failover, and counts at most three deaths since the slot was last clean. Otherwise it waits, as before.
5. An owner reports its slot clean once its quarantine is over, and no flow, hold-down or stream has another order's first eighth.

`crates/sim/src/model/successors.rs` has these rules for translated flows, with four orders, an upgrade and any number of deaths. They hold in all 141,032 states, and each of nine planted flaws is caught.
Its server sends to two ports at once at most. Without that bound, a search in depth ran out of memory.

## The options

| option | what it gives | why not |
| --- | --- | --- |
| Copies of flow records on another host | No refusal of a new flow | About 2,500 lines, and it needs these rules too when both hosts die. |
| Take an eighth for clean after a fixed time | No report and no record | The model shows a wrong client: a server that never stops sends to a port that is given out again. |
| Admit early only after a slot's first three deaths | The same | An old tier would lose the rule slot by slot, and an upgraded one would never have it. |
| A mask of clean orders for each slot | One endless stream would slow one death in four, and not every death after the third | A count is simpler, and such a stream stops when its client is back on another port. |

## What the model lacked

- **VIPs.** A backend's packet names no VIP. The table lists the VIPs that each backend has served, but not those of format 8 or of a lost log. That is why [an earlier fix](../bugs/endless-orphan.md) was undone. So a slot is not clean after either until every such backend has fallen silent.
  With that, a backend of one VIP can have its client back even while it sends, which mends most of that bug.
- **A stale table.** A successor can learn of its slots from a switch, and its table may then lack a backend's second VIP. So it admits nobody early until the table has its failover.
- **Tenants that call a VIP.** The balancer may have been refusing a stream for so long that the NAT has given its port to another tenant. And the order of eighths towards an address changes when that becomes a VIP. Both slots wait as before.
- **Waiting packets.** The note of a refusal's time is kept until the watermark has passed it. A packet from before the refusal opens no flow, and passes on none.
- **Lost refusals.** A refusal is noted only once it has been written for sending. One that is lost after that counts all the same, as it always has, but its client now gets fewer.
- **Few ports.** A slot with under eight gives UDP all of them, and those flows outlast the growth of the pool. So such a tier is not clean.
- **Moves and folded tenants** needed no rule. The notes are digests, which move with the slot.

## What was found on the way

- The note of a refusal did not name the tenant. So one tenant's refusal let in another with the same addresses, untold, if both flows had one slot.
- It was made before the refusal was, so one that the VIP's rate suppressed counted as sent.
- It lasted one timeout from the refusal. With a timeout under a second it was gone before the second was over, and a client beside an orphan was never let in. The new seeds found that.
- A wrong guess: that `opened_ns` alone could tell a packet from before the refusal. The packets that have waited behind a flow's first are older than the flow too.
- Another: that the ordinary seeds would try the rule. Their timeouts are 0.6 to 2 s, and one in 1,500 let a live flow's client back in. In the seeds that were added for it, about three in five do.

## The seeds

20,900 fresh seeds ran from `RETRIES` on, nearly all with deaths. They were plain, lopsided, on rings, short of ports, with tenants, folded, with IPv6, with silent switches and with long faults. A quarter of those that were not folded began in format 8.
The first 10,000 ran before each link had its own dice, so their numbers no longer replay. No flow was remapped untold, and no packet reached another client. Nineteen failed:

| how many | what | what is known |
| --- | --- | --- |
| 13 of the 1,600 with a folded tenant | A backend's answer left by the NAT. An example is 10240750500000003103. | Each followed a lost log, and came only after the whole quarantine and hold-down, so not by these rules. In the nine that were looked into, the new table did not have the backend. The simulated operator never gives [`--former-backend`](../bugs/forgotten-backend.md). Whether a survivor could have named it was not checked. |
| 5 | A client was refused after the checker's end of the quarantine. An example is 10240750500000003384. | Not traced. All had timeouts that kept being lowered. In that example the limit that was broken is the one from before these rules. |
| 1 | A packet took 57 ms. | Not traced. |

On real processes, the case `retries` had 4,000 clients back between 0.9 and 2 s after their first refusal, in one run. Stock QUIC connects after 3.1 s, since its first retry comes at 999 ms.

## What it costs

A refused client takes three digests, 27 bytes, for a timeout. A slot notes as many of a VIP's clients as it has room for flows, and as many tenants again. Beyond that, clients wait as before.
Each UDP flow or ping that ends costs one more hash, and the fast path nothing. Those figures are from reading the code. After a failover the log gets a record a second at most, until the slots are clean.

## What stands in the way

- Nothing of the quarantine could be deleted. It still says for how long first packets are refused, and it is the fallback.
- A client that takes a new port after each error, as a stub resolver does, gains nothing. It succeeds when it reaches another slot.
- [router-hold](../bugs/router-hold.md) still has its wrong answer, if the router breaks its setting and the flow's owner dies too.
- The notes of a flood at one VIP can use up those of other VIPs in the slot.
