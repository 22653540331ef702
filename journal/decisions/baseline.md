# The baseline: holding through the log

Commit `7a7015e`. The first version that rescales a live tier from end to end. A source holds its slots from the start of the
install until the grant has been committed and the hand-over confirmed, as [OpenNF](published-protocols.md) does. We call that
*holding through the log*. Later versions are measured against it. It already has the leases, the authentication and the batched
data path, because they shaped the formats, so comparisons with it show what later work on the move and on speed bought and
nothing else.

**Five fresh seeds each**, three scenarios at a time on 32 cores that had other work too. All fifteen passed.

| scenario | pause p50 | longest pause | longest delay of a moved packet |
| --- | --- | --- | --- |
| `smoke` | 10.2 to 16.4 ms | 17.8 ms | 18.8 ms |
| `port-split` | 15.2 to 18.1 ms | 23.7 ms | 30.8 ms |
| `update-race` | 17.1 to 20.1 ms | 23.9 ms | 45.3 ms |

Two earlier attempts did not pass, for want of CPU. On an overloaded machine, where the scheduler gave the whole tier
the share of one process, nearly every run was late or invalid. On 8-core virtual machines `smoke` and
`port-split` passed five times of five, and `update-race`, with its 214 processes, once.

Real clients pass (`tools/real-clients`), the checker reports each planted defect, and a tier that flips slots and
moves no flows fails.

**`eighth` fails:**

```
Traffic     1,500,000 flows and 50,000 new a second, for 20.1 s
            3,252,996 packets a second offered, and 3,252,893 delivered

Operations             outcome      serving  flows moved  aborts   settled  busiest: flows, load
    3.000 s  scale     complete           8      570,021      20   0.532 s           1.00× 1.03×
    9.000 s  drain     replaced           8        7,473      61   6.067 s           1.02× 1.03×
   15.000 s  scale     unfinished         0        6,871      89   5.100 s           0.00× 0.00×

Milliseconds                       p50       p99     p99.9       max       samples
  pause of a slot               20.037    21.954    23.436    23.436         1,674
  delay, quiet                   0.784     1.952     6.279    12.541    27,546,521
  delay, moved flows             0.784     6.017    18.481    26.270     5,482,050
  delay, unmoved flows           0.784     2.369     6.852    16.132    32,357,313

Cost        979 ns a packet in instances and 614 in switches, 17.6 to a datagram
            181 bytes a flow, 15 MiB in a coordinator, 579,788 bytes held at most
Violations  none

FAIL  eighth, seed 22491
  - the drain at 9.000 s was replaced
  - the drain at 9.000 s settled in 6.067 s, and `rescale_within` is 5s
  - the scale at 15.000 s was unfinished
  - the scale at 15.000 s settled in 5.100 s, and `rescale_within` is 5s
```

Nothing is lost, but nothing moves. From the ninth second the log's disk was busy, commits took longer than the
20 ms for which a source will hold, and 150 of 162 moves were aborted at the deadline. That is the known weakness
of this design, met by accident on the first run. Even on a quiet disk the pause is mostly at or near the deadline,
because it contains the whole copy of up to 12,000 flows as well as the commit.
