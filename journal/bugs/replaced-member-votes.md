+++
status = "open"
severity = "medium"
breaks = ["D75"]
harm = "lost data"
summary = "A log member that was replaced while it was cut off can still vote, and so lose a committed write."
when = "`ferry log-move` replaces a log member that is only cut off, and the partition heals while it still runs."
effect = "The old member votes beside its replacement until it learns of the move, so a committed write can be lost."
remedy = "Stop the old member for good, or power its host off, before the move."
+++
# A replaced log member still votes

## Cause

`ferry log-move` changes a member's URL and keeps its Raft id. It refuses while the old address accepts connections, but a host that is
cut off looks the same as a dead one. etcd's transport knows a peer by its id, whatever its address. Once the partition heals, the old
member dials the others, and they count its votes and acknowledgements as those of its replacement.

Only the old member's own supervisor stops this (`until_replaced` in `crates/node/src/log/member/moving.rs`). It asks the others every
second, and the answer needs a quorum. So the old member votes for a second or two, and longer while nobody can answer.

Two majorities then need not share a disk. Member 0 commits a write with the new member 1. Member 2, which lacks the write, is elected
with the vote of the old member 1, which lacks it too, and overwrites it. That needs an election within the window.
The test shows the vote. The loss follows from reading the code, and has not been reproduced.

## Proposed fix

The members that stay must refuse the old one. In `ferry-etcd`, have each Raft request carry the URL that its sender was started with,
and refuse it unless the membership lists that URL for the sender's id. Close a member's open streams when its URL changes.
The replacement must not vote until both other members have applied the move, since one that has not would still accept the old member.

Removing the member and adding one with a new id would use etcd's own refusal of removed ids. But it changes the quorum, which
[log-disks.md](../decisions/log-disks.md) takes to be fixed, and the disk check derives the cluster's id from the members' ids.
Asking more often only shortens the window.

## Tests

`a_replaced_member_is_no_part_of_a_quorum` in `crates/ferry/tests/log/moving.rs` cuts member 1 off, moves it, kills member 2, and lets
the old member dial out again. Member 0 then commits a write, which it cannot do alone. The old supervisor is frozen to hold the window open.
