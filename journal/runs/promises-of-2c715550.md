# The promises that 2c715550 weakened, and what became of them

An independent reading of 2c715550 found fifteen promises that had been weakened without agreement, and sixteen places where two documents contradicted each other.
A second reading went through each, against the code and the documents of format 10. Both were by models, so every judgement here is model-labelled, and rests on reading unless it names a run.
Numbers such as B6 are rows of [the promises](../../tools/promises/README.md).

Each item has one of these outcomes:

- **Restored.** The code keeps the promise, and the documents make it again.
- **Open.** The promise keeps its wording. Its breach is a known issue, to which the page links. That mends nothing.
- **A cost.** A fix has changed the promise, and the changelog says so.

## The fifteen weakenings

| | what had changed | outcome |
| --- | --- | --- |
| 1 | The README listed one open bug, and no limit or requirement. | **Restored.** It lists all three kinds, each with its worst harm. |
| 2 | Two wrong answers had become requirements, drifting-ages a limit, and lost-at-vip a delay. | **Open,** but for [stopped-switch-routed](../bugs/stopped-switch-routed.md), which is mended. [slow-router-remap](../bugs/slow-router-remap.md) stays a requirement, and counts as a wrong answer against B6, B13 and N1. [drifting-ages](../bugs/drifting-ages.md) stays a limit that loses packets. [lost-at-vip](../bugs/lost-at-vip.md) is a loss of packets again. |
| 3 | `ferry forget` needed a wait of 10 s, or it could remap a flow. | **Restored.** It [ends no quarantine early](../bugs/forget-ends-quarantine.md), so the condition is gone. That the refusals then last longer is in the changelog. |
| 4 | Traffic returns up to 2.2 s later after a restart with no leader, and more restarts count as one of the log. | **A cost** of [put-back-at-once](../bugs/put-back-at-once.md), in the changelog of 2c715550. Where traffic does not return at all, D32 is broken by [no-revival](../bugs/no-revival.md). |
| 5 | A successor keeps UDP to an eighth of the ports until the instance returns or is forgotten. | **Open.** It is also a cost of [woken-owner](../bugs/woken-owner.md), in the changelog of 2c715550. [few-lookups-after-failover](../bugs/few-lookups-after-failover.md) and [fourth-death](../bugs/fourth-death.md) said two minutes, and now say that it can need an operator. |
| 6 | A forger can delay the resets of a dead owner's clients. | **Open,** as [heir-reflects](../bugs/heir-reflects.md). That named no row, and now counts against B12 and D43. |
| 7 | Idle flows and quarantines last longer after a switch's restart, or after `ferry forget`. | **A cost.** The rule that [lost time is not idle time](../decisions/idle-time.md) has replaced those figures. D5, D49, D55 and the changelog have it. |
| 8 | A server that streams to silent clients gets no new flows at a third of the ports. | **Open,** as [forged-strays](../bugs/forged-strays.md), which now says that honest servers meet it too. The changelog of 2c715550 has it as a cost. |
| 9 | D7 had gained an exception for lookups, which no page had. | **A cost** of [one lifetime for lookups](../decisions/one-lifetime-for-lookups.md). The code does have the exception, and `a_lookup_that_had_a_longer_timeout_loses_it_with_its_next_query` demands it. The design page and the example configuration now say so. |
| 10 | An address that a folded tenant had can never be shared again. | **Open,** as [folded-for-good](../bugs/folded-for-good.md). The old promise is P120. |
| 11 | REQ-2 of RFC 6888 went from "Yes" to "No". | **Open,** as [unpaired-early](../bugs/unpaired-early.md). The table is right to say "No", and N58 goes on counting it. |
| 12 | A rollback must take the coordinators first, and a restored backup of format 8 shuts the old build out. | **A cost.** The reason for the order was in the instances of ad4df48b, which cannot run beside this build. The runbook still gives that order, which does no harm. A restored backup of format 9 stays in format 9, and the changelog says that format 8 no longer runs. |
| 13 | A failover may delay other instances' flows. | **Open,** as [full-rate](../bugs/full-rate.md) and [death-stalls-switches](../bugs/death-stalls-switches.md). The old promise is P119. |
| 14 | `ferry tenant list` may be half a minute old, and not ten seconds. | **A cost.** It came with b929023a, which logs each count of refusals so that it outlasts the leader. The changelog of 2c715550 left it out. |
| 15 | Eight sentences went when the manual was shortened. | **Restored,** as the next table shows. |

| the sentence | is again in | what keeps it |
| --- | --- | --- |
| What `ferry history` has said of an ended operation never changes. | `design/operations.md` | `an_operation_that_has_ended_never_changes` |
| The leader never moves slots to a worker that it suspects. | `design/move.md` | `no_slot_moves_to_a_worker_that_is_about_to_be_fenced` |
| No owner is fenced while most witnesses are out of reach or cannot write. | `design/failover.md` | `a_worker_keeps_its_flows_while_most_witnesses_cannot_write` |
| No flow expires while one of its packets waits in an overload. | `design/nat.md` | `the_watermark_counts_packets_that_have_no_number_yet` |
| `ferry who` is never certain of a time for which lines may be missing. | `nat-log.md` | `no_wrong_bit_and_no_missing_line_makes_an_answer_certain_and_wrong` |
| An overlap drops the whole packet, and the oldest fragments make room. | `design/edge.md` | `an_overlap_drops_the_whole_packet` |
| A node keeps 8 MiB of incomplete payloads, and a narrow path ends no flow. | `design/link.md` | `payloads_that_never_come_whole_take_bounded_room_for_a_bounded_time` |
| AF_XDP is left within about 100 ms of a new filter. | `design/edge.md` | `LOOK_FOR_FILTERS_EVERY`. No test times it, and a new BPF program [is not seen](../bugs/xdp-unseen-bpf.md). |

## The sixteen contradictions

| | the promise, and what contradicted it | outcome |
| --- | --- | --- |
| 1 | The README showed no wrong answer, and three known issues described one. | **Restored,** as in the first row above. |
| 2 | No packet of one tenant reaches another, but a stream could. | That was stopped-switch-routed, which is mended. The rest is **open**, and `tenants.md` links to it. |
| 3 | A dead owner's flow is never silently remapped, but a client may get no error. | **Open,** as the limit [lost-refusal](../bugs/lost-refusal.md). The page of the five promises links to it. |
| 4 | A woken instance shares no port and no answer passes for another VIP's, but both could happen. | **Open,** as [woken-answer](../bugs/woken-answer.md), against P34 and P36. `design/failover.md` links to it. |
| 5 | The runbook asked for 10 s before `ferry forget`, other pages for none, and the remap needed two minutes. | **Restored.** No wait is needed, and no page asks for one. |
| 6 | No flow ends whatever happens to the switches, but a slow router can end some. | **Open.** `failures.md` now has the condition on the router that D52 always had, and links to [router-hold](../bugs/router-hold.md). |
| 7 | No packet waits for a coordinator, but some do after a second fault. | **Open.** The architecture and `log.md` lead to [lost-release](../bugs/lost-release.md), no-revival and [last-voters](../bugs/last-voters.md). |
| 8 | A move pauses flows for 50 ms and reorders nothing, but packets can be held for 6 s and then reordered. | **Open.** The README's limits link to [late-answer](../bugs/late-answer.md) and [unanswered-release](../bugs/unanswered-release.md). |
| 9 | In an overload packets wait 250 ms at most, but some wait 500 ms or seconds. | **Open.** The pages link to [stall-sheds](../bugs/stall-sheds.md) and [stalls-break-bound](../bugs/stalls-break-bound.md). |
| 10 | In a SYN flood open flows notice nothing, but some requests took 1.4 s. | **Open.** `failures.md` links to [flood-delays](../bugs/flood-delays.md) and [flood-keeps-out](../bugs/flood-keeps-out.md). |
| 11 | A host's first 1,000 connections keep one address, but half of the hosts got another. | **Open,** as unpaired-early, against P78. The table of figures now has what was measured. |
| 12 | A VIP never exceeds `max_flows`, but 512 flows could open under a limit of 100. | **Open** for a limit that an older build stored, as [over-limit](../bugs/over-limit.md), against N28. A new one is refused, and `vips.md` says so. |
| 13 | The example configuration said that new UDP is refused for a whole timeout, and the runbook for a second. | **Restored.** The comment was out of date. |
| 14 | The help says that exit code 3 means that no leader answered, and it has four other meanings. | **Restored.** The help now says that the result is uncertain or incomplete, which covers them all. |
| 15 | Each safety rule has a test that fails without it, but five had none. | **Open.** [Those five](../decisions/mutants.md#what-became-of-those-five) are dealt with by reading. Both pages now say only what is known, until [`make mutants` has run](../bugs/lenient-checks.md). |
| 16 | `ferry config --dry-run` checks a change, but passed some that the leader refused. | **Restored.** It asks the leader. |

## The list of promises

Of the 115 rows that the list lacked, 107 are new P rows, and eight gave today's wording to rows that were out of date. P116 to P120 are promises that had been taken out.
D36 and D53 keep their stronger wording, and stay broken. Eight P rows have no test at all: P17, P26, P40, P57, P77, P84, P105 and P120, whose only test is expected to fail.

One more row of the RFCs' table has changed since. REQ-11 of RFC 4787 said "Yes", which was never true of a lookup on a port that is used again early. D11 allows that reuse, so no entry was made.

## Arguments that no fix can exist

None of these became a limit. Each entry has the reasons.

| entry | what the argument leaves out |
| --- | --- |
| [no-revival](../bugs/no-revival.md) | A switch whose host has run on could prove that its file is current. |
| [crowded-handshake](../bugs/crowded-handshake.md) | A stock client can put a secret in the server's name, and a link bounds the rate of a flood. |
| [dead-switch](../bugs/dead-switch.md) | Packets that a living host still has. |
| [clean-exit-backed-off](../bugs/clean-exit-backed-off.md) | An instance could say at its next join that it had left cleanly. |
| [blind-reset](../bugs/blind-reset.md) | The tier need not forget a connection that both ends still hold. |
| [late-heirs](../bugs/late-heirs.md) | It holds for two cases, and five others have untried fixes. |
| [fenced-serves-again](../bugs/fenced-serves-again.md) | A stricter rule would not need an operator after a power cut of the whole site. |
| [answers-leave-by-nat](../bugs/answers-leave-by-nat.md) | Clients that go on sending, and the NAT log's record of the backend. |
| [bundle-downgrade](../bugs/bundle-downgrade.md) | Padding that version 1 can read, or none. |
| [forged-too-big](../bugs/forged-too-big.md) | One of its own choices spares the neighbours. |
| [next-holder](../bugs/next-holder.md) | The operator knows, and could be asked. |
| [paused-former-backend](../bugs/paused-former-backend.md) | The host could be sent an error first. |
| [endless-loss](../bugs/endless-loss.md) | It holds for a full socket, and not for shedding. |
| [endless-orphan](../bugs/endless-orphan.md) | The backend could be shown another port. |

Nine groups of entries had been called duplicates. None was merged, since within each group the entries share a subject but would need different fixes, or have not been traced.

## Cases that had fallen behind the product

A successor now sends a silent client its ICMP error a second time, and the cases under `tools/promises` had not been run since. With the programs of 89977c71, on one core, `accounts:traces` called 681 of those errors misdelivered,
`accounts:predictions` took eight for answers to later packets, and `quarantine` measured 10.33 s where it allows 10.2. Each held once it knew such an error for what it is, and so did `medley:deaths`. No limit was changed for that.

`forward-opens` failed too. Its forward opened 24.7 s after the death, against 14.7 s with 2c715550. Its wait was first made two timeouts longer, and an independent check rejected that, since only one more was agreed. It now allows one more, and fails, as [forward-never-opens](../bugs/forward-never-opens.md) says.

Thirty-four other cases, chiefly of deaths and timeouts, ran on that core two or three at a time, and thirty held. `retries`, `restarts`, `hold-down` and `accounts:deaths` did not. That is put down to the crowding, without proof: each held when it had the core alone.
The other 300 or so have not been run with format 10, nor has any with the fixes after 89977c71.
