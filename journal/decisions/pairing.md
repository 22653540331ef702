# A host has every port of its address, and the default number of slots stays

**The problem.** With 384 addresses and the default 16,384 slots, one host's first 200 connections used 57 addresses in an empty pool. Passive FTP and many sign-in services need one.

**The limit.** A slot has 64,000 / `slots` ports of an address, which is four. A host's 1,000 connections put five into one slot about once in a thousand times. So four are enough in an empty pool.
Ferry used only those that lay in the first three eighths of the slot's order, which is one and a half on average and often none.

## The options

These figures are from `flows` alone, with 384 addresses and one run each. Forty hosts each opened connections to one server, first in an empty pool, and then beside 6 million TCP flows of 1.2 million hosts by Zipf 0.7, which is a quarter of the ports.
Some of the forty shared an address with an earlier one, which had opened up to 2,000.

| slots | eighths | empty pool: hosts that keep one address for 1,000 | flows of the 6 million that are unpaired | then: hosts that keep one for 1,000 | and the median host keeps it for |
| --- | --- | --- | --- | --- | --- |
| 16,384 | 3 | 0 of 40 | 29% | 0 | 1 |
| **16,384** | **all** | **37** | **0.88%** | **0** | **21** |
| 4,096 | 3 | 40 | 0.11% | 1 | 179 |
| 4,096 | all | 40 | 0.004% | 36 | over 2,000 |

`harborline` ran once with each number of slots, on one quiet machine, with three eighths and no profile:

| slots | ns a packet: instance, switch | bytes a flow | longest pause | moved flows: p99, longest | a scale takes |
| --- | --- | --- | --- | --- | --- |
| 16,384 | 311, 185 | 178 | 12 ms | 16, 31 ms | 2.1 s |
| 4,096 | 306, 179 | 169 | 33 ms | 23, 55 ms | 1.0 s |

Both passed. Balance was not measured: 64 workers have 64 slots each of 4,096, where the runbook asks for 16.

## The choice

All eighths are tried. That also serves tiers that exist, whose slots cannot change. The default stays, because the longest delay of a moved flow is the figure that matters most, and it was worse with fewer slots.
The scale also ran twice as fast, so the pace of moves is the likely cause, and not the size of a slot. That was not tested. If it is so, 4,096 is the better default. The runbook's worked example has it.

The limit of three eighths was there so that one busy host would not take the ports with which a successor begins. For UDP the five eighths that it may use already ensure that. For TCP the order is only a preference, since sequence numbers keep
two connections apart, and a tenant's own address never had the limit. The cost is that a successor's connection meets a dead one's port and server more often. Its server then resets the old one, and the SYN is sent again.

## What came with it

- A close is [noted for early reuse](short-connections.md) unless its port is in the first three eighths. With four ports to a slot, about three closes in ten would have begun to need notes. So in a pool of 16 addresses or more, a host's own address has none.
- A search drew 16 random numbers for each eighth, even where that has one port or none. It now draws none there. Neither this nor the notes' cost was measured by itself.

## What stands in the way

In a loaded pool, a slot's four ports are often taken by the address's other hosts. Only fewer slots would help, or steering by host, which a model shows to refuse flows when the pool is 29 to 43% full.
