+++
status = "open"
severity = "medium"
breaks = ["B8", "B14"]
harm = "lost packets"
summary = "On separate machines the large tier has not passed, and it shed 294 packets in one run of three."
when = "A large tier is rescaled on separate machines, whose network stalls for over 100 ms at times."
effect = "Packets wait for up to 280 ms, and a few can be shed as an instance finishes giving up slots."
remedy = "Try a rescale under load on your own network before you rely on it."
mechanism = "Links between nodes"
+++

# between-machines: across machines, packets are late, and a few have been shed

## How it showed
In [three runs of the whole tier on chosen hosts](../runs/many-hosts-and-their-network.md), the longest delays were 227 to 279 ms, while the network delayed its own probes by 117 to 184 ms.
In one of them a worker's packets were 218 ms late and 294 were shed, with no stall of the network or of a host to explain it.

## Cause
Most of the delay comes with the network's stalls. So did the losses and the lags of a second in other runs, which [earlier runs](../runs/real-network.md) could not account for.
The shedding is not traced. It began just after the suspected instance had given up its last slots, so what a source does at the end of its moves is the first thing to time.

## Tests
None. It needs several machines, and has not been traced.
