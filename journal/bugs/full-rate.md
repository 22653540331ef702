+++
status = "open"
severity = "high"
breaks = ["B3", "B14", "P17", "P119"]
harm = "lost packets"
summary = "On one machine the large tier can delay packets by over 50 ms with a death in mid-rescale, and with a carrier's settings it can shed them even at 10 Mpps."
when = "Harborline's example runs at 25 Mpps on one machine of 32 cores whose neighbours slow it, or has the NAT log on or thousands of named tenants, or loses an instance in mid-rescale."
effect = "A failover during a scale can delay packets by up to 110 ms. On a much slower machine, or with the NAT log, named tenants and large packets together, it can be seconds, and packets are shed."
remedy = "Size a tier by the measured rates."
+++

# full-rate: Harborline's evening does not pass every time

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
The build that was timed went a little further: it kept them in a vector, and prefetched more of each link. Even that was not enough, and [no run passed](../runs/earlier-performance.md#the-scale-at-half-the-rate).

At a841be38, which has that mend, [no run of eight passed](../runs/earlier-performance.md#all-the-fixes), and four shed packets. In turn with them 2514181 passed four, and shed nothing.
The shedding was not traced. Three of the four were a second or more behind. The other was at rest on a quiet host, with delays of up to 150 ms, which fits [stall-sheds](stall-sheds.md).

With the other two causes taken out as well, two runs of two passed. But each keeps a promise, so they stay.

**Tried, and not kept:** in a large tier, to send a parked packet again by its ring until its flip is overdue, and to broadcast twice as often. That left 4,000 to 35,000 bundles, but passed only 7 runs of 19.
In two of them packets were lost, which no other run did. One shed 427. The other lost 3,428, and whether it shed those was not recorded. Whether the change caused that is not known.

Not tried: to put the word of releases into the request for a lease, which changes the wire format.

## Cost
None.

## Failures that were not traced
- `make large-faults` [has never passed whole](../runs/busy-tiers.md). `bad-evening` failed on idle cores with 78 ms, and `dying-leaders` once with 104 ms.
- One run of `harborline-killed` lost 471,916 packets beyond those shed, and [four other runs](../runs/the-evening.md) counted up to 3.3 million violations. Those runs were invalid. In a later one, such a loss fitted the drops at the runner's own sockets, which count a coalesced run once. That is inferred for these.
- Another shed 736 packets before its measured traffic began, probably while its flows were being opened.

## Tests
Only `make evening` and its variants show it. No test in `make test` can: the run needs 32 cores and 24 GB to itself, and its verdict is a matter of the machine's speed,
which the simulator does not have. What a full machine does to a pause has its race under [core-wait](core-wait.md).

`a_review_builds_no_new_list_while_the_switches_stay_the_same` in `crates/protocol/src/age/watermark.rs` is for the cause that is mended.

## Where it stands
With [one turn at a time on each core](../decisions/one-turn-a-core.md), a3530806 [passes ten runs of ten](../runs/the-evening-with-a-shorter-tick.md) on a quiet machine, and `harborline-killed` two of five.
[With a carrier's settings](../runs/real-settings.md) it passes two of five at 10 Mpps, and two of the others shed packets as they began. A machine that loses 80 s of its cores' time in a run still falls seconds behind. The other sections are from before all that.

## Before format 9
[At fa8572a1](../runs/earlier-performance.md#at-fa8572a1-with-format-7), on 32 cores of an EPYC of family 25, in turn with 8a53ebb8:

- `harborline` carried 16.4 to 18.6 Mpps of its 25, and 8a53ebb8 15.9 to 18.6. All runs were invalid. A packet cost a tenth less, and 0 to 14,389 were shed, against 144,527 to 376,765.
- `harborline-half` passed one run of three, and 8a53ebb8 none. Neither shed. But the longest delays were 47 to 121 ms against 57 to 69, and the slowest scales took 3.4 to 7.4 s against 3.0 to 4.0. That has not been traced.
- `harborline-udp` passed none of three, and shed 2.2 to 7.3 million packets a run. 8a53ebb8 was not run beside it.

The shedding over UDP is a regression. [Side by side](../runs/udp-and-rescue-against-the-release.md), 8a53ebb8 shed under 9,000 packets where fb25394a shed up to 10.6 million.

No accepted packet was lost. Size a tier by those rates, with cores to spare for a scale.

## Review
Only read. It has no marked test, for the reason above.

## With a death in mid-rescale
A failover has all 200 switches write their tables and search their stores, which takes several cores for 0.3 s. On family 25, which has about three to spare, `harborline-killed` failed twelve runs of twelve:
flows of other workers were delayed by 150 to 350 ms. [The trace and what was tried](../decisions/failover-on-a-full-host.md) have more, and [the runs](../runs/busy-tiers.md) include those on family 26, where the final code passed one of two.
