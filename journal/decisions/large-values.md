# Large values go in small parts, and are given up only when they stand still

## The problem
A tier at its stated limits has a table of 6.7 MB or more. Five bugs had one shape: something of that size had to arrive whole within a fixed time, or to fit one request.
A [snapshot](../bugs/snapshot-deposes.md) outlasted etcd's election timeout, a [restore](../bugs/backup-too-large.md) exceeded its limit on a request, [edits](../bugs/vip-edits-grow-log.md) filled its memory,
a [change to all tenants](../bugs/bulk-change.md) deposed each leader, and [tables](../bugs/joins-never-end.md) were sent again before they had arrived.

## The options for the log
Only the last was built.

| option | why not, or why |
| --- | --- |
| Put off a snapshot that has failed | The log then grows without bound, and each try still costs an election. |
| Only compress | It moves the size at which things fail, and a configuration need not compress well. |
| Let the state machine split values, one part in each write | The simulator would cover it. But the layout of etcd's keys would reach into the protocol, and the work of encoding would stay on the leader's thread. |
| Keep the parts among the batches, so that one read finds all | Every follower's poll would fetch the unfinished parts again, ten times a second. |
| Keep the parts apart, and let the value's own key name them | The protocol is unchanged. A member's check of its disk, by an older build too, sees the keys that it knows. |

A part is stored only if the one before it is there, and the write that names them requires the last. So a disk of an operator's own etcd that was put back amid an upload cannot leave a snapshot with a hole.

A reader fetches parts at the latest revision, since the bundled log keeps old ones for only five seconds. A newer snapshot may delete them meanwhile, and the reader then begins again.
A snapshot lives for at least as long as the next takes to store, so a reader whose link is as fast as the leader's needs two tries at most.

## The options for tables
To send a table only when asked anew would have needed a new message, and so a new format. The leader's state machine cannot see whether a table has left, but the connection can. So the rule is there, and works in format 9 too.
It may drop a table, because the protocol is safe with any message lost, and every node that lacks a table asks again.

## Numbers
Each is one run of a case of `tools/promises`, on two shared cores, with the development build.

| case | at 2c715550 | now |
| --- | --- | --- |
| `large-table:snapshot`, at 50 Mbit/s | no leader, and no failover | 200 of 200 connections open 10 s after a death |
| `large-table:joins`, at 30 Mbit/s | no instance of 4 is ready | all 4 are |
| `own-etcd:large-backup` | the restore fails | it succeeds |
| `largest:edits` | a member grows by 155 MB | by 14 MB |

The first case's table compresses well, so it does not show what the parts gain by themselves. The tests of the store use values that do not compress.
