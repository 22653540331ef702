+++
status = "open"
severity = "high"
breaks = ["B3", "B14"]
when = "Harborline's example runs on one machine of 32 cores, at 12.5 Mpps or more."
effect = "A scale delays packets by over 50 ms, and some are shed. On a machine that is too slow for the rate, millions are shed, and others wait for over 15 s."
remedy = "Size a tier by the measured rates."
+++

# full-rate: Harborline's evening has never passed at its full 25 million packets a second

## How it showed
`make evening` runs `scenarios/harborline.toml`: 12 million flows behind 200 switches, from 40 instances to 64 and back. On the quickest machine of 32 cores the tier carried the rate, and lost, doubled and
reordered nothing, but held packets up for over 50 ms during the scale. On slower ones it carried 11.7 and 17.2 Mpps, and the runs were invalid.

## Cause
The tier and the runner together fill the machine, and a scale needs about three cores more. [Why 25 Mpps does not pass](../decisions/twenty-five.md) has the profile.

Half the rate passed at 2514181 with next to no core to spare during a scale. The fixes have added about a core of work for packets, and three kinds that only a large tier's scale has.
A copy then gets its least share, so the scale takes longer, and flows that do not move are delayed too.

1. **A review of the watermark for each renewal** (`7ee8702c`). It is meant for a switch that has stalled, but a scale keeps the watermark far enough behind to set it off. Each built a new tree of 200 switches: about half a core in all.
2. **The resend after 42 ms** of [lost-forward](lost-forward.md). With 264 members flips are broadcast 66 ms apart, so many forwarded packets are sent again for nothing. The switches send 190,000 bundles by datagram in a run, where it was 8,000.
3. **A source's word of its releases**, to each switch that has yet to show the flip. That is some 130,000 datagrams. And a ring spills some 500 times, where it was 6, probably when a receipt overtakes that word.

## Fix
None for the full rate, which needs cheaper packets or more cores. For half of it only the first cause is mended: a review builds no new tree unless the switches have changed.
The build that was timed went a little further: it kept them in a vector, and prefetched more of each link. Even that was not enough, and [no run passed](../../docs/performance.md#the-scale-at-half-the-rate).

At a841be38, which has that mend, [no run of eight passed](../../docs/performance.md#all-the-fixes), and four shed packets. In turn with them 2514181 passed four, and shed nothing.
The shedding was not traced. Three of the four were a second or more behind. The other was at rest on a quiet host, with delays of up to 150 ms, which fits [stall-sheds](stall-sheds.md).

With the other two causes taken out as well, two runs of two passed. But each keeps a promise, so they stay.

**Tried, and not kept:** in a large tier, to send a parked packet again by its ring until its flip is overdue, and to broadcast twice as often. That left 4,000 to 35,000 bundles, but passed only 7 runs of 19.
In two of them packets were lost, which no other run did. One shed 427. The other lost 3,428, and whether it shed those was not recorded. Whether the change caused that is not known.

Not tried: to put the word of releases into the request for a lease, which changes the wire format.

## Cost
None.

## Tests
Only `make evening` shows it, and that was not run again. No test in `make test` can: the run needs 32 cores and 24 GB to itself, and its verdict is a matter of the machine's speed,
which the simulator does not have. What a full machine does to a pause has its race under [core-wait](core-wait.md).

`a_review_builds_no_new_list_while_the_switches_stay_the_same` in `crates/protocol/src/age/watermark.rs` is for the cause that is mended.

## Known issue
The full example of 25 million packets a second has never passed on one machine of 32 cores: packets are delayed by over 50 ms during the scale, or the machine cannot carry the rate at all. Since the fixes for correctness, half that rate fails too. At `a841be38` it passed none of eight runs: a scale delayed packets by 54 to 96 ms in five, and by 0.9 to 2.7 s in three on a crowded host. The switches shed 5,290 to 55,307 packets in each of those three, and 21,591 in one of the five, while no scale was running. No accepted packet was lost.
Size a tier by [the rates that were measured](../../docs/performance.md), with cores to spare for a scale. No test is large enough: `make evening` shows it.

## Review
Only read. It has no marked test, for the reason above.

## The conditions in full
The full example of 25 million packets a second has never passed on one machine of 32 cores: packets are delayed by over 50 ms during the scale, or the machine cannot carry the rate at all. Since the fixes for correctness, half that rate fails too. At `a841be38` it passed none of eight runs: a scale delayed packets by 54 to 96 ms in five, and by 0.9 to 2.7 s in three on a crowded host. The switches shed 5,290 to 55,307 packets in each of those three, and 21,591 in one of the five, while no scale was running. No accepted packet was lost. Size a tier by [the rates that were measured](../../docs/performance.md), with cores to spare for a scale. No test is large enough: `make evening` shows it.

Since format 7 it is worse: see [the comparison](../../docs/performance.md#against-the-last-release). [The trials](../runs/large-tier-after-the-redesigns.md) found four causes, and have two mends that are not yet in the product.
