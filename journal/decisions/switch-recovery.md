# A switch that starts with no leader recovers from its disk

## The problem
A switch needed the log for its table and its incarnation. With the log down, each switch that restarted stayed out, and the third of five stopped all traffic for 79 s
([leaderless-switch](../bugs/leaderless-switch.md), [last-voters](../bugs/last-voters.md)).

## The incarnation
| option | against |
| --- | --- |
| Keep the last one | Packet numbers, link marks, the replay window and the clock would all have to carry on, or be saved on the packet path. |
| The next version number | An earlier attempt: there may be none free, and the log replaced that life on its return, with the packets that it kept. |
| A random or timed number, adopted by the log later | It needs more than the 32 bits that each run of packets and each cursor has. |
| **Five of the 32 bits count recoveries** | Tables end at 134 million versions, and a switch at 31 recoveries between two joins. |

The log never hears of a recovered life as a member, so there is nothing to adopt or replace. A request to join counts only once its sender has seen a table, so a switch recovers only while it has seen none.
A leader that could not have the join stored sends none.

## Old files
The file may be an old copy, and the switch cannot tell. To catch up from the other voters before voting would fail just where the vote is needed, with one of three stopped and another restarting.
So it renews leases that hold, and revives one only together with all the others. A majority and one more would allow for one old file, but not for several forgotten switches that boot together.

A lease that never lapses was a hole, found by reasoning. A switch that had missed a whole change of voters, and another whose file was put back to before it, could keep that lease going in a set that the log had let expire.
But the worker has held its lease by the new set or by the leader meanwhile, so it knows of that set. It says so in each request, and a switch whose file is older gives it no vote.

What is left is a file that is put back, and its switch started and recovered, within about a lease of its reporting a fence. The leader counts only switches that it still hears, which keeps the window that short.

## What the seeds found
| seed | fault | fix |
| --- | --- | --- |
| 2000000172 | An old configuration lacked a public address, so a reply was steered to the wrong slot and lost. | Each request for a lease gives the version of the asker's configuration, and a switch that sees a newer one does not begin. |
| 2000000076 | A worker that had answered a probe was never greeted, went on asking the old life, and never ended a quarantine. | It takes the life from any renewal. |
| 2000001209 | The leader took the switch for the process before it, which was resigning, and never gave it a vote. | Reports name the life. |

## On real processes
Five switches, four instances and three log hosts in network namespaces, at 4,900 packets a second with 8,000 long flows and a router that follows `/readyz`. One log host loses power, a second member restarts, and three switches are then killed in turn, 20 s apart.
The log stays down for 80 s more. Each build was run once.

| | before | after |
| --- | --- | --- |
| switches ready after the third kill | 2 of 5 | 5 of 5 |
| longest delay of a packet | 78.9 s | 10.7 ms |
| packets that took over 50 ms | 198,991 | 0 |
| packets lost, all at a killed switch | 315 | 162 |
| flows remapped or misdelivered | 0 | 0 |

## Not built
A switch that gives up after SIGTERM says that it is done, and the log then counts on its silence. So it erases its table, and a restart by `systemctl restart` during an outage waits for a leader.
It exits only if its vote is not needed. To recover there too, it would have to exit without a word, and then stay listed if it was never started again.
