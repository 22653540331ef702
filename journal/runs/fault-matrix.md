# What the matrix found, and what it did not

`make matrix` strikes five parties, with four kinds of fault, at five moments of a move, on real processes. All hundred scenarios
passed at the first try, because the [simulator](../decisions/simulator.md) had been there before. Each strikes twice, for less and for more
than a lease, which halves the number of runs. What did find defects was `make corners`: faults in pairs, and odd values of a
scenario's keys.

**A leader that could not hear the switches** kept its place, since it still wrote to the log, and fenced nobody: with
one owner dead, 124,810 packets went unanswered for 12 s. Two ways out were only reasoned about. Having followers pass
on the switches' news would leave the leader unable to send them the fence. Having the leader stand down would pass the
lead round for ever when the switches are simply gone. So the leader says in the head that it is deaf, and only a
follower that hears better takes over. That cannot be unsafe, because any coordinator may take over at any time.

**In three cases heirs took over five seconds**, all from waiting for most switches to have the fence. Two were mended: the wait
now [counts from the last renewal](../decisions/fencing.md), and a leader gives way when its fence does not arrive. [The third
remains](../../docs/failures.md#where-five-seconds-is-not-kept).

**A switch that is heard and cannot hear** kept every operation from ending. The leader now stops waiting for one that has come no
closer to the log for two leases, and that scenario's first scale then took 4.06 s and its second 0.04 s. A switch that is merely
late keeps getting newer tables, so it is still waited for. No safety rests on the wait: a worker forwards for as long as it is
sent packets, and in the model a switch may be late for ever.

**The runner had faults of its own.** It began to open flows before a switch that was 1.5 s late had any table. It called a reply
corrupt that had outlasted its mapping in a frozen switch.

The runner cuts links to etcd by passing them through *relays*, which must find out which process is dialling. They turned away
whoever they could not identify within a second, and each read `/proc/net/tcp` for itself to do so. On a busy machine, one run of
the log's tests turned away 3,464 connections, each of which dialled again. We then turned a dialler away only after whole
searches had not found it. Sharing one reading among those who waited was not enough: on twelve overloaded cores, two runs at once
each had 600 threads searching for diallers that had long hung up, and 11 of 14 tests timed out. A relay now asks the kernel for
the one socket, and drops it at once if it is closed.

**A step at 0 s** comes before the leader has heard of the flows, so `too-little-room` has its scale admitted when it should be
rejected. The runner was made to wait for the leader's figures. That hid a fault of the tier, so we took it out again, and the
fault remains.

## With markers, voters and shedding

Each row is the matrix, the corners and `scenarios/faults`, once each on fresh seeds: 199 runs.

| commit | where | passed |
| --- | --- | --- |
| `d9a8c00` | twelve virtual machines of 8 cores, two runs at a time on each | 199 |
| `41e1af9` | eight such machines, on crowded hosts | 193 |
| `41e1af9` | 32 idle cores, eight at a time | 199 |

The six failures were all packets held up for 51 to 117 ms, and none had a violation. The hosts took from 4 to 39% as much time as the guests' programs ran, and
in five of the six the runner itself was 14 to 84 ms late. To see whether it was the code, we ran two of the failed scenarios there, 64 runs with each of `2a4f0e8`
and `41e1af9` in turn. All passed, with worst delays of 42 and 48 ms. So we put the failures down to the hosts, but did not trace them.
