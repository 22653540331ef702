# `harborline-udp` and `rescue` against 8a53ebb8

**Both are worse at fb25394a than at 8a53ebb8. Neither cause is traced.** The builds took turns on a quiet 32-core EPYC of family 25.
No run is left out, and none lost a packet that was not shed.

| `harborline-udp` | seed | verdict | Mpps delivered | ns in instances and switches | longest delay of a moved flow, s | scales, s | shed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8a53ebb8 | 1799432971 | fail | 5.0 | 2,442, 2,650 | 0.52 | 8.0, 6.8 | 7,430 |
| | 1799433126 | fail | 5.0 | 2,373, 2,680 | 0.20 | 7.3, 5.2 | 0 |
| | 1799433266 | fail | 5.0 | 2,460, 2,640 | 0.53 | 7.5, 6.7 | 8,823 |
| fb25394a | 1799433043 | invalid | 3.8 | 2,947, 3,340 | 6.5 | 10.2, 9.3 | 8,044,385 |
| | 1799433193 | fail | 5.0 | 2,248, 2,360 | 1.1 | 5.5, 6.3 | 1,337,571 |
| | 1799433336 | invalid | 2.8 | 3,955, 4,634 | 11.9 | 12.6, 11.0 | 10,640,127 |

The new build sheds from the fill onwards, and its packets cost more the more it sheds. The guess is that links whose windows are full
send more and smaller datagrams, which keeps a full host overloaded.

| `rescue` | seed | verdict | settled, s | moved flows' p99 and longest delay, ms | shed |
| --- | --- | --- | --- | --- | --- |
| 8a53ebb8 | 1799433020 | pass | 0.36 | 3.1, 6.3 | 4,081,978 |
| | 1799433169 | pass | 0.33 | 1.7, 6.3 | 4,039,189 |
| | 1799433312 | pass | 0.36 | 2.2, 6.3 | 4,087,055 |
| fb25394a | 1799433097 | pass | 0.31 | 53, 66 | 3,641,054 |
| | 1799433238 | fail | 0.34 | 37, 52 | 3,632,863 |
| | 1799433395 | fail | 0.35 | 37, 47 | 3,676,708 |

The two failures had no violation. Their reasons were not kept.
