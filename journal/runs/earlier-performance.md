# Performance of earlier builds

Each figure is of the commit that it names. [Performance](../../docs/performance.md) has the current ones.
Unless it says otherwise, a figure is from a virtual machine of 32 cores that tier, etcd and traffic share: an AMD EPYC, except under [Earlier builds](#earlier-builds).
Authentication is on, seeds are fresh, and every packet is checked. A pair of figures is the **median / worst** of all
runs, failed ones too. `make bench` repeats the main ones, and `make evening` runs `harborline` alone.

The names are those of [scenarios](../../scenarios). `harborline` is the large tier that Ferry is sized for, with 200 switches and 12 million
flows, and `eighth` is an eighth of it. A *pause* is the time for which a moving slot is not served. A packet's *delay* is seen from outside,
and is *quiet* if no operation is running. [scenarios.md](../../crates/lab/README.md#the-report) defines each figure.

Both scenarios use edge bundles. Real hosts send [plain VXLAN](#plain-vxlan), which costs more.

## fa8572a1 against 8a53ebb8

The two alternated three times on 32 virtual AMD EPYC cores (family 25). `fa8572a1`, which has format 7, had these longest pauses, in ms: 1.11/1.38/1.25 in `eighth`, 32/14/32 in `harborline-half`, 40/42/39 in `harborline`
and 61/70/62 in `harborline-udp`. It passed 3, 1, 0 and 0 runs of three. Its median CPU in `harborline` was 0.90 of the release's, which missed the target of 0.5.
The figures for plain VXLAN beside the kernel's NAT were then of `96e2c200`.

| `fa8572a1` | `eighth` | `harborline-half` | `harborline` | `harborline-udp` |
|---|---|---|---|---|
| seed, less 1799431000 | 226/506/778 | 249/529/800 | 290/567/839 | 342/616/888 |
| Mpps carried | 3.25 | 12.5 | 16.4/18.6/18.4 | 4.0/4.9/4.9 |
| instance ns/packet | 584/531/545 | 933/791/882 | 755/655/662 | 2902/2337/2245 |
| switch ns/packet | 343/287/291 | 604/560/599 | 448/390/395 | 3139/2460/2435 |
| bytes/flow | 191/186/191 | 171/171/172 | 180/184/183 | 155/151/148 |
| scale's p99 delay | 1.9/2.0/2.0 | 57/15/31 | 10226/8657/9177 | 6686/3213/500 |
| scale's longest delay | 3.2/3.3/3.3 | 121/47/103 | 11142/9421/9952 | 7012/3530/784 |
| packets shed | 0 | 0 | 14389/5/0 | 7304869/3642844/2231355 |

| `8a53ebb8` | `eighth` | `harborline-half` | `harborline` |
|---|---|---|---|
| seed, likewise | 102/393/664 | 125/415/686 | 164/452/724 |
| verdict | all pass | all fail | all invalid |
| Mpps | 3.25 | 12.5 | 15.9/18.0/18.6 |
| instance ns/packet | 594/533/521 | 908/838/826 | 886/762/732 |
| switch ns/packet | 374/341/335 | 637/600/601 | 451/407/395 |
| bytes/flow | 189/189/187 | 166/164/163 | 249/229/232 |
| scale's p99 delay | 1.7/1.6/1.8 | 15/14/16 | 11274/9706/8657 |
| scale's longest delay | 3.4/3.0/3.7 | 69/57/69 | 12529/10388/9492 |
| packets shed | 0 | 0 | 376765/167024/144527 |
| longest pause | 0.93/1.42/1.04 | 26/18/19 | 54/45/44 |
| quiet p99 | 1.5 | 6.8/5.5/5.3 | 1213/8657/7999 |
| slowest operation, s | 0.19/0.20/0.21 | 4.0/3.0/3.0 | 13/7.2/7.8 |

**`harborline-half` scales more slowly now, twice with longer delays.** No run lost a packet that was not shed, or doubled, reordered or remapped one.
The hypervisor stole 19 s in the first turn (the release's: 10), and under 2 afterwards.

## Against the last release

`8a53ebb8` and `2d9b32af` took turns, three times each, on an EPYC of family 25 whose host was crowded. Each turn ran `ferry-lab run SCENARIO --seed SEED` for both scenarios, on rings.
*Waited* is the seconds for which the machine's cores waited for the host's in that turn. It was much longer in the new build's turns, so the delays say little, but the shedding and the cost of a packet in `harborline-half` are far outside that noise.

| scenario | build | seed | waited | verdict | instance ns a packet | switch ns a packet | longest pause, ms | longest delay of a moved flow, ms | slowest operation, s | packets shed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `eighth` | `8a53ebb8` | 1799419599 | 26 | pass | 652 | 404 | 1.0 | 3.1 | 0.23 | 0 |
| | | 1799419759 | 42 | pass | 717 | 411 | 1.7 | 6.9 | 0.33 | 0 |
| | | 1799419959 | 147 | **fail** | 1,045 | 525 | 21 | 129 | 0.66 | 0 |
| | `2d9b32af` | 1799419670 | 249 | **fail** | 858 | 485 | 12 | 63 | 0.74 | 0 |
| | | 1799419840 | 470 | pass | 817 | 492 | 9.1 | 27 | 0.52 | 0 |
| | | 1799420055 | 77 | pass | 849 | 488 | 4.4 | 20 | 0.40 | 0 |
| `harborline-half` | `8a53ebb8` | 1799419622 | 26 | **fail** | 1,010 | 642 | 44 | 573 | 10 | 0 |
| | | 1799419782 | 42 | **invalid** | 1,094 | 708 | 94 | 3,945 | 8.5 | 177,388 |
| | | 1799419985 | 147 | **invalid** | 1,351 | 829 | 58 | 8,305 | 12 | 338,236 |
| | `2d9b32af` | 1799419695 | 249 | **invalid** | 1,841 | 2,592 | 520 | 16,425 | 15 | 10,342,756 |
| | | 1799419863 | 470 | **did not start** | | | | | | |
| | | 1799420078 | 77 | **invalid** | 2,543 | 2,485 | 86 | 18,633 | 15 | 12,765,622 |

Neither build carries `harborline-half` on that machine, and **the new one is far worse**: see [full-rate](../bugs/full-rate.md). No run lost a packet that was not shed, or doubled, reordered or remapped one.

## What the fixes cost

### All the fixes

`2514181` is from before [the journal's bugs](../README.md) were mended, and `a841be38` from after. They took turns on rings, with fresh seeds: three times each with both scenarios on one machine,
and then five times each with `harborline-half` on another, to see how often it sheds. Each row is one run, and none is left out. *Waited* is the seconds for which the machine's cores waited for the host's in that turn, which on the first machine had both scenarios.

| scenario, machine | build | seed | waited | verdict | instance ns a packet | switch ns a packet | instance bytes a flow | longest pause, ms | quiet delay p99, ms | longest delay of a moved flow, ms | slowest operation, s | aborted moves | packets shed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `eighth`, 1 | `2514181` | 1798915567 | 2.2 | pass | 537 | 339 | 176 | 1.1 | 1.5 | 3.2 | 0.21 | 0 | 0 |
| | | 1798915690 | 14 | pass | 548 | 351 | 174 | 1.2 | 1.5 | 3.8 | 0.24 | 0 | 0 |
| | | 1798915812 | 1.1 | pass | 541 | 330 | 176 | 1.3 | 1.5 | 3.0 | 0.18 | 0 | 0 |
| | `a841be38` | 1798915629 | 0.7 | pass | 558 | 351 | 190 | 1.3 | 1.5 | 3.6 | 0.19 | 0 | 0 |
| | | 1798915751 | 1.9 | pass | 547 | 362 | 190 | 1.9 | 1.5 | 12 | 0.19 | 0 | 0 |
| | | 1798915872 | 0.2 | pass | 506 | 324 | 189 | 1.2 | 1.5 | 2.8 | 0.17 | 0 | 0 |
| `harborline-half`, 1 | `2514181` | 1798915589 | 2.2 | pass | 742 | 559 | 142 | 14 | 5.5 | 34 | 2.1 | 2 | 0 |
| | | 1798915712 | 14 | pass | 794 | 609 | 135 | 14 | 7.0 | 27 | 3.1 | 0 | 0 |
| | | 1798915834 | 1.1 | pass | 712 | 539 | 137 | 12 | 5.0 | 28 | 2.1 | 0 | 0 |
| | `a841be38` | 1798915651 | 0.7 | **fail** | 844 | 601 | 166 | 21 | 5.5 | 60 | 2.7 | 4 | **21,591** |
| | | 1798915773 | 1.9 | **fail** | 884 | 620 | 164 | 20 | 7.6 | 85 | 3.6 | 0 | 0 |
| | | 1798915895 | 0.2 | **fail** | 793 | 578 | 162 | 25 | 5.0 | 54 | 2.5 | 0 | 0 |
| `harborline-half`, 2 | `2514181` | 1798916215 | 22 | **fail** | 837 | 591 | 141 | 24 | 15 | 183 | 4.1 | 0 | 0 |
| | | 1798916314 | 22 | **fail** | 843 | 599 | 140 | 34 | 11 | 110 | 4.4 | 0 | 0 |
| | | 1798916393 | 15 | pass | 755 | 548 | 138 | 12 | 6.3 | 28 | 2.0 | 0 | 0 |
| | | 1798916471 | 63 | **fail** | 835 | 600 | 143 | 46 | 22 | 234 | 5.5 | 1 | 0 |
| | | 1798916568 | 31 | **fail** | 896 | 639 | 144 | 39 | 17 | 159 | 7.0 | 0 | 0 |
| | `a841be38` | 1798916256 | 28 | **invalid** | 1,064 | 656 | 184 | 51 | 1,606 | 2,679 | 13 | 68 | **55,307** |
| | | 1798916354 | 4.0 | **fail** | 893 | 608 | 164 | 34 | 7.6 | 96 | 5.3 | 0 | 0 |
| | | 1798916431 | 12 | **fail** | 923 | 630 | 166 | 31 | 7.8 | 68 | 4.7 | 0 | 0 |
| | | 1798916511 | 62 | **invalid** | 1,039 | 643 | 185 | 62 | 1,082 | 1,090 | 11 | 16 | **9,893** |
| | | 1798916608 | 21 | **fail** | 1,053 | 656 | 193 | 44 | 901 | 939 | 9.4 | 9 | **5,290** |

- **`eighth` is as fast as it was,** as far as three runs show. A flow takes 8% more memory.
- **`harborline-half` [no longer keeps the 50 ms](../bugs/full-rate.md).** By the medians on the first machine, a packet costs an instance 14% more and a switch 8% more, a flow takes 20% more memory, and the slowest scale takes 30% longer. On the second those are 24%, 7%, 30% and twice as long.
- **It has less time to spare for a crowded host.** Where the cores waited over 20 s, the old build was up to 0.26 s late. The new one fell a second or more behind, and shed. In the invalid runs the runner could not offer all the traffic, and in one the second scale replaced the first.
- **One run shed at rest on a quiet host,** for 85 ms, 7 s after its last scale. Its longest delay at rest was 150 ms. That was not traced, but fits [stall-sheds](../bugs/stall-sheds.md).

The verdict counts those shed packets as lost. No run lost any other, or doubled, reordered or remapped anything. UDP between the nodes was not measured.

### On the way

`2514181` and `3545aa5`, which has the first of the fixes, took turns on one machine, three times each, on rings and with fresh seeds.
Each turn ran both scenarios. The machine's cores waited 57, 26 and 60 s for the host's in the old build's turns, and 19, 3 and 59 s in the new one's.

| | `eighth`, before | after | `harborline-half`, before | after |
| --- | --- | --- | --- | --- |
| passed | 3 of 3 | 3 of 3 | **1 of 3** | **1 of 3** |
| instance ns a packet | 572 / 611 | 651 / 665 | 750 / 761 | 889 / 899 |
| switch ns a packet | 376 / 397 | 414 / 419 | 560 / 571 | 612 / 617 |
| instance bytes a flow | 175 / 175 | 186 / 190 | 140 / 143 | 161 / 163 |
| longest pause, ms | 0.99 / 1.28 | 1.30 / 3.57 | 22 / 33 | 24 / 38 |
| quiet delay p99, ms | 1.5 / 2.2 | 1.5 / 1.5 | 29 / 84 | 6.8 / 16 |
| slowest operation, s | 0.22 / 0.26 | 0.21 / 0.30 | 2.6 / 3.2 | 4.0 / 5.3 |
| aborted moves | 0 / 0 | 0 / 0 | 0 / 0 | 2 / 3 |

So by then a packet cost an instance 14 to 19% more and a switch about 10% more, a flow took 6 to 15% more memory, and the large tier's scale took half as long again. Only [the scale's cost](#the-scale-at-half-the-rate) has been traced to its fixes, and not why those moves aborted.
In each run that failed, a moved flow's packet was held up for over 50 ms: the longest delays were 63 and 148 ms before, and 56 and 120 ms after. UDP between the nodes was not measured.

The next fixes were measured in the same way on another machine, from `c11fecb` to `6a037dc`. Its cores waited 24, 11 and 13 s in the earlier build's turns, and 31, 20 and 4 s in the later one's.

| | `eighth`, before | after | `harborline-half`, before | after |
| --- | --- | --- | --- | --- |
| passed | 3 of 3 | 3 of 3 | **0 of 3** | **1 of 3** |
| instance ns a packet | 629 / 686 | 629 / 672 | 914 / 924 | 937 / 948 |
| switch ns a packet | 383 / 417 | 391 / 414 | 641 / 650 | 657 / 668 |
| longest pause, ms | 1.33 / 1.61 | 1.19 / 1.86 | 28 / 35 | 34 / 39 |
| longest delay, ms | 3.7 / 4.0 | 3.8 / 4.0 | 83 / 92 | 68 / 141 |
| slowest operation, s | 0.23 / 0.23 | 0.22 / 0.23 | 4.6 / 5.2 | 6.2 / 6.6 |
| aborted moves | 0 / 0 | 0 / 0 | 5 / 30 | 4 / 5 |

The ranges overlap, so three runs show no further cost. But the large tier's scale may have grown slower again. Every run that failed did so for a delay of over 50 ms, and none lost a packet.

The fixes of format 5 were measured from `9109b9f` to `2136372`, on two machines. On the first, the cores waited 200, 72 and 76 s in the earlier build's turns, and 154, 165 and 154 s in the later one's.
That was too much to compare them, so `harborline-half` ran four more times on a second, where they waited 31, 15, 11 and 3 s, and 19, 21, 7 and 6 s.

| | `eighth`, before | after | `harborline-half`, first machine, before | after | second machine, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| passed | 3 of 3 | **2 of 3** | **0 of 3** | **0 of 3**, two invalid | **1 of 4** | **0 of 4** |
| instance ns a packet | 752 to 798 | 744 to 838 | 999 to 1,016 | 1,047 to 1,093 | 900 to 979 | 947 to 999 |
| switch ns a packet | 445 to 454 | 439 to 452 | 614 to 653 | 607 to 646 | 626 to 657 | 620 to 637 |
| longest pause, ms | 2.5 to 3.4 | 1.9 to 19 | 46 to 112 | 64 to 122 | 28 to 43 | 31 to 44 |
| longest delay of a moved flow, ms | 6 to 25 | 5 to 120 | 504 to 1,931 | **1,347 to 5,093** | 47 to 408 | 77 to 381 |
| packets shed | 0 | 0 | 5,714 to 57,829 | **74,987 to 618,445** | 0 | 0 |

A packet may cost an instance 5% more. On a machine that is far short of time, the later build queued for longer and shed more. It also lost more time to the host there, so that does not show why:
but it [shed later](../bugs/stall-sheds.md) for a worker that waits for its core.

All the fixes until then were measured from `2514181` to `596020b`, on a machine whose cores waited 8 s in the first turn and under 2 s in the others.

| | `eighth`, before | after | `harborline-half`, before | after |
| --- | --- | --- | --- | --- |
| passed | 3 of 3 | 3 of 3 | 3 of 3 | **0 of 3** |
| instance ns a packet | 466 to 558 | 515 to 546 | 680 to 727 | 839 to 937 |
| switch ns a packet | 312 to 350 | 323 to 354 | 516 to 547 | 587 to 647 |
| longest pause, ms | 0.85 to 1.3 | 0.89 to 1.1 | 15 to 18 | 21 to 29 |
| longest delay of a moved flow, ms | 2.9 to 5.3 | 2.7 to 3.8 | 27 to 42 | **56 to 84** |
| slowest scale, s | 0.15 to 0.22 | 0.18 to 0.24 | 1.4 to 2.4 | 3.4 to 5.0 |

So on 32 cores `harborline-half` [no longer kept the 50 ms](../bugs/full-rate.md). None of those runs lost a packet.

### The scale at half the rate

These runs of `harborline-half` [traced that](../bugs/full-rate.md), and none is left out. Those on the first three machines were under a profiler. The verdict allows for a few milliseconds of the runner's own.
The builds that name no commit were trials after `a2a8ebe`. Of them only the watermark's review was kept, in part, as `6b401c66`.

| machine | build | passed | longest delay of a moved flow in each run, ms | slowest scale, s |
| --- | --- | --- | --- | --- |
| 1 | `2514181` | 3 of 3 | 36, 33, 35 | 1.6 to 3.1 |
| | `a2a8ebe` | **0 of 3** | 153, 138, 92 | 5.5 to 6.6 |
| 2 | `2514181` | 1 of 1 | 34 | 2.2 |
| | with the watermark reviewed in place | **0 of 3** | 93, 65, 61 | 4.0 to 4.3 |
| | that, with no retransmit after 42 ms | **0 of 1** | 54 | 3.0 |
| | that, with no word of releases | **0 of 1** | 76 | 3.5 |
| | that, with neither | 2 of 2 | 39, 33 | 1.7 and 3.6 |
| 3 | an attempt that retransmits by ring | **1 of 4** | 51, 55, 65, and 101 with **3,428 lost** | 3.4 to 4.4 |
| | that, with no word of releases | 1 of 1 | 40 | 3.8 |
| | that, with twice as many broadcasts | 3 of 3 | 47, 42, 32 | 3.2 to 4.1 |
| 4 | the same as the last | **3 of 12** | 98, 102, 60, 236, 109, 53, 59, 122 with **427 shed**, 33, 74, 41, 85 | 1.6 to 7.3 |
| 5 | `2514181` | **2 of 3** | 34, 74, 25 | 1.2 to 2.3 |
| | the review in place, and more prefetching | **0 of 3** | 161, 70, 60 | 2.6 to 6.1 |

The cores waited up to 25 s for the host's in a run. The attempt's last four runs waited under 1 s, and two of them failed even so.

## Against the targets

These are the runs of `883e1e7` on two machines, none left out, at the defaults that ship. They have rings, edge bundles and ordinary priority unless it says otherwise, and the runner pinned their threads.
A target counts as met only if every run met it. No run doubled, reordered or remapped anything.

**Both hosts were crowded.** *Stolen* is the core-seconds that the hypervisor took during a run. They were slow besides: on one, `throughput` took 229 ns a packet at `e4ff95c`, where `e580197`, much the same program, had taken 102 some hours before.
The runner also spoke to each of 200 switches every 1.4 ms, where it had been about 0.85. That wait counts in the delay, but it saves the switches work, so their cost is not comparable with older figures.

| scenario | figure | measured | target | |
| --- | --- | --- | --- | --- |
| `harborline` | passed | 0 of 2 | 9 of 10 | **missed**: [the machines are too slow for it](../decisions/twenty-five.md). They carried 11.7 and 17.2 Mpps, with 160 and 115 stolen, so both runs were invalid |
| | pause p99 | 70 / 86 ms | 3 ms | **missed** |
| | longest pause | 120 / 164 ms | 10 ms | **missed** |
| | quiet delay p99 | 7180 / 10754 ms | 3 ms | **missed** |
| | slowest operation | 12 / 13 s | 1 s | **missed** |
| `harborline-half` | passed | 2 of 5 | 10 of 10 | **missed**. Those that passed had 0 and 17 stolen, and the others 62, 159 and 487 |
| | longest pause | 34 / 351 ms | 50 ms | **missed**; 16 and 18 in the runs that passed |
| | quiet delay p99 | 26 / 6686 ms | none | 6.3 and 6.8 in those |
| | slowest operation | 3.1 / 15 s | 0.5 s | **missed**; the best was 2.7 |
| | `cpu_s` | 4.5 / 13 | 1.5 | **missed** |
| `eighth` | passed | 4 of 6 | | With 59 stolen, packets were 121 ms late. With 20, it shed 5,770 at rest. Two runs had none stolen |
| | pause p99 | 2.5 / 33.9 ms | 1 ms | **missed**; 0.56 and 1.14 in those two |
| | longest pause | 2.6 / 33.9 ms | 5 ms | **missed** in one run |
| | quiet delay p99 | 13 / 40.4 ms | 2 ms | **missed**; 1.44 in those two |
| | moved flows' p99.9 | 7.6 / 69 ms | 3 ms | **missed**; 2.1 in those two |
| | slowest operation | 0.28 / 0.81 s | 0.15 s | **missed**; 0.18 and 0.20 in those two |

Each figure below is one run.

| scenario | transport | passed | stolen | quiet p99, ms | longest pause, ms | slowest operation, s | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline-5mpps` | rings | 1 of 2 | 10, 15 | 3.9, 6.8 | 8.9, 14 | 0.91, 1.9 | nothing shed; in the second a packet was held up for 160 ms |
| `harborline-aged` | rings | 1 of 1 | 2 | 3.5 | 11 | **1.34**, against 1 | **177** bytes a flow, against 160 |
| `harborline-udp` | UDP | **0 of 3** | 0, 37, 81 | **14**, 27, 100, against 12 | 45, 46, 60 | 6.7, 7.5, 7.9 | packets were held up for 99 to 820 ms. [No rate passes reliably](../decisions/batching.md) |
| `harborline-killed` | rings | **0 of 1** | 102 | 7999 | 63 | 12 | invalid, at 19 Mpps and up to 9 s behind. 664,237 packets count as lost, and 618,391 were dropped with their dead owner. The rest were not traced |
| `idle-links` | UDP | 2 of 2 | 63, 92 | **10, 11**, against 2 | 0.85, 0.95 | 0.11, 0.32 | p50 0.28 and 0.30 ms, against 0.5 |
| `eighth-vxlan` | UDP, plain VXLAN | **1 of 3** | 0, 18, 60 | 1.6, **16, 26**, against 3 | 12, 3.7, 19 | 0.26, 0.27, 0.50 | **the first shed 4,979 packets during an operation**, which was not traced. The third was 56 ms late |
| `throughput` | rings | **0 of 2** | 1, 7 | 172, 672 | | | 283 and 269 ns a packet, so 3.5 of its 8 Mpps. At `e580197`, on a quieter host, it took 102 |
| `rescue` | rings | **0 of 3** | 0, 12, 35 | 0.82, 3.3, 16 | 1.3, 35, 28 | 0.36, 1.5, 3.4 | **each shed some packets when the judge saw no overloaded worker**, which was not traced. It passed twice at `e580197` |
| `unattended` | rings | 1 of 2 | 0, 76 | 0.88, 35 | 1.0, 7.7 | 0.26, 1.4 | the second shed 79,607 packets |

On a third machine, which stole next to nothing, `eighth-vxlan` then passed 3 of 3 at `883e1e7`, with a quiet p99 of 2.2 to 3.3 ms. `rescue` settled in 0.33 s and **passed 2 of 3**, and 0 of 3 with
[the runner's threads on other cores](../decisions/waiting.md#shards-that-are-tied-to-no-core), at `e398746`. Each failure was shedding in the operation's last 30 ms, with no overloaded worker. So that was the tier's fault, and not the host's.
Its likely cause has been [mended](../bugs/rescue-tail.md), and at `c11fecb` none of ten runs shed after its overload.

The floors were measured beside them only as memory: a dependent load took 200 to 360 ns, and one of a burst 11 to 20.

## Across machines

`harborline-udp` at `1c6829c`, at other rates, on 156 virtual machines of three or four cores. Their network is a software tunnel that stalls for 0.1 to 1 s at times. The tier had its defaults, UDP, edge bundles and ordinary priority.
**No run passed**: each had a pause or a delay over 50 ms. [The journal](real-network.md) has each run.

| Mpps | runs | that lost packets | that reordered some | pause p50, ms | longest pause, ms | quiet p99, ms | slowest operation, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 0 | 0 | 23 | 59 | 47 | 2.2 |
| **12.5** | 3 | 0 | 1 | 23 / 24 | 55 / 58 | 49 / 52 | 3.3 / 3.6 |
| 15 | 3 | 1 | 0 | 23 / 23 | 61 / 65 | 55 / 56 | 2.6 / 3.8 |
| 20 | 3 | 1 | 3 | 27 / 27 | 60 / 68 | 57 / 62 | 3.1 / 3.4 |
| 25 | 1 | 1 | 1 | 27 | 66 | 84 | 3.0 |

The instances processed every packet that the switches accepted. In each run that lost packets, and in no other, the network had dropped datagrams after they left the tier. Each reordered packet was on a path whose
barrier ping had gone unanswered for `hold_deadline`. That build waited no longer, and [Ferry now does](../../docs/design/move.md#order-as-far-as-the-next-hop), within [a bound](../bugs/unanswered-release.md).

## Against the build before rings

`ea7ab77` ran in turn with `efad086`, three times each, on one machine. It has UDP between its nodes, and asks for real-time priority, which it kept only in `eighth`. `efad086` naps differently from `883e1e7`.

| | `ea7ab77` | `efad086` |
| --- | --- | --- |
| `eighth`: passed | 3 | **2** |
| stolen | 6, 7, 9 | 3, 7, 43 |
| pause p99, ms | 5.5 / 5.5 | 1.7 / **45** |
| moved flows' p99.9, ms | 22 / 23 | 6.4 / **263** |
| slowest operation, s | 0.38 / 0.42 | 0.25 / **1.45** |
| ns a packet in a switch, and in an instance | 999, 1,255 | 426, 653 |
| instances' bytes a flow | 119 / 119 | **176 / 203** |
| `harborline-half`: passed | 0 | 0 |
| stolen | 60, 108, 180 | 27, 126, 133 |
| Mpps carried, of 12.5 | 4.7 / 2.9 | 12.5 / 12.5 |
| latest packet in a scale, s | 21 / 25 | 0.38 / 0.59 |

The newer CPU figures leave out polling that found nothing, which kept 7 or 8 more cores busy in `eighth`. The memory has grown by the rings.

**The sections below are of builds older than `883e1e7`**, at real-time priority and on UDP unless they say otherwise.

## Overload

In `rescue` the tier is offered twice what it can carry for five seconds, and is then scaled from 3 instances to 10. In the runs above, of `883e1e7`, it shed 4 to 5 million packets,
and failed. [On eight cores](audit-results.md#the-result) `efad086` did far worse. At `c11fecb`, on 16, it [passed 8 of 10](audit-results.md#the-suites-at-c11fecbb). Below are six fresh seeds each at `d9a8c00`.
No accepted packet was lost, and nothing was shed once it had settled. [The journal](../decisions/overload.md#measured) has more.

| scenario | settled in | target | latest packet, against 250 ms | |
| --- | --- | --- | --- | --- |
| `rescue` | 0.47 to 0.71 s | 2 s | 158 ms | met |
| `rescue-leader-killed` | 1.2 to 1.6 s, and once 5.1 s | 3 s | 191 ms | **missed** in one run |
| `rescue-destination-killed` | 2.5 to 2.6 s | 5 s | 200 ms | **missed** in one run, by a pause of 53.7 ms |
| `tools/overload/run`: one worker of the program that ships, 1.4 times overloaded with plain VXLAN | 0.23 s at most | 2 s | 112 ms | met |

`unattended-steady`, which starts overloaded, [failed one run of five](../decisions/autoscaling.md) at `6b5e606` and `302d47e`, by a pause of 53 ms.

## Plain VXLAN

These were recorded in `c46fe76e`. They are at ordinary priority, with UDP between the nodes and packets of mixed sizes. `eighth-vxlan` passed five runs of five at 3.25 Mpps, with a quiet p99 of 1.57 / 1.63 ms and a longest
pause of 3.5 / 8.2 ms. A packet took 1.5 µs in the switch and 1.8 in the instance. The runner sends equal datagrams in runs, which spares a switch work that real hosts would not.

`tools/wire-rig/compare kernel xdp ferry-udp "ferry-udp --xdp off"` sends the same packets, one datagram each, through the kernel's NAT and through a switch and an instance on two hosts.
They take turns on one core, and the sink checks a second of each one's output. These are of `96e2c200` on an EPYC of family 26, with 300,000 uneven UDP flows and jumbo frames between the hosts.
Each figure is the median of three runs in ns of CPU a packet, with the range. The links are veths, which cost more than cards do, so go by the ratios.

| | 64 bytes | packets a core, beside the kernel's | mixed sizes | packets a core, beside the kernel's |
| --- | --- | --- | --- | --- |
| the kernel's VXLAN and nftables, with 260,000 flows | 5,019 (5,000 to 5,249) | 1 | 6,019 (5,936 to 6,131) | 1 |
| Ferry, reading a socket, as it does by default | 2,790 (2,698 to 2,801) | 1.8 | 3,944 (3,931 to 4,423) | 1.5 |
| Ferry, [reading by AF_XDP](../../docs/design/edge.md#af_xdp) with `--xdp auto` | 1,830 (1,807 to 1,956) | 2.7 | 3,303 (3,036 to 3,375) | 1.8 |
| the bound: an AF_XDP forwarder on one host, with no NAT | 1,743 (1,688 to 2,090) | 2.9 | 2,349 (2,215 to 2,377) | 2.6 |

One switch of 200, with 192 workers and 125,000 mixed packets a second, took 0.60 cores on a slightly earlier build, which **misses** the target of 0.5. The command is
`tools/wire-rig/run ferry-udp --cores $(seq -s, 1 31) --sizes mixed --instances 64 --workers 3 --idle-switches 199 --rates 125000`.
[The journal](../decisions/af-xdp.md) has the profiles, and [the earlier work on plain VXLAN](../decisions/plain-vxlan.md).

## Earlier builds

These have **not been measured again**. They are ten runs each of `d8808e3` and `ba92dea` together, which are older than `b04e135`, on a Xeon that is faster than the EPYC.
Ports were held down for 2 s, and `harborline-*` and `tenfold` had a `linger` of 16 ms. Each figure is the worst.

| scenario | figure | then | target | |
| --- | --- | --- | --- | --- |
| `eighth` | longest pause | 1.48 ms | 5 ms | met |
| `eighth-leader-killed` | longest pause; nothing lost | 3.54 ms | 10 ms | met |
| `eighth-log-frozen` | longest pause; nothing lost | 4.15 ms | 10 ms | met, but **one run failed** on delay, by 0.5 ms, with the generator 44 ms late |
| `harborline-5mpps` | longest pause | 5.9 ms | 50 ms | met; but `b04e135` **passed 3 runs of 9** on two other machines, with pauses of up to 97 ms |
| | slowest operation | 0.72 s | 1 s | met |
| `throughput` | instance CPU; **no run passed** | 158 ns a packet | 125 ns | **missed** |
| `harborline` | the highest rate at which every run passed | 5 Mpps | 25 Mpps | **missed** |
| `harborline-doubled` | slowest operation, at 3 Mpps | 1.27 s | 2 s | met |
| [`tenfold`](../decisions/ten-times.md) | slowest operation, with 1,640 processes at 50,000 packets a second | 0.71 s | 5 s | met |

The plots are from that machine too. The first was recorded with that table, in `0337cf57`, and is of the slowest of five runs; in its spikes outside the operations the traffic generator is late as well.
For real machines see [many-hosts](../decisions/many-hosts.md) and [the audit](../../audit/README.md).

![Delay over time, through each rescale](delay.svg)

The variants, the higher rates and the growth below are older still, and were recorded in `5ea3ffe7`.

**A packet** cost up to a quarter more than its target, so one worker carried 6.5 to 7 Mpps, where `throughput` offers 8.
A third of the cost was the kernel and the seal, and a fifth was waiting for memory:
[the journal](../decisions/shortcut.md) has the profile, and what else was tried. Variants of that scenario, three runs each, which all passed:

| | offered and delivered | instance ns a packet |
| --- | --- | --- |
| 64 bytes, bundled, one worker | 6 Mpps | 160 / 161 |
| two workers | 8 Mpps | 208 / 211 |
| four workers, eight switches | 16 Mpps | 210 / 211 |
| mixed sizes, bundled | 2 Mpps | 455 / 456 |
| 64 bytes, plain VXLAN | 1.5 Mpps | 607 / 615 |

These kept their workers 83 to 96% busy, so packets waited up to 0.4 s at p99. A worker with time to spare takes smaller
batches, and so more time a packet.

**25 Mpps** through 264 processes needed more than that machine: with all 32 cores busy it carried 22, and packets were seconds late. Workers,
switches and the generator took about a third each. Below that, what failed was the bound on delay while a rescale took the last idle cores.
At 6 Mpps two runs of three passed, and at 7 four of five; the others were 58 and 52 ms late. At 9 and 12, on `7a4e013`, packets were 0.1 and 0.2 s late.
No packet was lost, doubled or reordered in any of them. On 115 small virtual machines, with an earlier build, as recorded in `619d58b1`, the hosts' own
stalls of 60 to 130 ms ruled out a pass at any rate. The most with no violation was 15 Mpps, with a `hold_deadline` of 250 ms, which gives up promise 5.

**How it grows.** One run for each point, at 1 Mpps, growing by three fifths and back. Where not varied there are 1.5 million flows,
five instances and eight switches. The longest pause stayed between 0.7 and 2.3 ms.
The time follows the flows that one source must send, and the memory the number of processes.

![Pause, time and memory by flows, instances and switches](growth.svg)

## At fa8572a1, with format 7

These are three runs of each scenario, by a build of format 7, on 32 virtual AMD EPYC cores (family 25) that also ran the traffic and checked every packet.
Each run was `ferry-lab run scenarios/NAME.toml --seed SEED`, with default settings and edge bundles. Packets are of 64 bytes, except in `eighth`, where they average 346.

### Against the targets

Cells list runs in order. Pauses and delays are in ms. An *invalid* run could not offer all its traffic.

| scenario | figure | runs | target |
| --- | --- | --- | --- |
| `eighth` | verdict | pass/pass/pass | pass: met |
| | longest pause | 1.11 / 1.38 / 1.25 | 50: met |
| | quiet delay p99 | 1.76 / 1.70 / 1.76 | |
| | slowest operation, s | 0.24 / 0.22 / 0.21 | |
| `harborline-half` | verdict | fail/pass/fail | pass: **missed** |
| | longest pause | 32 / 14 / 32 | 50: met |
| | quiet delay p99 | 25 / 7.3 / 9.5 | |
| | slowest operation, s | 7.4 / 3.4 / 7.0 | |
| `harborline` | verdict | all invalid | pass: **missed** |
| | longest pause | 40 / 42 / 39 | |
| | quiet delay p99 | 11803 / 8259 / 8657 | |
| | slowest operation, s | 9.3 / 9.2 / 9.4 | |
| `harborline-udp` | verdict | invalid/fail/fail | pass: **missed** |
| | longest pause | 61 / 70 / 62 | 50: **missed** |
| | quiet delay p99 | 1869 / 1737 / 21 | |
| | slowest operation, s | 11 / 8.2 / 8.0 | |

`harborline` also has targets for the faster family 26. Here it met 200 bytes a flow, and **missed** settling in 1 s and a scale's delay of 25 ms (10 at p99).
`harborline-50` and `harborline-killed` were not run.

### Cost and delay

| | `eighth` | `harborline-half` | `harborline` | `harborline-udp` |
| --- | --- | --- | --- | --- |
| seed, less 1799431000 | 226/506/778 | 249/529/800 | 290/567/839 | 342/616/888 |
| Mpps carried | 3.25 | 12.5 | 16.4/18.6/18.4 | 4.0/4.9/4.9 |
| instance ns/packet | 584/531/545 | 933/791/882 | 755/655/662 | 2902/2337/2245 |
| switch ns/packet | 343/287/291 | 604/560/599 | 448/390/395 | 3139/2460/2435 |
| bytes/flow | 191/186/191 | 171/171/172 | 180/184/183 | 155/151/148 |
| scale's p99 delay | 1.9/2.0/2.0 | 57/15/31 | 10226/8657/9177 | 6686/3213/500 |
| scale's longest delay | 3.2/3.3/3.3 | 121/47/103 | 11142/9421/9952 | 7012/3530/784 |
| packets shed | 0 | 0 | 14389/5/0 | 7304869/3642844/2231355 |

No run lost a packet that was not shed, or doubled, reordered or remapped one. The hypervisor stole 19 s during the first run of the four scenarios, and under 2 afterwards.
