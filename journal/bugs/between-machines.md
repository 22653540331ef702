+++
status = "open"
severity = "medium"
breaks = ["B8", "B14"]
harm = "lost packets"
summary = "On separate machines the tier has passed one run of four. One lost 58,916 packets, for a reason that is not known."
when = "A tier of about 3 Mpps is rescaled on separate machines, whose network drops some datagrams."
effect = "Packets wait for over 50 ms, and once did for 6.4 s. One run lost packets."
remedy = "Try a rescale under load on your own network before you rely on it."
mechanism = "Links between nodes"
+++
# between-machines: across machines, runs have lost packets and fallen seconds behind

## How it showed
In [the runs on a real network](../runs/real-network.md), the last build passed one run of four, at an eighth of the large tier's size. Two held a packet up for 59 and 128 ms. One lost 58,916 packets that had not been shed, while the network dropped at least 543 datagrams.
In an earlier run four switches fell 6.4 s behind with one worker.

## Cause
Not known. The lost packets may all have been in the bundles that the network dropped, which was not counted. The four switches shared a host, so the path between two hosts is the suspect there.

## Tests
None. It needs several machines, and has not been traced.
