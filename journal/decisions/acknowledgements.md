# Number by slot, acknowledge by bundle

**The problem.** A switch keeps each packet until it is processed, and order is kept by a number for each slot and
switch. The obvious acknowledgement is "slot S has got to N". At Harborline's size a worker owns 410 slots and the
link from one switch to one worker carries about 25 packets in 8 ms, so nearly every packet is the only one of its slot in its bundle: one
acknowledgement for each packet, and a queue for each of 16,384 slots in each switch.

**Options** (reasoned about; the last was built).

- *Cumulative, by slot.* Simple, and as costly as just described.
- *Cumulative, by link.* One number for any amount of traffic. But a held or forwarded packet is not processed when
  its bundle arrives, so one such packet would stop the count, and moves would need a second mechanism.
- *A bit for each packet of a bundle.* A packet carries its bundle's number and its place in it wherever it goes,
  and whichever worker processes it sets that bit. A whole bundle costs 22 bytes, and a held, early or forwarded
  packet is only a bit that comes later.

**When to send again.** A timer that fires while a worker is merely slow makes it slower. So each datagram carries
the count of bytes sent on its link, and acknowledgements echo the highest count to arrive. A packet is sent again
only once something sent after it has arrived. So a silent worker is sent empty probes and no resends. The same count
serves as the flow-control window, and no round trip has to be estimated.

**What follows.** Since the switch has every unprocessed packet, a worker may drop any packet that it cannot deal
with now: out of turn with a full buffer, without a lease, for a slot that it has not heard of. That removes every
hard case from the worker. The one rule left is at the switch: a packet that has a number is never dropped unless
its slot starts a new lineage, because a gap would stall the slot for ever. A full store drops before numbering.

**A wrong first guess.** Links were to be kept by worker name. Then a restarted worker would share a store with
the packets kept for its dead predecessor, and a full store would drop packets for live slots. So a switch keeps
one link for each life of a worker.
