# Workers remember slots, not moves

**The problem.** A leader may ask about a move at any time, and an old order may turn up at any time. A source must
never release in an epoch that it has aborted, and a destination that has said "no release" must refuse that epoch
for ever. A set of dead epochs grows without bound, and trimming it needs another protocol.

**What we do.** For each slot a worker keeps two epochs: that of the latest owner it knows of, and the highest that
it has ruled out. While a move is open nothing else can raise its slots' epochs, so "there was a release" is just
"the first number has reached this epoch". A move may begin only above both numbers, and beginning raises the second.
The source and the destination answer the same question with the same ten lines.

Three more things fell out.

- **No settle step at the source.** A worker forwards any packet stamped below the epoch that it knows. That stops
  by itself as the switches move on, and it keeps working for a switch that the leader cannot reach, which an
  explicit "stop forwarding" would have to wait for. An operation ends when the reachable switches have the flip.
- **A packet is a release.** Only a source that has released, or a switch that has seen the flip, stamps a packet
  with the move's epoch. So the destination never buffers: a forwarded packet that overtakes the release message
  does its job. The flip in the table is the third proof, and no separate relay through the leader is needed.
- **A lineage is an epoch**, the one in which the slot last started empty. A packet then needs one number, not two.

The first version had two holes. The destination took the lineage from its own table, which can predate the slot's last death. And
the leader believed a fenced source that said it had released. Each was found twice, while writing the code and while reading it
for the model, and [the model's entry](model.md#two-holes) tells both.
