# Harborline's evening, run by run

All runs had fresh seeds, on virtual machines of 32 EPYC cores of family 25 that ran nothing else. Each table is of one machine, where the builds ran in turn. None of a table's runs is left out.
The scripts are in `bench/` at b0a2b1bd, 98374289, d0641f68, 423bd48d, 48c92cb5 and d52eef66. A shortened evening lasts 11 s, with its scales at 2 and 6.5 s, so a scale that takes over 4.5 s is replaced and fails the run.

## c2aeeec7 beside ad4df48b

Both were built by `make build`. The runner has 12 next hops here, and 16 at ad4df48b.

| run | seed | stolen, s | verdict | Mpps | ns in instance + switch + runner | bytes a flow | at rest, p50 and p99, ms | longest delay, moved and unmoved, ms | longest pause, ms | settled, s | aborts | shed | idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ad4df48b, `harborline` | 960196357 | 11.6 | invalid | 12.34 | 981 + 709 + 500 = 2190 | 251 | 970.5, 5112.86 | 16210.0, 16214 | 63.5 | 13.03, 12.51 | 98 | 2,495,721 | 1.0 |
| ad4df48b, `harborline` | 72128457 | 0.4 | invalid | 18.49 | 660 + 412 + 389 = 1461 | 245 | 770.2, 7734.30 | 9453.9, 9455 | 49.6 | 10.17, 10.07 | 19 | 1,651,872 | 1.1 |
| ad4df48b, `harborline` | 584546748 | 21.9 | invalid | 14.35 | 848 + 570 + 457 = 1875 | 253 | 912.3, 4852.81 | 14770.0, 14762 | 54.6 | 13.18, 12.07 | 42 | 1,971,806 | 1.0 |
| ad4df48b, `harborline` | 434727505 | 0.1 | invalid | 21.81 | 555 + 326 + 350 = 1231 | 244 | 16.1, 3342.86 | 5221.3, 5237 | 47.7 | 10.54, 8.83 | 14 | 481,275 | 1.2 |
| ad4df48b, `harborline` | 790146793 | 0.1 | invalid | 21.08 | 579 + 344 + 357 = 1280 | 248 | 233.6, 4852.81 | 6993.3, 7002 | 42.5 | 10.04, 9.00 | 15 | 278,726 | 1.1 |
| `eighth` | 546849510 | 0.2 | pass | 3.25 | 512 + 259 + 607 = 1378 | 190 | 1.1, 1.89 | 4.7, 4 | 1.5 | 0.23, 0.17, 0.20 | 0 | 0 | 6.9 |
| `eighth` | 78361856 | 0.2 | pass | 3.25 | 520 + 241 + 593 = 1354 | 195 | 1.1, 1.89 | 3.6, 4 | 1.3 | 0.22, 0.17, 0.18 | 0 | 0 | 7.3 |
| `eighth` | 661981675 | 0.0 | pass | 3.25 | 446 + 218 + 533 = 1197 | 193 | 1.1, 1.76 | 3.5, 3 | 1.3 | 0.19, 0.16, 0.17 | 0 | 0 | 7.2 |
| `eighth` | 452239647 | 0.0 | pass | 3.25 | 460 + 234 + 558 = 1252 | 189 | 1.1, 1.76 | 3.1, 3 | 1.1 | 0.20, 0.15, 0.18 | 0 | 0 | 6.9 |
| `eighth` | 125228955 | 0.0 | pass | 3.25 | 464 + 224 + 556 = 1244 | 202 | 1.1, 1.70 | 3.3, 3 | 1.1 | 0.19, 0.15, 0.18 | 0 | 0 | 7.2 |
| `harborline` | 543427869 | 8.4 | fail | 24.99 | 523 + 281 + 314 = 1118 | 204 | 14.6, 24.07 | 200.8, 233 | 50.4 | 5.19, 7.31 | 16 | 0 | 1.9 |
| `harborline` | 620821869 | 1.6 | pass | 24.99 | 450 + 241 + 262 = 953 | 186 | 13.1, 19.97 | 51.3, 49 | 27.3 | 2.40, 2.19 | 0 | 0 | 6.4 |
| `harborline` | 696533754 | 0.6 | pass | 24.99 | 417 + 230 + 237 = 884 | 181 | 12.0, 18.96 | 41.7, 37 | 19.0 | 2.39, 2.19 | 0 | 0 | 8.3 |
| `harborline` | 421285216 | 0.4 | pass | 24.99 | 412 + 227 + 234 = 873 | 181 | 12.0, 18.96 | 37.1, 37 | 18.2 | 2.36, 2.19 | 0 | 0 | 8.6 |
| `harborline` | 689427274 | 3.0 | fail | 24.99 | 456 + 243 + 265 = 964 | 188 | 13.1, 19.97 | 87.2, 89 | 33.2 | 3.94, 2.13 | 0 | 0 | 6.0 |
| `harborline-half` | 364583993 | 0.5 | pass | 12.50 | 628 + 442 + 278 = 1348 | 175 | 7.0, 14.08 | 22.6, 23 | 11.3 | 2.27, 2.16 | 0 | 0 | 13.4 |
| `harborline-half` | 875295144 | 0.2 | pass | 12.50 | 632 + 450 + 277 = 1359 | 175 | 6.5, 14.08 | 23.0, 22 | 10.8 | 2.36, 2.24 | 0 | 0 | 13.2 |
| `harborline-half` | 642901374 | 0.2 | pass | 12.50 | 620 + 438 + 268 = 1326 | 176 | 6.8, 14.08 | 24.5, 24 | 12.5 | 2.35, 2.27 | 0 | 0 | 13.7 |
| `harborline-udp` | 556283131 | 3.3 | pass | 5.00 | 1738 + 1325 + 463 = 3526 | 163 | 14.1, 23.05 | 41.7, 39 | 15.0 | 2.11, 2.17 | 0 | 0 | 11.8 |
| `harborline-udp` | 867367623 | 0.2 | pass | 5.00 | 1591 + 1286 + 403 = 3280 | 163 | 11.0, 22.02 | 38.7, 37 | 13.5 | 2.16, 2.17 | 0 | 0 | 13.2 |
| `harborline-udp` | 272767586 | 0.2 | pass | 5.00 | 1517 + 1283 + 377 = 3177 | 162 | 10.5, 22.02 | 36.1, 35 | 15.4 | 2.14, 2.17 | 0 | 0 | 13.9 |
| `rescue` | 88875037 | 0.0 | pass | 0.94 | 4873 + 879 + 1241 = 6993 | 252 | 1.6, 2.88 | 21.6, 0 | 1.9 | 0.37 | 0 | 3,552,752 | 6.1 |
| `rescue` | 754620167 | 0.1 | pass | 0.94 | 4923 + 1019 + 1316 = 7258 | 243 | 1.6, 2.88 | 22.9, 0 | 2.4 | 0.38 | 0 | 3,524,914 | 5.7 |
| `rescue` | 979138733 | 0.0 | pass | 0.94 | 4751 + 808 + 1135 = 6694 | 239 | 1.6, 2.78 | 16.2, 0 | 1.7 | 0.35 | 0 | 3,479,953 | 5.3 |
| `rescue` | 767335250 | 0.0 | pass | 0.94 | 4861 + 941 + 1238 = 7040 | 233 | 1.6, 2.88 | 11.3, 0 | 3.2 | 0.39 | 0 | 3,518,017 | 6.1 |
| `rescue` | 550149131 | 0.0 | pass | 0.94 | 4782 + 832 + 1145 = 6759 | 246 | 1.6, 2.88 | 23.7, 0 | 3.3 | 0.36 | 0 | 3,464,027 | 5.4 |

| target | result |
| --- | --- |
| `harborline` passes five of five, of the runs with under 5 s stolen | **Missed.** Three of four such runs passed. The fourth had 3 s stolen, and was not traced. |
| No packet of a moved flow is delayed by over 50 ms in all | **Missed.** Two runs kept to it, and a third took 51 ms. |
| `harborline-half` passes with room | Met, with 25 ms at most. |
| A packet costs at most 0.6 of what it did | **Missed.** The medians' ratio is 0.65. The pairs' are 0.51, 0.65, 0.47, 0.71 and 0.75, and ad4df48b lost more to the hypervisor in the two lowest. |
| A flow takes at most 200 bytes | **Missed** by one run of five in `eighth`, with 202, and one in `harborline`, with 204. |
| A scale settles within 3 s, and aborts no move | Met by the three runs that passed, and **missed** by the other two. |
| `eighth`'s quiet p99 is under 2 ms | Met. |

40257b9b passed `harborline` five times of five on another machine, with 37 to 48 ms, 847 to 918 ns and at most 1.1 s stolen. The two runs here that had as little stolen are in those ranges. The two builds were not run in turn.

## Lower rates

The whole evening with only `pps` changed, on the code of c2aeeec7 and another machine of family 25. The two rates ran in turn.

| Mpps asked | seed | stolen, s | verdict | ns in instance + switch + runner | bytes a flow | longest delay, moved and unmoved, ms | longest pause, ms | settled, s | shed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 393914593 | 0.8 | pass | 494 + 278 + 266 | 179 | 54, 41 | 24 | 2.51, 2.25 | 0 |
| 20 | 895997745 | 247.4 | invalid | 586 + 326 + 311 | 214 | 3,040, 3,025 | 85 | 2.37, 12.10 | 8,601 |
| 20 | 557874551 | 3.4 | pass | 521 + 289 + 285 | 180 | 43, 37 | 22 | 2.24, 2.20 | 0 |
| 20 | 630198033 | 0.6 | pass | 458 + 261 + 245 | 180 | 35, 31 | 16 | 2.30, 2.17 | 0 |
| 20 | 533560495 | 0.5 | pass | 461 + 264 + 247 | 179 | 39, 35 | 17 | 2.24, 2.20 | 0 |
| 22.5 | 910039750 | 0.7 | pass | 451 + 250 + 252 | 180 | 46, 37 | 20 | 2.33, 2.23 | 0 |
| 22.5 | 328728303 | 45.2 | fail | 514 + 282 + 295 | 189 | 98, 99 | 33 | 4.01, 2.20 | 0 |
| 22.5 | 215096172 | 1.5 | pass | 487 + 267 + 279 | 182 | 59, 56 | 31 | 2.79, 2.19 | 0 |
| 22.5 | 553870904 | 0.4 | pass | 436 + 243 + 240 | 180 | 42, 35 | 21 | 2.38, 2.24 | 0 |
| 22.5 | 617058845 | 0.7 | pass | 454 + 254 + 252 | 184 | 52, 46 | 23 | 2.32, 2.37 | 0 |

At each rate all four runs with under 5 s stolen passed. But a lower rate does not bring the whole delay under 50 ms: three of those eight runs took 52 to 59.

## With as many next hops

The shortened evening, with the number of next hops set in both runners. dd7bb4eb had a stale profile.

| run | seed | stolen, s | verdict | Mpps | ns in instance + switch + runner | bytes a flow | at rest, p50 and p99, ms | longest delay, moved and unmoved, ms | longest pause, ms | settled, s | aborts | shed | idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ad4df48b, 12 | 62499227 | 36.4 | invalid | 11.99 | 1075 + 626 + 492 = 2193 | 184 | 344.5, 872.94 | 6859.3, 6852 | 43.5 | 4.72, 5.88 | 66 | 193,841 | 1.4 |
| ad4df48b, 12 | 425996586 | 21.9 | invalid | 11.44 | 1125 + 691 + 507 = 2323 | 184 | 336.6, 911.74 | 6768.6, 6762 | 46.0 | 4.61, 5.38 | 63 | 223,715 | 1.3 |
| ad4df48b, 12 | 197685889 | 0.1 | invalid | 18.29 | 685 + 378 + 376 = 1439 | 180 | 128.1, 401.60 | 3303.8, 3311 | 41.5 | 4.69, 4.41 | 49 | 0 | 1.7 |
| dd7bb4eb, 12 | 684645698 | 8.7 | fail | 24.80 | 565 + 312 + 327 = 1204 | 213 | 21.0, 47.64 | 2004.9, 2043 | 74.4 | 4.71, 7.67 | 126 | 37,974 | 0.2 |
| dd7bb4eb, 12 | 968311859 | 0.1 | fail | 24.97 | 494 + 273 + 276 = 1043 | 179 | 13.1, 21.00 | 78.6, 69 | 27.7 | 3.04, 2.15 | 0 | 0 | 4.0 |
| dd7bb4eb, 12 | 950006657 | 0.3 | pass | 24.97 | 440 + 245 + 238 = 923 | 174 | 12.0, 18.96 | 41.4, 44 | 17.6 | 2.28, 2.19 | 0 | 0 | 7.2 |
| dd7bb4eb, 16 | 913206007 | 6.3 | fail | 24.97 | 546 + 297 + 322 = 1165 | 185 | 14.6, 33.82 | 110.3, 94 | 38.8 | 4.62, 5.15 | 6 | 0 | 0.6 |
| dd7bb4eb, 16 | 518570717 | 0.1 | pass | 24.97 | 490 + 270 + 284 = 1044 | 178 | 13.1, 19.97 | 57.2, 56 | 28.6 | 2.58, 2.26 | 0 | 0 | 4.0 |
| dd7bb4eb, 16 | 69876223 | 0.1 | pass | 24.97 | 450 + 249 + 254 = 953 | 175 | 12.0, 17.92 | 43.5, 39 | 20.6 | 2.26, 2.23 | 0 | 0 | 6.3 |
| dd7bb4eb, `harborline-50` at full length | 467625235 | 12.9 | fail | 17.99 | 791 + 364 + 384 = 1539 | 150 | 14.1, 23.05 | 123.3, 124 | 35.9 | 10.26, 6.58 | 8 | 0 | 2.0 |
| dd7bb4eb, `harborline-50` at full length | 986204947 | 0.4 | pass | 14.99 | 673 + 324 + 301 = 1298 | 146 | 11.5, 16.91 | 36.0, 32 | 20.4 | 2.22, 2.24 | 0 | 0 | 11.0 |
| dd7bb4eb, `harborline-50` at full length | 212493270 | 0.4 | pass | 17.99 | 588 + 282 + 286 = 1156 | 146 | 12.0, 17.92 | 44.7, 35 | 19.4 | 2.25, 2.18 | 0 | 0 | 9.6 |

Like with like, the pairs' ratios are 0.55, 0.45 and 0.64. Only the last pair had no time stolen. Sixteen next hops cost −39, 1 and 30 ns more than twelve, so the shipped runners' difference flatters the ratio by 0.02 at most.
The machine became faster by a quarter in six minutes, and much of that was with nothing stolen. So stolen time does not show all that a neighbour takes.

**What limits `harborline-50`** is processor time. At 15 Mpps it took 19.5 cores, and at 18 Mpps 20.8 on the faster machine. Its 800,000 new flows a second cost the same at any packet rate.
The 18 Mpps run that passed had 9.6 cores idle, so a somewhat higher rate may pass on a quiet machine. None was tried.

## Plain VXLAN

`eighth-vxlan`, cut to 6 s and one scale, on a busy machine. 16feabb4 had a stale profile.

| run | seed | stolen, s | verdict | Mpps | ns in instance + switch + runner | bytes a flow | at rest, p50 and p99, ms | longest delay, moved and unmoved, ms | longest pause, ms | settled, s | aborts | shed | idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ad4df48b | 59087962 | 19.1 | fail | 3.25 | 1854 + 1685 + 2769 = 6308 | 186 | 2.2, 17.30 | 171.4, 172 | 21.2 | 1.14 | 0 | 2,764 | 3.1 |
| ad4df48b | 869441643 | 17.4 | pass | 3.25 | 1885 + 1765 + 2861 = 6511 | 165 | 2.6, 9.31 | 38.8, 39 | 10.6 | 0.98 | 0 | 0 | 2.9 |
| ad4df48b | 201658430 | 8.6 | pass | 3.25 | 1732 + 1561 + 2761 = 6054 | 160 | 2.1, 6.20 | 13.5, 13 | 5.9 | 0.71 | 0 | 0 | 3.9 |
| 16feabb4 | 735188595 | 117.0 | fail | 3.10 | 2020 + 1546 + 2250 = 5816 | 217 | 4.0, 69.07 | 737.5, 768 | 62.4 | 3.98 | 19 | 473,868 | 1.9 |
| 16feabb4 | 855267606 | 14.9 | pass | 3.25 | 1676 + 1667 + 2860 = 6203 | 183 | 2.2, 7.45 | 34.3, 28 | 10.5 | 0.52 | 0 | 0 | 3.6 |
| 16feabb4 | 351875953 | 18.4 | pass | 3.25 | 1778 + 1779 + 2862 = 6419 | 182 | 2.5, 12.32 | 29.9, 30 | 9.8 | 1.01 | 0 | 0 | 3.0 |

Instance and switch took 3,293 to 3,650 ns at ad4df48b, and 3,343 to 3,566 at 16feabb4. The failed run of 16feabb4 lost 114,143 packets beside those that it shed.

## A fix that halved the rate

c4185edd was to be the build above. Its tests of function had passed, and its profile was fresh.

| run | seed | stolen, s | verdict | Mpps | ns in instance + switch + runner | bytes a flow | at rest, p50 and p99, ms | longest delay, moved and unmoved, ms | longest pause, ms | settled, s | aborts | shed | idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ad4df48b | 157568216 | 2.5 | invalid | 17.49 | 708 + 431 + 405 = 1544 | 247 | 499.9, 8237.61 | 10553.7, 10552 | 49.0 | 12.75, 10.65 | 30 | 1,115,037 | 1.1 |
| ad4df48b | 700144496 | 1.1 | invalid | 17.22 | 716 + 441 + 411 = 1568 | 251 | 385.1, 9177.14 | 10998.8, 10999 | 52.0 | 10.78, 10.49 | 24 | 1,106,963 | 1.1 |
| ad4df48b | 147656669 | 8.7 | invalid | 16.42 | 752 + 466 + 421 = 1639 | 255 | 434.4, 10754.19 | 11834.7, 11750 | 62.8 | 10.31, 11.78 | 50 | 657,733 | 1.1 |
| ad4df48b | 221907655 | 18.6 | invalid | 15.36 | 808 + 502 + 440 = 1750 | 251 | 934.3, 12322.86 | 12059.6, 12169 | 50.3 | 11.27, 12.25 | 62 | 890,983 | 1.0 |
| ad4df48b | 731283224 | 0.1 | invalid | 20.67 | 592 + 354 + 360 = 1306 | 246 | 434.4, 5901.39 | 7973.9, 7980 | 45.5 | 9.17, 8.70 | 11 | 928,724 | 1.1 |
| c4185edd | 107291342 | 0.7 | invalid | 16.65 | 918 + 501 + 417 = 1836 | 301 | 355.5, 3342.86 | 17621.2, 17633 | 67.9 | 13.17, 13.84 | 564 | 32,290,298 | 0.2 |
| c4185edd | 462959120 | 0.6 | invalid | 17.53 | 882 + 466 + 396 = 1744 | 290 | 33.8, 999.82 | 10784.7, 10848 | 94.8 | 13.05, 13.22 | 540 | 33,779,422 | 0.2 |
| c4185edd | 853673665 | 11.3 | invalid | 12.70 | 1164 + 680 + 539 = 2383 | 274 | 1344.3, 5377.10 | 19749.2, 19750 | 138.2 | 13.07, 13.26 | 729 | 27,799,445 | 0.2 |
| c4185edd | 799835863 | 3.0 | invalid | 13.07 | 1127 + 680 + 516 = 2323 | 267 | 1213.2, 6685.72 | 16570.6, 16577 | 91.7 | 13.03, 13.65 | 685 | 30,248,647 | 0.1 |
| c4185edd | 514796717 | 0.8 | invalid | 17.87 | 899 + 444 + 364 = 1707 | 291 | 16.9, 35.85 | 11351.6, 11356 | 102.3 | 13.07, 13.65 | 473 | 25,168,239 | 0.2 |

Four of its runs also counted 24,000 to 3.3 million violations beyond the shed packets. Their kinds were not kept, and they were not traced. The guess is datagrams that full sockets dropped.

The shortened evening then narrowed it down. All but the last two rows had dd7bb4eb's profile, and this machine was too slow for any of them to pass.

| run | seed | stolen, s | verdict | Mpps | ns in instance + switch + runner | bytes a flow | at rest, p50 and p99, ms | longest delay, moved and unmoved, ms | longest pause, ms | settled, s | aborts | shed | idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| dd7bb4eb | 948018761 | 12.3 | fail | 24.97 | 545 + 292 + 309 = 1146 | 187 | 14.6, 24.07 | 193.5, 197 | 53.0 | 4.71, 6.48 | 18 | 0 | 0.8 |
| dd7bb4eb | 775393428 | 4.0 | fail | 24.97 | 548 + 298 + 309 = 1155 | 183 | 14.6, 26.12 | 90.0, 101 | 29.5 | 4.62, 4.61 | 9 | 0 | 0.9 |
| b771f524 | 58102550 | 11.1 | fail | 24.97 | 548 + 296 + 316 = 1160 | 197 | 14.6, 24.07 | 463.4, 457 | 43.8 | 4.68, 6.25 | 51 | 5,481 | 0.7 |
| a4ed7abf | 202942016 | 5.2 | fail | 24.97 | 542 + 294 + 301 = 1137 | 189 | 14.1, 24.07 | 274.1, 212 | 50.1 | 4.61, 4.46 | 11 | 0 | 1.3 |
| c4185edd | 514835685 | 2.2 | invalid | 12.09 | 1203 + 741 + 563 = 2507 | 245 | 438.3, 1172.31 | 11082.7, 11075 | 92.8 | 4.55, 12.56 | 856 | 19,961,993 | 0.2 |
| c4185edd, its own profile | 321380089 | 8.8 | invalid | 12.44 | 1189 + 691 + 553 = 2433 | 253 | 517.7, 1333.79 | 12479.4, 12327 | 81.6 | 4.53, 12.91 | 387 | 15,111,744 | 0.2 |
| c4185edd, its own profile | 840657314 | 4.4 | invalid | 11.00 | 1299 + 827 + 613 = 2739 | 243 | 518.0, 1223.69 | 12363.8, 12584 | 141.8 | 4.60, 13.45 | 679 | 17,259,437 | 0.3 |

A profile showed the cause: 8bc5b07c, the fix of [small-mss](../bugs/small-mss.md), took every connection with a small MSS off the fast path, and the runner's SYNs announce 536.
Reading the change had not found it, since nobody knew that of the runner. The workload stayed as it was, and the commit was taken out. A change to the packet path needs one timed evening before it lands, however rare its case seems.
