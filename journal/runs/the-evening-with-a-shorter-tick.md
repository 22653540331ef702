# The evening with a shorter tick, beside 2c715550

Each table is of one virtual machine of 32 EPYC cores of family 25 that ran nothing else. The builds ran in turn, after `make build`, each with a profile of its own code. No run of those machines is left out.

| target | result at a3530806 |
| --- | --- |
| `harborline` passes ten runs of ten | Met. 2c715550 passed eight. |
| No moved packet is delayed by over 50 ms in all | **Missed** by two runs, with 50.7 and 52.3 ms. |
| 20 ms and a scale of 1.4 s, with a third of the cores idle | **Missed.** The best runs, at a lower rate, had 25 ms. |
| `harborline-killed` passes five of five | **Missed:** two. No lower rate was tried. |
| `harborline-real` passes five of five | **Missed** even at 10 Mpps, where two passed. No rate is known to pass every time. |
| Small tiers are no slower | **Missed.** `eighth` costs 7 to 20% more in instance and switch. Its delays are within 0.5 ms of what they were. |
| Plain VXLAN is no slower | **Missed.** [`eighth-vxlan` loses packets](../bugs/vxlan-past-its-rate.md) in three runs of three. |
| A flow takes at most 200 bytes | **Missed,** since rings got their first pages beforehand. |

**The gain is in the usual packet and in the worst run.** The median delay at rest fell from 12 ms to 7, and the worst run's longest delay from 116 ms to 52. The median run's longest delay is 40 ms in both.
The runner's own lateness counts as delay, and the runner was improved too, so not all of the gain is the tier's.

**A scale has become slower on this host,** at 2.0 to 7.0 s against 2.1 to 5.1, and a median of 3.2 against 2.3. It is paced by idle time, and the shorter tick leaves less of that. The costs of a packet include the further turns, so they do not compare between the builds.

## At a3530806
`harborline-real` ran at 10 Mpps. What it lost was shed, from the first moment of the run. What `eighth-vxlan` lost was not shed.

| scenario | build | seed | stolen, s | verdict | ns in instance + switch + runner | idle cores | bytes a flow | at rest, p50 and p99, ms | longest delay of a moved flow, ms | longest pause, ms | settled, s | lost or shed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline` | 2c715550 | 254828226 | 3.5 | fail | 468 + 252 + 279 | 5.1 | 185 | 13.6, 21.0 | 115.7 | 30.4 | 2.36, 2.76 | 0 |
| `harborline` | a3530806 | 3072622325 | 1.5 | pass | 552 + 312 + 278 | 1.1 | 214 | 10.0, 17.9 | 45.0 | 18.1 | 6.99, 5.98 | 0 |
| `harborline` | 2c715550 | 105921708 | 2.8 | fail | 494 + 270 + 298 | 3.5 | 191 | 14.1, 22.0 | 89.8 | 36.9 | 5.09, 4.42 | 0 |
| `harborline` | a3530806 | 291165704 | 3.7 | pass | 555 + 298 + 285 | 1.2 | 216 | 11.0, 19.0 | 50.7 | 19.4 | 6.80, 6.83 | 0 |
| `harborline` | 2c715550 | 2811023351 | 0.5 | pass | 436 + 236 + 258 | 7.1 | 183 | 12.6, 19.0 | 48.1 | 25.8 | 2.30, 2.23 | 0 |
| `harborline` | a3530806 | 195723553 | 0.5 | pass | 540 + 306 + 252 | 2.3 | 211 | 7.3, 14.6 | 39.0 | 20.0 | 3.99, 5.27 | 0 |
| `harborline` | 2c715550 | 284861948 | 0.3 | pass | 388 + 215 + 226 | 9.8 | 182 | 12.0, 17.9 | 36.1 | 15.0 | 2.31, 2.24 | 0 |
| `harborline` | a3530806 | 94711630 | 0.4 | pass | 540 + 304 + 256 | 2.3 | 211 | 7.8, 16.1 | 47.8 | 17.9 | 3.55, 5.48 | 0 |
| `harborline` | 2c715550 | 78822227 | 0.2 | pass | 375 + 208 + 221 | 10.5 | 180 | 11.5, 17.9 | 39.7 | 17.5 | 2.29, 2.18 | 0 |
| `harborline` | a3530806 | 3206919089 | 0.1 | pass | 513 + 290 + 240 | 3.8 | 211 | 7.0, 14.1 | 34.4 | 14.3 | 3.29, 3.04 | 0 |
| `harborline` | 2c715550 | 133563092 | 0.2 | pass | 374 + 208 + 219 | 10.5 | 180 | 11.5, 17.9 | 41.0 | 16.7 | 2.29, 2.24 | 0 |
| `harborline` | a3530806 | 917216670 | 0.3 | pass | 516 + 312 + 253 | 2.8 | 212 | 6.8, 14.6 | 33.0 | 16.7 | 2.67, 2.54 | 0 |
| `harborline` | 2c715550 | 1661732280 | 0.3 | pass | 359 + 201 + 214 | 11.3 | 181 | 11.5, 16.9 | 31.4 | 15.1 | 2.30, 2.23 | 0 |
| `harborline` | a3530806 | 193452765 | 0.6 | pass | 523 + 318 + 251 | 2.4 | 211 | 6.8, 14.6 | 52.3 | 19.3 | 3.66, 2.47 | 0 |
| `harborline` | 2c715550 | 1032417438 | 0.4 | pass | 401 + 220 + 235 | 9.0 | 181 | 12.0, 17.9 | 40.8 | 22.3 | 2.29, 2.13 | 0 |
| `harborline` | a3530806 | 1787117991 | 0.3 | pass | 518 + 294 + 242 | 3.5 | 211 | 7.3, 12.6 | 41.4 | 16.5 | 2.92, 3.18 | 0 |
| `harborline` | 2c715550 | 896815971 | 0.2 | pass | 362 + 204 + 212 | 11.2 | 180 | 11.5, 16.9 | 33.3 | 17.2 | 2.37, 2.30 | 0 |
| `harborline` | a3530806 | 30032642 | 0.1 | pass | 505 + 329 + 253 | 2.6 | 212 | 6.3, 11.0 | 34.2 | 13.3 | 2.04, 2.10 | 0 |
| `harborline` | 2c715550 | 176929953 | 0.1 | pass | 359 + 202 + 216 | 11.2 | 180 | 11.5, 16.9 | 37.4 | 19.6 | 2.36, 2.20 | 0 |
| `harborline` | a3530806 | 2010830549 | 0.2 | pass | 509 + 330 + 256 | 2.4 | 212 | 6.3, 11.0 | 30.6 | 14.3 | 2.50, 2.05 | 0 |
| `eighth` | 2c715550 | 89638284 | 0.2 | pass | 525 + 240 + 592 | 7.4 | 187 | 1.12, 1.89 | 3.6 | 1.3 | 0.23, 0.19, 0.20 | 0 |
| `eighth` | a3530806 | 1821324339 | 0.1 | pass | 560 + 259 + 614 | 6.6 | 200 | 1.12, 1.95 | 3.5 | 1.2 | 0.21, 0.20, 0.21 | 0 |
| `eighth` | 2c715550 | 1931923483 | 0.0 | pass | 392 + 211 + 491 | 7.5 | 182 | 1.01, 1.63 | 2.9 | 1.0 | 0.17, 0.14, 0.16 | 0 |
| `eighth` | a3530806 | 1489115772 | 0.0 | pass | 487 + 234 + 561 | 6.8 | 204 | 1.06, 1.82 | 3.4 | 1.2 | 0.21, 0.15, 0.22 | 0 |
| `eighth` | 2c715550 | 2127826257 | 0.0 | pass | 397 + 206 + 495 | 7.0 | 184 | 1.01, 1.63 | 3.0 | 1.0 | 0.18, 0.14, 0.18 | 0 |
| `eighth` | a3530806 | 989613440 | 0.0 | pass | 468 + 223 + 537 | 6.9 | 203 | 1.06, 1.76 | 3.3 | 1.2 | 0.20, 0.15, 0.18 | 0 |
| `eighth-vxlan` | 2c715550 | 239792052 | 1.8 | pass | 1,580 + 1,556 + 2,731 | 4.5 | 194 | 1.9, 5.0 | 11.8 | 6.0 | 0.47, 0.20, 0.26 | 0 |
| `eighth-vxlan` | a3530806 | 302555650 | 0.6 | fail | 2,061 + 2,883 + 3,356 | 2.4 | 221 | 139.6, 2,064.6 | 2,140.0 | 34.8 | 3.51, 1.25, 0.60 | 9,297,924 |
| `eighth-vxlan` | 2c715550 | 3127722994 | 0.0 | pass | 1,295 + 1,184 + 2,420 | 6.2 | 183 | 1.6, 3.0 | 9.3 | 3.1 | 0.19, 0.17, 0.19 | 0 |
| `eighth-vxlan` | a3530806 | 1040715950 | 0.1 | fail | 1,500 + 2,261 + 2,997 | 2.8 | 211 | 3.5, 141.3 | 188.6 | 14.3 | 0.60, 0.32, 0.32 | 468,077 |
| `eighth-vxlan` | 2c715550 | 754415720 | 0.1 | pass | 1,407 + 1,338 + 2,490 | 5.7 | 190 | 1.6, 3.9 | 11.8 | 5.7 | 0.18, 0.16, 0.19 | 0 |
| `eighth-vxlan` | a3530806 | 27060102 | 0.0 | fail | 1,512 + 2,324 + 3,056 | 2.8 | 213 | 4.2, 186.1 | 385.5 | 32.9 | 0.60, 0.86, 0.30 | 1,601,861 |
| `harborline-udp` | 2c715550 | 225628431 | 0.2 | pass | 1,581 + 1,217 + 396 | 13.7 | 163 | 10.5, 22.0 | 38.6 | 14.0 | 2.21, 2.16 | 0 |
| `harborline-udp` | a3530806 | 3208618796 | 0.2 | pass | 2,316 + 2,204 + 522 | 3.3 | 168 | 6.8, 16.9 | 31.9 | 11.6 | 1.73, 1.52 | 0 |
| `harborline-udp` | 2c715550 | 312177440 | 0.3 | pass | 1,656 + 1,252 + 370 | 13.2 | 162 | 9.0, 21.0 | 37.9 | 14.1 | 2.22, 2.13 | 0 |
| `harborline-udp` | a3530806 | 2439822287 | 0.3 | pass | 2,280 + 2,133 + 512 | 3.9 | 169 | 6.3, 16.1 | 26.4 | 10.7 | 1.37, 1.40 | 0 |
| `harborline-udp` | 2c715550 | 3054723256 | 0.3 | pass | 1,607 + 1,221 + 348 | 13.8 | 163 | 9.0, 21.0 | 31.9 | 12.4 | 2.17, 2.10 | 0 |
| `harborline-udp` | a3530806 | 336813261 | 0.3 | pass | 2,373 + 2,294 + 531 | 2.3 | 170 | 5.5, 16.1 | 27.4 | 10.2 | 1.41, 1.34 | 0 |
| `harborline-killed` | a3530806 | 79414792 | 1.3 | fail | 554 + 290 + 289 | 1.5 | 222 | 11.5, 20.0 | 110.2 | 26.8 | 8.12, 8.42 | 0 |
| `harborline-killed` | a3530806 | 3077723407 | 0.3 | pass | 524 + 295 + 246 | 3.2 | 216 | 7.3, 14.6 | 56.1 | 17.6 | 4.54, 4.74 | 0 |
| `harborline-killed` | a3530806 | 1540920951 | 0.1 | pass | 506 + 291 + 244 | 3.9 | 220 | 7.3, 15.6 | 51.3 | 15.3 | 4.06, 3.67 | 0 |
| `harborline-killed` | a3530806 | 1404923645 | 0.3 | fail | 532 + 296 + 252 | 2.8 | 219 | 7.6, 16.1 | 76.0 | 22.8 | 4.41, 5.07 | 0 |
| `harborline-killed` | a3530806 | 1683316882 | 0.2 | fail | 494 + 314 + 243 | 3.5 | 215 | 6.5, 14.6 | 59.6 | 15.1 | 3.52, 3.25 | 0 |
| `harborline-real` | a3530806 | 416310552 | 1.1 | fail | 1,644 + 660 + 567 | 0.6 | 267 | 13.6, 30.2 | 99.1 | 40.5 | 8.34, 7.05 | 0 |
| `harborline-real` | a3530806 | 2358613230 | 0.6 | fail | 1,632 + 684 + 533 | 0.8 | 254 | 11.5, 24.1 | 55.2 | 21.6 | 6.60, 6.44 | 192 |
| `harborline-real` | a3530806 | 4024516 | 0.4 | pass | 1,569 + 685 + 496 | 1.9 | 249 | 9.5, 19.0 | 47.2 | 20.4 | 5.68, 5.26 | 0 |
| `harborline-real` | a3530806 | 2029920425 | 0.3 | pass | 1,554 + 676 + 488 | 2.1 | 250 | 9.5, 17.9 | 46.9 | 17.9 | 5.36, 4.45 | 0 |
| `harborline-real` | a3530806 | 429732341 | 0.4 | fail | 1,584 + 683 + 495 | 1.6 | 254 | 9.0, 19.0 | 57.5 | 17.4 | 6.03, 5.66 | 237,868 |

## At b31d1ca8
This was before rings got their first pages beforehand, and before bundles had receive offload again. `harborline-real` ran at 12.5 Mpps, and its invalid run carried 7.9.

| scenario | build | seed | stolen, s | verdict | ns in instance + switch + runner | idle cores | bytes a flow | at rest, p50 and p99, ms | longest delay of a moved flow, ms | longest pause, ms | settled, s | lost or shed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline` | 2c715550 | 912012706 | 1.5 | pass | 423 + 232 + 244 | 7.9 | 181 | 12.6, 19.0 | 41.7 | 20.2 | 2.37, 2.19 | 0 |
| `harborline` | b31d1ca8 | 24842660 | 0.5 | pass | 486 + 299 + 247 | 4.1 | 186 | 7.0, 14.6 | 39.4 | 16.6 | 2.28, 3.00 | 0 |
| `harborline` | 2c715550 | 215802673 | 2.1 | pass | 409 + 229 + 233 | 8.6 | 181 | 12.0, 19.0 | 47.6 | 18.6 | 2.37, 2.30 | 0 |
| `harborline` | b31d1ca8 | 2442719282 | 0.7 | pass | 507 + 314 + 253 | 3.0 | 185 | 7.3, 13.1 | 34.4 | 14.2 | 2.84, 2.28 | 0 |
| `harborline` | 2c715550 | 18717851 | 2.2 | pass | 365 + 208 + 210 | 11.0 | 180 | 11.5, 16.9 | 41.3 | 17.4 | 2.41, 2.13 | 0 |
| `harborline` | b31d1ca8 | 1743516067 | 0.9 | pass | 504 + 343 + 244 | 2.2 | 189 | 4.2, 9.0 | 29.2 | 13.7 | 1.31, 1.71 | 0 |
| `harborline-killed` | b31d1ca8 | 1551329608 | 1.2 | fail | 497 + 322 + 254 | 2.9 | 192 | 6.0, 14.1 | 59.5 | 21.9 | 3.28, 2.91 | 0 |
| `harborline-killed` | b31d1ca8 | 2278614020 | 1.1 | fail | 494 + 305 + 253 | 3.5 | 193 | 7.0, 15.1 | 60.4 | 19.7 | 3.63, 3.69 | 0 |
| `harborline-killed` | b31d1ca8 | 248111909 | 1.1 | pass | 480 + 314 + 243 | 3.8 | 188 | 5.3, 11.0 | 48.4 | 13.0 | 2.63, 2.99 | 0 |
| `harborline-real` | b31d1ca8 | 2602529750 | 2.3 | invalid | 1,499 + 1,499 + 831 | 0.0 | 499 | 675.3, 1,822.4 | 13,018.7 | 111.3 | 16.96, 13.03 | 27,477,665 |
| `harborline-real` | b31d1ca8 | 966512076 | 1.4 | fail | 1,230 + 576 + 545 | 0.3 | 256 | 15.1, 35.8 | 90.2 | 31.9 | 6.72, 6.73 | 0 |
| `harborline-real` | b31d1ca8 | 45825700 | 0.8 | fail | 1,215 + 568 + 504 | 1.0 | 249 | 12.0, 21.0 | 75.2 | 23.8 | 6.72, 6.55 | 1,251 |

## On a machine that was being stolen from
Another machine lost 79 and 80 s in two runs of a3530806. `harborline` under `tools/where-time-goes` (seed 383777705) shed 893,679 packets and was 2.6 s late. `harborline-50` at 25 Mpps (seed 123174139) carried 12.2, and shed 27 million.
A third, of plain `harborline` (seed 1022111136), lost 106 s. It failed, with a delay of 482 ms and 87,263 packets shed. 2c715550 was not run beside them.
