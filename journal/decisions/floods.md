# A flood costs its own share

## The problem
At the default settings, a flood at one VIP could hold 94% of every flow table and block a drain. Each packet that was refused drew an answer.

## The room
| option | why not, or what it gives |
| --- | --- |
| Stop recording flows, and go on by hash | A change of backends then remaps live flows. |
| Evict flows that are not assured | An evicted UDP flow could change its backend. |
| SYN cookies | They stop neither UDP nor finished handshakes. |
| A fixed third for each VIP | It was tried before. An honest service stopped below the autoscaler's threshold. |
| **Half of what is free, with the autoscaler counting the largest VIP three times** | One flood holds a third, and two hold half. No flow is ended. |

- **The share is the worker's, and not each slot's.** Small slots differ by chance, and after a death the surviving slots are twice as full as the inherited ones. A slot that has half of its part has the worker count that VIP in all its slots, every 20 ms.
  Other VIPs cost one look at the slot's own count for each new flow.
- **TCP and UDP have a share each.** Every VIP takes UDP unless it is told not to, so with one share a flood of UDP would shut out a web server's TCP.
- **No share is under an eighth.** Without that, four VIPs that together have half of all flows would be refused once the tables are 80% full. The price is that eight flooded VIPs reach the reserve, where they would have held 80%.
- **It is a share of `max_flows_per_instance`,** and not of what the worker's slots can hold. More instances add no slots, so the autoscaler could not help a service that met such a share.
