+++
status = "open"
severity = "medium"
breaks = ["D41"]
harm = "lost packets"
summary = "On a crowded host with no scheduler, the death of many instances leaves a standing overload."
when = "Hundreds of nodes share a few cores without `ferry scheduler`, and a fifth of the instances die at once."
effect = "The cores stay full at a load that was light before. About half of the packets are lost, and the rest wait up to half a minute."
remedy = "Run `ferry scheduler` on such a host."
+++

# rack-collapse: with no scheduler, a failover leaves a standing overload

## How it showed
In an independent test 200 switches and 40 instances shared six cores at 40,000 packets a second, and eight instances were killed. Half a minute later only 30 to 60% of the survivors' exchanges passed. With the scheduler the tier recovered in three runs of three.

## Cause
This is inferred. One worker processed 46 packets a second in 39 turns, beside 2,270 datagrams. So `Overload::packets_per_turn` seems to fall to one, and stalled links cost more than they carry.

## Fix
None has been tried. [Early shedding](../decisions/early-shedding.md) does not act at so low a rate. A turn should have a least number of packets, whatever its other work costs.

## Tests
It has none, since it needs 240 processes on cores of their own.
