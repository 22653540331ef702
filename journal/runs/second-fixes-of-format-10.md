# The main job beside the last release, in turn

## The first fixes of format 10, with the old profile

`harborline` ran on 2c715550 and on 89977c71 strictly in turn, on one virtual machine with 32 cores of family 25 that ran nothing else. Each was built by `make build`. 89977c71 still had the profile of 2c715550.
The host was taking much of the machine's time during all but the last pair. Cost is in nanoseconds a packet, in instances and in switches. Delay is the longest of a moved flow.

| seed | 2c715550: stolen | cost | delay | shed | 89977c71: stolen | cost | delay | shed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9101 | 160 s | 544 + 290 | 1.7 s | 69,947 | 129 s | 611 + 358 | 6.5 s | 449,497 |
| 9102 | 151 s | 534 + 284 | 1.3 s | 695 | 136 s | 617 + 351 | 5.5 s | 184,202 |
| 9103 | 136 s | 533 + 290 | 2.1 s | 157,052 | 110 s | 610 + 353 | 4.5 s | 267,434 |
| 9104 | 66 s | 509 + 274 | 114 ms | 0 | 52 s | 606 + 345 | 4.3 s | 93,033 |
| 9105 | 35 s | 507 + 270 | 142 ms | 0 | 50 s | 621 + 356 | 5.0 s | 235,704 |
| 9106 | 92 s | 536 + 289 | 1.4 s | 8,920 | 68 s | 614 + 347 | 4.4 s | 183,462 |
| 9107 | 97 s | 529 + 287 | 482 ms | 0 | 57 s | 617 + 356 | 4.3 s | 304,881 |
| 9108 | 74 s | 517 + 279 | 372 ms | 0 | 17 s | 599 + 339 | 3.6 s | 179,641 |
| 9109 | 24 s | 506 + 272 | 120 ms | 0 | 7 s | 501 + 286 | 2.0 s | 162,835 |
| 9110 | 0 s | 349 + 197 | 32 ms | 0 | 0 s | 383 + 222 | 31 ms | 0 |

Each build passed only the last run. But 89977c71 was worse in each of the other nine, as a rule with less stolen, and it cost more in nine of the ten: 11% more on the quiet host.
So [evening-less-steady](../bugs/evening-less-steady.md) is a real regression, and stolen time does not explain it. These runs do not say how much of it is the stale profile, and how much the fixes.

## The profile

The profile was recorded again after the second fixes, on 16 idle cores, and all four training runs passed. Then 2f946ca2 ran in turn with 2c715550, in the same way, on another such machine.

| seed | 2c715550: stolen | cost | delay | settled | 2f946ca2: stolen | cost | delay | settled |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9201 | 16 s | 480 + 258 | 72 ms | 3.5 s, 3.2 s | 9 s | 497 + 274 | 91 ms | 4.7 s, 4.7 s |
| 9202 | 39 s | 488 + 262 | 102 ms | 3.1 s, 4.8 s | 16 s | 509 + 282 | 110 ms | 5.3 s, 6.2 s |
| 9203 | 11 s | 474 + 254 | 123 ms | 4.2 s, 3.6 s | 9 s | 488 + 268 | 89 ms | 4.0 s, 3.9 s |

Nothing was shed or lost, and every run of both failed the 50 ms. A packet now costs 4 to 5% more than in the release, so the stale profile seems to have been most of the regression. Scales still take longer as a rule.
