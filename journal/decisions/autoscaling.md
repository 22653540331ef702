# A tier that sizes itself

Harborline's traffic doubles each evening, and somebody had to type `ferry scale 64`. An outside program could do that through the API, but it would
see load through a scrape, half a minute late, and know nothing of slots, deaths or a command in progress. So the leader does it.

## What to measure

Busy time is the obvious signal, and is wrong in two ways.

**It is concave.** A worker with time to spare takes many short turns, and each costs 10 to 30 µs whatever it carries. We ramped one worker, on a busy
machine, and fitted each half second's turns to a line by least squares:

| tier | packets a second | busy | mean cost of a packet | slope |
| --- | --- | --- | --- | --- |
| 8 switches, 4 µs of extra work | 20,000 | 25% | 12.8 µs | 5.8 µs |
| | 104,000 | 58% | 5.6 | 5.3 |
| | 207,000 | 100% | 4.8 | 4.6 |
| 3 switches, edge bundles | 166,000 | 33% | 1.97 | 1.17 |
| | 610,000 | 46% | 0.75 | 0.61 |
| | 1,721,000 | 84% | 0.49 | 0.51 |

Summed over workers, raw busy time grows when the tier does, which reads as a rising load, and a tier that is too large looks needed. By those
figures 700,000 packets a second on 7 instances would never have gone back to 6. The slope is nearly constant, so a worker reports that, times each slot's
packets. A move then changes no sum, and the leader need not stop measuring during one. A hot slot can be read off directly.

**It stops at 100%.** We first counted a saturated worker as one and a half. That overshot a small overload, 3 → 7 → 6. Once
workers knew what the switches were shedding for them, the guess was deleted.

## One number in the log

The first sketch kept, beside the law, a list of vacancies for the dead, and a case for spares that join late. Logging the *wanted* size
replaced both, as a Kubernetes controller's desired replicas would: the tier is not at that size, so it scales. An operator's command simply sets it.
It is also what a program that starts machines needs, and it does not flicker while they boot. The readings are not logged or shared, so a new leader needs
half a second before it can grow, and all of `shrink_after` before it shrinks. This part was only reasoned about.

## Two laws

- **Thresholds and steps**, as in a cloud's step scaling: add a third over 77% busy, and double over 90%; remove a fifth or a half once that would have fitted for `shrink_after`.
- **Target tracking**: go straight to the size at which workers are 70% busy, for the load of 4 s hence.

Both are in 6b5e606, which has a setting `steps` and prints this table (`cargo test -p ferry-protocol side_by_side -- --ignored --nocapture`). The tier is a fluid model:
reports are late and wrong by a few percent, load by 3% each second, and an operation takes time. Figures are means of 40 seeds, with the worst in brackets.

| load | seconds over 95% busy: steps | tracking | operations: steps | tracking | mean size: steps | tracking |
| --- | --- | --- | --- | --- | --- | --- |
| that of `unattended` | 0 (0.2) | 0 (0.2) | 7 | 5.8 (7) | 7.1 | 7.2 |
| steady, from too small | 1.5 | 1.5 | 1 | 1 (2) | 6.0 | 5.1 |
| an evening: 22 → 44 → 22 workers' worth in five hours | 0 | 0 | 5 | 18 (19) | 54.6 | 49.8 |
| a flash crowd: fourfold in 20 s | 0 | 0 | 7.3 (8) | 7.9 (10) | 21.9 | 19.6 |
| the same, with operations of 4 s | 3.4 (4.6) | 3.9 (6.8) | 7.3 (8) | 8.0 (9) | 21.9 | 19.7 |
| a site fails over: threefold at once | 2.8 | 2.8 | 2 | 3 (4) | 27.4 | 24.8 |
| waves of four minutes | 0 | 0 | 1 | 1 | 14 | 12 |
| spikes of 0.3 s | 0 | 0 | 0 | 0 | 10 | 10 |

It was closer than we expected. Steps make fewer operations, and their coarseness is a margin when moves are slow. Tracking uses a tenth fewer instances in five cases of eight.
An operation here costs a pause of a millisecond, and an instance costs money all evening, so tracking stayed.

## Wrong guesses

- **Letting the forecast set off a growth.** Two noisy reports often rise together. A steady load then made 29 operations in ten minutes, and the evening 41, turning
  round 30 times. Now the level decides *whether*, and the forecast only *how far*: 2 and 14, with no more time overloaded.
- **Two rises are a trend.** A step that falls inside a report shows in two. The simulator grew to 3 where 2 would do. It takes three.
- **Three rises are enough.** Noise hides a real trend about as often. With slow moves the tier then crept after a flash crowd, overloaded for up to 12.5 s. The rise since the last growth
  has a longer baseline, and brought that to 5.7 s. Neither trend alone did as well. With no forecast at all, `unattended`'s load took 8.3 operations against 5.8.
- **A target of 65%**, growing at 75%. It gave hardly more warning than 70% and 77%, for 5% more instances.
- **Counting the instances that could serve as slots over threads.** With instances of unequal width that is too few, and seeds from 3,000,000,000 on never reached their size.

## On real processes

Five fresh seeds each, at 302d47e, on 32 idle cores. The steps were compared on the model alone.

| `unattended`: sizes after 3 | shed or refused | slowest operation | longest pause | latest packet |
| --- | --- | --- | --- | --- |
| 5, 9, 8, 4, 3 | none | 0.31 s | 2.2 ms | 15 ms |
| 5, 8, 10, 9, 5, 3 | none | 0.32 s | 2.3 ms | 11 ms |
| 4, 7, 10, 10, 9, 5, 3 | none | 0.26 s | 2.7 ms | 27 ms |
| 5, 8, 10, 9, 5, 3 | none | 0.28 s | 2.9 ms | 16 ms |
| 5, 9, 9, 8, 4, 3 | none | 0.34 s | 4.0 ms | 13 ms |

`unattended-steady` starts 3 instances under 700,000 packets a second, which is more than they can carry. It shed for the first 1.5 to 1.9 s, and then held 5 or 6
instances, after one to three operations. **One of the five failed** (seed 1282221590): a slot was paused for 53 ms during the first growth, while the sources
were saturated. The other four had 4 to 8 ms. Its cause has not been found.

## What it does not do

- Plans even out packets, and not busy time. A slow host can be saturated in a tier that is not. Sizing by the dearest worker would mend that, and would let one noisy neighbour double the tier.
- It does not grow while it yields, which includes the whole of a `ferry roll`.
- It knows nothing of the time of day. An evening is slow enough to follow, and `min` can be raised ahead of a rush.

## Hot slots in a tier that is short of workers

Four simulated workers had 3.5 workers' load, of which three slots took 0.72 each. Those got a worker each, and the fourth got the other 21 slots: 3,749 packets were shed
in 3 s, against 1,188 with the autoscaler off. The plan had checked that the rest had room for their flows, and not for their load. Since 82ad78a a slot is left alone only
while the others stay within their limit, or no fuller than it is, and 1,147 are shed.

## Reasons that had gone stale

The page said "Wants 4: workers are 77% busy" above four idle instances, because the reason is that of the last change. It now comes with its age, which the log keeps. A growth for
one download used to be explained by "workers are 0% busy, besides those that hot slots fill", and now names the slot (5b6bd97).

## A dead owner's last report

`autoscaler` failed once, on seed 4050472306, when the instance that was killed had only the hot slot. We guessed that batching had flattened the busy share, and it had not. The leader still had the dead
owner's last report of that slot, and planned the replacement before the heir's first. So the replacement got one empty slot to itself. The hot flow came back in another slot, and was
then counted twice, so the tier also grew by an instance that it did not need.

The leader now forgets a slot's load when it names the heir. A race shows the defect without that. On real processes, with the kill aimed at the hot slot's instance, the run passed and the tier stayed at four.
That was one run. The packets that were 157 ms late in the failed run are not explained by this.
