//! The model keeps every promise within each set of bounds, and breaks one as soon as any rule is dropped.
//!
//! `cargo test -p ferry-sim --test model -- --nocapture` shows the counts of states and the traces.
//! The larger bounds run with `--ignored`.

use std::fmt::Debug;
use std::hash::Hash;

use ferry_sim::model::histories::{self, Histories};
use ferry_sim::model::lease::{self, Grantors, Leases};
use ferry_sim::model::restarts::{self, Restarts};
use ferry_sim::model::successors::{self, Successors};
use ferry_sim::model::voters::{self, Changes, Scope};
use ferry_sim::model::witnesses::{self, Witnesses};
use ferry_sim::model::{Flaw, Protocol};
use stateright::{Checker, HasDiscoveries, Model};

const THREADS: usize = 4;

trait Checkable:
    Model<
        State: Clone + Debug + Hash + PartialEq + Send + Sync,
        Action: Clone + Debug + PartialEq + Send + Sync,
    > + Send
    + Sync
    + 'static
{
}

impl Checkable for Protocol {}
impl Checkable for Histories {}
impl Checkable for Leases {}
impl Checkable for Changes {}
impl Checkable for Witnesses {}
impl Checkable for Restarts {}
impl Checkable for Successors {}

/// Visits every state. No promise may break, and every situation must be reached.
fn holds(model: impl Checkable) {
    let checker =
        model.checker().threads(THREADS).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    for property in checker.model().properties() {
        let trace = checker.discovery(property.name).map(|path| path.into_actions());
        if property.expectation.discovery_is_failure() {
            assert!(trace.is_none(), "{:?} is broken by {trace:#?}", property.name);
        } else {
            assert!(trace.is_some(), "{:?} never happens", property.name);
        }
    }
}

/// Finds a short trace that breaks the promise.
fn breaks(model: impl Checkable, promise: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
    let trace =
        checker.discovery(promise).unwrap_or_else(|| panic!("{promise:?} still holds")).into_actions();
    println!("{promise:?} is broken in {} steps:", trace.len());
    trace.iter().for_each(|action| println!("  {action:?}"));
}

const RETRIES: Protocol = Protocol {
    workers: 3,
    moves: 3,
    changes: 1,
    reaches: &[
        "a retry flips",
        "A to B to A",
        "A to B to C",
        "a whole copy outlives its rollback",
        "the flip overtakes the release",
    ],
    ..Protocol::ONE_MOVE
};

const CHANGES: Protocol =
    Protocol { moves: 2, changes: 3, reaches: &["a hand-over carries a change"], ..Protocol::ONE_MOVE };

const FENCES: Protocol = Protocol {
    workers: 3,
    moves: 2,
    fences: 2,
    changes: 1,
    reaches: &[
        "a release is rolled back",
        "a move flips with its source fenced",
        "both parties are fenced",
        "an heir's slot moves on",
    ],
    ..Protocol::ONE_MOVE
};

const ELECTIONS: Protocol = Protocol {
    moves: 2,
    fences: 1,
    elections: 1,
    reaches: &["a deposed leader's write is in flight", "A to B to A", "a release is rolled back"],
    ..Protocol::ONE_MOVE
};

const LATE_SWITCHES: Protocol = Protocol {
    workers: 3,
    moves: 2,
    packets: [2, 1],
    reaches: &[
        "A to B to A",
        "A to B to C",
        "both switches are late, by different amounts",
        "a packet is forwarded twice",
        "a packet overtakes the release",
        "a processed packet reaches the next owner",
    ],
    ..Protocol::ONE_MOVE
};

const LINEAGES: Protocol = Protocol {
    workers: 3,
    moves: 2,
    fences: 1,
    packets: [2, 0],
    reaches: &["an old lineage reaches the owner", "an heir's slot moves on"],
    ..Protocol::ONE_MOVE
};

const LAPSES_AND_RESTARTS: Protocol = Protocol {
    moves: 2,
    packets: [2, 0],
    switch_restarts: 1,
    slow_egress: true,
    reaches: &["a switch's old life reaches the owner", "A to B to A"],
    ..Protocol::ONE_MOVE
};

/// A little of everything, for what no narrower bounds would show.
const MIXED: Protocol = Protocol {
    fences: 1,
    elections: 1,
    changes: 1,
    packets: [1, 1],
    reaches: &["a deposed leader's write is in flight", "a release is rolled back"],
    ..Protocol::ONE_MOVE
};

macro_rules! bounds {
    ($($(#[$attribute:meta])* $name:ident: $protocol:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            holds($protocol);
        }
    )*};
}

bounds! {
    retries: RETRIES;
    changes: CHANGES;
    fences: FENCES;
    elections: ELECTIONS;
    late_switches: LATE_SWITCHES;
    lineages: LINEAGES;
    lapses_and_restarts: LAPSES_AND_RESTARTS;
    mixed: MIXED;

    #[ignore = "slow"] more_retries: Protocol { moves: 4, ..RETRIES };
    #[ignore = "slow"] more_fences: Protocol { moves: 3, ..FENCES };
    #[ignore = "slow"] more_elections: Protocol { workers: 3, fences: 2, elections: 2, ..ELECTIONS };
    #[ignore = "slow"] more_late_switches: Protocol { packets: [2, 2], ..LATE_SWITCHES };
    #[ignore = "slow"] more_lineages: Protocol { fences: 2, packets: [1, 1], ..LINEAGES };
    #[ignore = "slow"] more_mixed: Protocol { moves: 2, packets: [1, 0], ..MIXED };
}

#[test]
fn one_history_serves_at_a_time() {
    holds(Histories { flaw: None });
}

#[test]
fn old_and_empty_disks_give_no_second_owner() {
    holds(Witnesses { flaw: None });
}

#[test]
fn nor_does_a_log_that_is_put_back_with_its_witnesses() {
    holds(Restarts { flaw: None });
}

#[test]
fn leases_end_before_expiry() {
    holds(Leases { grantors: Grantors::Leaders, flaw: None });
    holds(Leases { grantors: Grantors::Switches, flaw: None });
}

/// Two newcomers outnumber the only switch, and then one is left.
const GROWING: Scope = Scope::Fenced([0b001, 0b111, 0b100]);
/// Each switch in turn is replaced.
const REPLACING: Scope = Scope::Fenced([0b011, 0b110, 0b101]);
/// Most leave, and then come back in the place of the one that stayed.
const SHRINKING: Scope = Scope::Fenced([0b111, 0b100, 0b011]);

#[test]
fn the_voters_change_with_one_owner_and_no_gap() {
    for scope in [Scope::AnySets, GROWING, REPLACING, SHRINKING] {
        holds(Changes { scope, flaw: None });
    }
}

#[test]
fn successors_let_refused_clients_in_with_no_remap_and_no_wrong_client() {
    // Any number of deaths makes for paths too long to search in depth.
    let checker = Successors(None).checker().threads(THREADS).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// One test for each flaw: the bounds that show it, and the promise that it breaks.
macro_rules! flaws {
    ($($name:ident: $flaw:ident in $protocol:ident breaks $promise:literal;)*) => {$(
        #[test]
        fn $name() {
            breaks(Protocol { flaw: Some(Flaw::$flaw), reaches: &[], ..$protocol }, $promise);
        }
    )*};
}

mod without_its_rule {
    use super::*;

    flaws! {
        a_deposed_leader_writes: WriteWithoutComparing in ELECTIONS breaks "one owner";
        the_flip_follows_the_grant: FlipOnGrant in RETRIES breaks "no flip before the release";
        a_leader_rolls_back_unasked: RollBackUnasked in RETRIES breaks "no serving after a rollback";
        the_destination_is_asked_first: AskDestinationFirst in RETRIES breaks "never stuck";
        a_fenced_source_is_believed: BelieveFencedSource in FENCES breaks "never stuck";
        a_leased_destination_is_passed_over: RollBackBeforeDestinationExpires in FENCES breaks "one owner";
        a_successor_starts_before_expiry: InheritBeforeExpiry in FENCES breaks "one owner";
        a_successor_starts_during_a_move: InheritDuringMove in FENCES breaks "one owner";

        the_source_needs_no_grant: FinalCopyUngranted in RETRIES breaks "no serving before the grant";
        the_source_serves_on: FinalCopyUnheld in RETRIES breaks "no stale state";
        output_is_overtaken: FinalCopyUnflushed in LAPSES_AND_RESTARTS breaks "at most once, in order";
        changes_stay_behind: FinalCopyWithoutChanges in RETRIES breaks "no stale state";
        cursors_stay_behind: FinalCopyWithoutCursors in LATE_SWITCHES breaks "at most once, in order";
        the_release_is_unconfirmed: ReleaseUnconfirmed in RETRIES breaks "never stuck";
        the_source_resumes_after_releasing: ResumeAfterRelease in RETRIES breaks "one owner";
        asking_does_not_abort: AnswerWithoutAborting in RETRIES breaks "no serving after a rollback";
        the_source_obeys_a_late_order: SourceRulesNothingOut in RETRIES breaks "no serving after a rollback";

        the_destination_needs_no_release: ServeOnFinalCopy in RETRIES breaks "one owner";
        any_packet_proves_the_release: TakeAnyPacketAsProof in LATE_SWITCHES breaks "one owner";
        an_old_release_will_do: TakeAnyRelease in RETRIES breaks "no serving before the release";
        the_flip_proves_nothing: IgnoreFlipAsProof in RETRIES breaks "never stuck";
        the_destination_gives_up_alone: DropCopyOnTimer in RETRIES breaks "never stuck";
        the_copy_goes_before_the_table_comes: DropCopyAheadOfTable in RETRIES breaks "never stuck";
        the_destination_keeps_a_refused_copy: AnswerButKeepCopy in FENCES breaks "one owner";
        the_destination_takes_a_late_offer: DestinationRulesNothingOut in FENCES breaks "one owner";
        the_lineage_stays_behind: LineageFromOwnTable in LINEAGES breaks "no old lineage";

        a_worker_follows_an_older_table: FollowOlderTable in RETRIES breaks "one owner";
        a_worker_ignores_lineage: IgnoreLineage in LINEAGES breaks "no old lineage";
        an_earlier_number_is_taken: TakeEarlierNumber in LATE_SWITCHES breaks "at most once, in order";
        a_later_number_is_taken: TakeLaterNumber in LATE_SWITCHES breaks "no loss";
        a_cursor_outlives_its_switch: IgnoreSwitchLife in LAPSES_AND_RESTARTS breaks "no loss";
        forwarding_acknowledges: AcknowledgeOnForwarding in LATE_SWITCHES breaks "no loss";

        a_switch_keeps_the_old_lineage: KeepOldLineage in LINEAGES breaks "no old lineage";
        a_switch_numbers_on_for_a_successor: NumberOnInNewLineage in LINEAGES breaks "never stuck";
        a_switch_renumbers_on_a_flip: RenumberOnFlip in LATE_SWITCHES breaks "no loss";
        a_switch_passes_no_question_on: PassNothingOn in FENCES breaks "never stuck behind a cut";
        a_switch_tells_no_successor: TellNoSuccessor in FENCES breaks "never stuck behind a cut";
    }

    #[test]
    fn a_restarted_switch_greets_nobody() {
        let flaw = Some(lease::Flaw::RestartedSwitchGreetsNobody);
        breaks(Leases { grantors: Grantors::Switches, flaw }, "the switches suffice");
    }

    #[test]
    fn a_successor_lets_clients_in_wrongly() {
        use successors::Flaw::*;
        for flaw in [AdmitUntold, AdmitAtOnce, ForgetOrphans] {
            println!("{flaw:?}");
            breaks(Successors(Some(flaw)), "no flow is remapped untold");
        }
        for flaw in [
            ForgetOrphansPorts,
            GiveAnyEighthEarly,
            IgnoreDeathsSinceClean,
            CleanOnceQuarantineIsOver,
            CleanBesideFlowOfFormat8,
            TakeDeadOwnersReport,
        ] {
            println!("{flaw:?}");
            breaks(Successors(Some(flaw)), "no packet reaches another client");
        }
    }

    #[test]
    fn the_voters_are_changed_wrongly() {
        use voters::Flaw::*;
        for flaw in [ReplaceAtOnce, AdoptUnheard, AdoptOnSwitchThatIsDone, DoneWhileVoter] {
            println!("{flaw:?}");
            breaks(Changes { scope: Scope::AnySets, flaw: Some(flaw) }, "the switches suffice");
        }
        for (flaw, scope) in [
            (BlockLatestSetOnly, GROWING),
            (IgnoreProposedSet, GROWING),
            (IgnoreFormerSets, GROWING),
            (ForgetDisplacedProposal, GROWING),
            (FormerSetExpiresUnblocked, GROWING),
            (FormerSetExpiresAtOnce, GROWING),
            (UnlistBeforeDone, SHRINKING),
            (WorkerCountsByOldTable, GROWING),
        ] {
            println!("{flaw:?}");
            breaks(Changes { scope, flaw: Some(flaw) }, "no lease once expired");
        }
    }

    #[test]
    fn a_history_takes_over_too_soon() {
        use histories::Flaw::*;
        for (flaw, promise) in [
            (FoundWhenEmpty, "one owner"),
            (FoundWhenEmpty, "no old flow is remapped"),
            (SkipNumbers, "one owner"),
            (InitStartsFresh, "no old flow is remapped"),
            (DealWhileHeard, "one owner"),
            (AwaitNoSwitch, "one owner"),
            (CountListedSwitch, "one owner"),
            (DealAtOnce, "one owner"),
            (SealByTierAlone, "one owner"),
            (OutlastWithoutWriting, "no live history is outlasted"),
        ] {
            println!("{flaw:?}");
            breaks(Histories { flaw: Some(flaw) }, promise);
        }
    }

    #[test]
    fn an_old_or_empty_disk_gives_a_second_owner() {
        use witnesses::Flaw::*;
        for flaw in [
            StoreAnyPosition,
            FillEmptyDiskUnasked,
            SendTableUnstored,
            GrantUnstored,
            InheritUnstored,
            ReviveUnasked,
            CountFenceInMemory,
            RecoveredSwitchRevives,
        ] {
            println!("{flaw:?}");
            breaks(Witnesses { flaw: Some(flaw) }, "one owner");
        }
    }

    #[test]
    fn a_log_that_is_put_back_with_its_witnesses_gives_a_second_owner() {
        use restarts::Flaw::*;
        for flaw in [
            TrustOutlivesRestart,
            RestartedWitnessVouches,
            OneRestartedWitnessVouches,
            ResumeWithWorkerUnheard,
            ResumeWithSwitchUnheard,
            RollCallAlone,
            TrustBeforeSwitchesHaveIt,
            ResumeAtOnce,
            ReviveAtOnce,
            RenewUntrusted,
            SwitchCrossesResumption,
            SecondCopy,
        ] {
            println!("{flaw:?}");
            breaks(Restarts { flaw: Some(flaw) }, "one owner");
        }
    }

    #[test]
    fn a_lease_outlasts_expiry() {
        use lease::Flaw::*;
        let of_leaders = [
            CountFromAnswer,
            LeaderRenewsWithoutWriting,
            LeaderRenewsOnEarlierWrite,
            LeaderRenewsFenced,
            WaitTooShort,
            LeaderForgetsRenewal,
            LeaderForgetsPredecessor,
            FenceDatedBySwitchRenewal,
        ];
        let of_switches = [
            CountFromAnswer,
            MinorityRenews,
            SwitchRenewsFenced,
            RestartedSwitchRenewsWithoutTable,
            WaitWithTooFewSwitches,
            WaitTooShort,
            SwitchReportsWithoutFence,
            SwitchForgetsRenewal,
            RestartedSwitchForgetsEarlierLife,
        ];
        for (grantors, flaws) in [(Grantors::Leaders, &of_leaders[..]), (Grantors::Switches, &of_switches)] {
            for &flaw in flaws {
                println!("{grantors:?}: {flaw:?}");
                breaks(Leases { grantors, flaw: Some(flaw) }, "no lease once expired");
            }
        }
    }
}
