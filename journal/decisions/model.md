# The model

The rules for leases, lineage and sequence numbers had only been reasoned about, and a test on real processes tries only the
orders of events that happen to occur. `crates/sim/src/model/` tries them all, within small bounds, with `stateright`. It was
written from the code as well as from `docs/protocol.md`, and shares none of it.

## Two holes

Both were found by reading the code closely enough to model it, before the checker first ran. Both are mended, and each old rule
is kept as a *flaw*: a way to break the model on purpose, which the checker must find unaided. The checker itself has found no
further hole.

**The lineage stayed behind** (`LineageFromOwnTable`). A destination took the slot's lineage from its own table. A moves the
slot to B, B dies, and C inherits it. A hears nothing of that, and C moves the slot back to A. A now has the new lineage's
cursors under the old lineage's name, so a late switch's packet from before the death is processed, and takes the number of a
live one. The hand-over now carries the lineage.

**A fenced source was believed** (`BelieveFencedSource`). Either party's word of a release was enough for the flip. But once
A is fenced, B is asked, finds no release, and drops its copy. If A's word gets to the leader before B's, the slot flips to a
live worker that has nothing, and no heir ever comes. A fenced source's word now counts for nothing.

The same reading turned up a race outside the model: a late request to join could replace a life that joined after it came.

## Promises

In every state: there is at most one owner; nobody serves before the grant, before the release, or after a rollback; nothing
flips before the release; an owner has every change made in its lineage; packets leave at most once and in ingress order; none
is acknowledged before it has left; and none of an old lineage is processed.

*Never stuck* is checked in every state too. A copy of the state loses all its messages and all its fenced workers, and a new
leader follows one fixed course: ask, close, expire, inherit, tell. The slot must then be served, and pass all that the switches
kept and one more packet. This shows that recovery is always possible, not that the real timers get there. *Never stuck behind a
cut* does the same once a party or an owner is fenced, with the workers cut off from the leader: they hear only what [the switches
pass on](stranded-workers.md). Leases have a smaller model of their own, which checks that *the switches suffice*: from any state,
a worker that is not fenced can come by a lease with no word from a leader.

Each set of bounds also names situations that it must reach, such as a packet forwarded twice or a release that is rolled
back, so that it cannot pass by never getting anywhere.

## Bounds

Each test allows at most so many of each thing. *Changes* are to a flow's state, and "2 + 1" packets is two at one switch and one
at the other.

| test | workers | moves | fences | elections | changes | packets | states |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `retries` | 3 | 3 | | | 1 | | 125,175 |
| `changes` | 2 | 2 | | | 3 | | 11,358 |
| `fences` | 3 | 2 | 2 | | 1 | | 238,058 |
| `elections` | 2 | 2 | 1 | 1 | | | 266,476 |
| `late_switches` | 3 | 2 | | | | 2 + 1 | 1,227,158 |
| `lineages` | 3 | 2 | 1 | | | 2 | 718,162 |
| `lapses_and_restarts` | 2 | 2 | | | | 2, late output, a restart | 70,636 |
| `mixed` | 2 | 1 | 1 | 1 | 1 | 1 + 1 | 2,453,273 |
| `leases_end_before_expiry` | 1 | | 1 | any | | three switches; the leaders' renewals, then the switches' | 113,091 and 68,989 |
| `the_voters_change_with_one_owner_and_no_gap` | 1 | | 1 | | | three switches, three sets of voters: any sets, then three fixed series with a fence | 56,496, and 2,150,771 in all |
| `one_history_serves_at_a_time` | 1 in each | | | | | four histories, two switches | 350,672 |
| `more_retries` | 3 | 4 | | | 1 | | 3,633,341 |
| `more_fences` | 3 | 3 | 2 | | 1 | | 6,677,393 |
| `more_elections` | 3 | 2 | 2 | 2 | | | 22,418,862 |
| `more_late_switches` | 3 | 2 | | | | 2 + 2 | 10,938,568 |
| `more_lineages` | 3 | 2 | 2 | | | 1 + 1 | 9,568,565 |
| `more_mixed` | 2 | 2 | 1 | 1 | 1 | 1 | 10,396,633 |

The model once also had the [baseline's](baseline.md) way of holding through the log, in which `retries` had 93,026 states,
`fences` 195,074 and `mixed` 2,009,449. With those three, all but the `more_` tests, flaws included, took 174 s of CPU, which
was 39 s on at most eight threads of a busy machine. The `more_` tests run with `--ignored`.

## Flaws

Each flaw drops one rule, and its test requires a trace that breaks the promise named here.

| promise broken | by |
| --- | --- |
| one owner | `WriteWithoutComparing`, `RollBackBeforeDestinationExpires`, `InheritBeforeExpiry`, `InheritDuringMove`, `ResumeAfterRelease`, `ServeOnHandOver`, `TakeAnyPacketAsProof`, `AnswerButKeepCopy`, `DestinationRulesNothingOut`, `FollowOlderTable` |
| one owner, across histories | `FoundWhenEmpty` and `SkipNumbers`, which are how it [used to be](histories.md); `DealWhileHeard`, `AwaitNoSwitch`, `CountListedSwitch`, `DealAtOnce`, `SealByTierAlone` |
| no old flow is remapped | `FoundWhenEmpty`, `InitStartsFresh` |
| no live history is outlasted | `OutlastWithoutWriting` |
| no flip before the release | `FlipOnGrant` |
| no serving after a rollback | `RollBackUnasked`, `AnswerWithoutAborting`, `SourceRulesNothingOut` |
| never stuck | `AskDestinationFirst`, `BelieveFencedSource`, `ReleaseUnconfirmed`, `IgnoreFlipAsProof`, `DropCopyOnTimer`, `DropCopyAheadOfTable`, `NumberOnInNewLineage` |
| never stuck behind a cut | `PassNothingOn`, `TellNoHeir` |
| the switches suffice | `RestartedSwitchGreetsNobody`, `ReplaceAtOnce`, `AdoptUnheard`, `AdoptOnSwitchThatIsDone`, `DoneWhileVoter` |
| no serving before the grant | `HandOverUngranted` |
| no stale state | `HandOverUnheld`, `HandOverWithoutChanges` |
| at most once, in order | `HandOverUnflushed`, `HandOverWithoutCursors`, `TakeEarlierNumber` |
| no serving before the release | `TakeAnyRelease` |
| no old lineage | `LineageFromOwnTable`, `IgnoreLineage`, `KeepOldLineage` |
| no loss | `TakeLaterNumber`, `IgnoreSwitchLife`, `AcknowledgeOnForwarding`, `RenumberOnFlip` |
| no lease once expired | `CountFromAnswer`, `MinorityRenews`, `LeaderRenewsWithoutWriting`, `LeaderRenewsOnEarlierWrite`, `LeaderRenewsFenced`, `SwitchRenewsFenced`, `RestartedSwitchRenewsWithoutTable`, `WaitWithTooFewSwitches`, `WaitTooShort`, `SwitchReportsWithoutFence`, `SwitchForgetsRenewal`, `RestartedSwitchForgetsEarlierLife`, `LeaderForgetsRenewal`, `LeaderForgetsPredecessor`, `FenceDatedBySwitchRenewal`; and as the voters change, `BlockLatestSetOnly`, `IgnoreProposedSet`, `IgnoreFormerSets`, `ForgetDisplacedProposal`, `FormerSetExpiresUnblocked`, `FormerSetExpiresAtOnce`, `UnlistBeforeDone`, `WorkerCountsByOldTable` |

## Choices

None of these alternatives was measured, except the last.

- **Messages are never removed.** A set that only grows gives every loss, delay and duplicate with no steps for them. Orders are
  not even stored: any that the log has ever justified may arrive, which covers every deposed leader.
- **Leases have a model of their own.** Clocks would multiply every other state. The small model shows that no lease outlives
  `expired`, and the large one assumes only that.
- **Several narrow bounds, not one wide one.** One more packet or move multiplies the states by 9 to 29. A hole that needs, say, three
  moves, an election and both switches at once would be missed.
- **What can have no effect is wiped**: expired workers, news of closed moves, a renewal that grants less than is held. Without
  the last, the lease model had passed five million states when we stopped it; with it, it had 1.7 million. It now
  checks the leaders' renewals and the switches' apart, each against its own wait alone, which is stricter and far smaller.

## What it does not show

It has one slot, and an install in one part. It leaves out joining, digests, buffer limits, flow control, the wrapping of
numbers, ports and quarantines, and all timing: the 50 ms, and the allowance for drift. It takes the check of the lease and the
send that follows as one step, though a worker that freezes between the two sends those packets late. And it is a model: that
the code does the same is for the simulator and the fault runs to show.
