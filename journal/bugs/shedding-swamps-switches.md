+++
status = "open"
severity = "medium"
breaks = ["D40", "D41"]
harm = "lost packets"
summary = "An overloaded worker can overload its switches, so that packets wait for seconds and are lost uncounted."
when = "A worker is overloaded, and its switches have little time to spare."
effect = "Throughput halves, packets wait up to 2 s, and most losses show only as drops at the switches' sockets."
remedy = "Scale up, and give the switches more cores."
+++

# shedding-swamps-switches: an overloaded worker overloaded its switches

## How it showed
An independent test offered one worker half as much again as it could carry, through eight switches on two cores. Packets waited for up to 1.1 s. Most of the missing ones overflowed the switches' sockets, and were not counted as shed.

## Cause
A packet that waits is hashed twice, copied, ranked and counted by itself, which costs several times as much as to pass it. So the switches fell behind, and their sockets of 64 MiB became the queue. Any wait there passed for a stall, and earned grace.

## Fix
A switch that is running and behind should shed the excess before it copies or ranks it.

## A fix that is not merged
Commit 1855e7c2 mends this, by single runs on six cores. It has not passed the simulator's seeds or the main job. It also has a switch that is behind shed all senders alike, which changes D39.

## Tests
It has none yet.
