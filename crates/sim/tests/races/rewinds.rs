//! The log's disks are all put back to an earlier copy, while the nodes remember what came after.

use std::time::Duration;

use ferry_sim::fault::{Cue, Harm, Medium, Site, Storm};
use ferry_sim::traffic::CLIENT;
use ferry_sim::{Files, Setup, ms};
use ferry_wire::api::{Goal, Request};
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// The disks are from before the drain. The nodes are out of reach for a second as the coordinators start, and are all
/// heard from then on. Later an instance and a switch are restarted. The slot has 31 ports.
#[test]
fn a_rewound_log_gives_no_second_owner_and_no_port_twice() {
    const SLOT: SlotId = SlotId(2047);
    let mut script = Script::silent(Setup { busy_slots: vec![SLOT], ..Setup::plain(2048) }, 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    script.begin(Goal::Drain(InstanceId(0))).wait(s(1));
    script.world.traffic.switches = vec![SwitchId(1)];
    let open = |script: &mut Script| {
        let flows = [(); 20].map(|()| script.world.traffic.open(SLOT, true, true));
        script.run_on(ms(100));
        flows.into_iter().filter(|&flow| script.world.traffic.is_answered(flow)).count()
    };
    assert_eq!((open(&mut script), script.servers(SLOT.0)), (20, vec![B]));

    let nodes = [&SWITCHES[..], &[A, B, C]].concat();
    script.now(&COORDINATORS, Harm::Crash, ms(100)).now(&nodes, cut(&COORDINATORS), s(1));
    script.world.rewind_the_disks(disks);
    script.run_on(s(5));
    script.now(&[A, SWITCHES[0]], Harm::Crash, ms(100));
    script.run_on(s(5));
    script.world.traffic.switches = vec![SwitchId(0)];
    let (opened, owners) = (20 + open(&mut script), script.servers(SLOT.0));
    assert!(
        owners == [B] && opened <= 31,
        "{owners:?} serve the slot, with {opened} connections on 31 ports"
    );
}

/// Every node is heard throughout. The disks lose only the plan and the grant of a move that was released, and those
/// change no table.
#[test]
fn a_log_that_was_rewound_to_before_a_released_move_reports_no_drain_complete() {
    let mut script = Script::new();
    let disks = script.world.copy_the_disks();
    script.at(Cue::Held, Site::Log, Harm::Crash, s(1));
    COORDINATORS.into_iter().for_each(|site| _ = script.at(Cue::Held, site, Harm::Crash, s(1)));
    script.grow().wait(ms(500)).world.rewind_the_disks(disks);
    script.run_on(s(4));
    script.begin(Goal::Drain(InstanceId(1)));
    script.run_on(s(2));
    let is_complete = script.world.transcript.lines.iter().any(|(_, line)| line == "log: ended Complete");
    let served_by = script.servers(1);
    // The operator takes the drained instance away.
    script.now(&[B], Harm::Crash, FOR_GOOD);
    script.run_on(s(60));
    assert!(
        !is_complete,
        "the drain of 1 was complete while {served_by:?} served slot 1, and a minute after its death {:?} do",
        script.servers(1)
    );
}

/// A is drained, the disks are put back to before that, B is cut off, and so is switch 2 for this long. All the others
/// start again meanwhile, and their joins carry the log past the version that those two have.
fn rewound_and_outrun(cut_for: Duration) -> Script {
    let mut script = Script::silent(Setup::plain(1), 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    script.begin(Goal::Drain(InstanceId(0))).wait(s(1));
    script.now(&[B], cut(&COORDINATORS), FOR_GOOD).now(&[SWITCHES[2]], cut(&COORDINATORS), cut_for);
    script.now(&COORDINATORS, Harm::Crash, ms(100));
    script.now(&[C, SWITCHES[0], SWITCHES[1]], Harm::Crash, ms(100)).now(&[A], Harm::Crash, FOR_GOOD);
    script.world.rewind_the_disks(disks);
    script
}

#[test]
fn a_rewound_log_is_noticed_though_joins_have_carried_it_past_the_survivors_version() {
    let mut script = rewound_and_outrun(ms(1500));
    script.run_on(s(10));
    assert_eq!(script.servers(0), [B]);
    assert_eq!(COORDINATORS.map(|it| script.counter(it, "leading")), [0; 3]);
}

/// B still has its lease, from switches that have started again and know only the rewound log.
#[test]
fn a_rewound_log_gives_no_second_owner_while_all_that_know_better_are_cut_off() {
    let mut script = rewound_and_outrun(FOR_GOOD);
    script.run_on(s(10));
    assert!(script.servers(0).len() < 2, "{:?} serve one slot of a rewound log", script.servers(0));
}

/// B wakes at any time from before the election until after A's successor would be named.
#[test]
fn a_rewound_log_gives_no_second_owner_beside_one_that_wakes_late() {
    for frozen_ms in (0..5000).step_by(125) {
        let mut script = rewound_and_outrun(FOR_GOOD);
        script.now(&[B], Harm::Freeze, ms(frozen_ms));
        for _ in 0..80 {
            script.run_on(ms(100));
            assert!(
                script.servers(0).len() < 2,
                "after a freeze of {frozen_ms} ms: {}",
                script.world.transcript
            );
        }
    }
}

/// The copy is from before four of the seven switches had joined. Those keep B leased, out of everybody else's reach.
#[test]
fn a_rewound_log_gives_no_second_owner_beside_a_part_of_the_tier_that_it_never_knew() {
    let mut script = Script::silent(Setup { idle_switches: 3..7, ..Setup::plain(1) }, 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    (3..7).for_each(|id| script.world.add_switch(SwitchId(id)));
    script.wait(s(5)).begin(Goal::Drain(InstanceId(0))).wait(s(1));
    let (island, rest) =
        ([B, switch(3), switch(4), switch(5), switch(6)], [&SWITCHES[..], &COORDINATORS, &[C]].concat());
    script.now(&island, cut(&rest), FOR_GOOD).now(&rest, Harm::Crash, ms(100)).now(
        &[A],
        Harm::Crash,
        FOR_GOOD,
    );
    script.world.rewind_the_disks(disks);
    script.run_on(s(10));
    assert!(script.servers(0).len() < 2, "{:?} serve one slot of a rewound log", script.servers(0));
}

/// A and one switch miss A's fence. Then they alone reach the rewound log.
fn rewound_to_before_a_fence() -> Script {
    let mut script = Script::silent(Setup::plain(1), 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    let (stale, island) = ([A, SWITCHES[2]], [B, C, SWITCHES[0], SWITCHES[1]]);
    script.now(&stale, cut(&island), FOR_GOOD).now(&stale, cut(&COORDINATORS), s(7)).run_on(s(6));
    assert_eq!(script.servers(0), [B]);
    script.now(&island, cut(&COORDINATORS), FOR_GOOD).now(&COORDINATORS, Harm::Crash, ms(100));
    script.world.rewind_the_disks(disks);
    script
}

fn assert_never_two_owners(mut script: Script) {
    for _ in 0..100 {
        script.run_on(ms(100));
        assert!(script.servers(0).len() < 2, "{:?} serve one slot of a rewound log", script.servers(0));
    }
}

#[test]
fn a_rewound_log_does_not_revive_an_owner_that_missed_its_fence() {
    assert_never_two_owners(rewound_to_before_a_fence());
}

/// A is heard from the first, so it asks while the new leader still counts the switches as only just noticed.
#[test]
fn a_rewound_log_does_not_revive_an_owner_before_it_has_missed_the_switches() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    script.now(&[A], cut(&SWITCHES), FOR_GOOD).now(&[A], cut(&COORDINATORS), s(6)).run_on(s(6));
    assert_eq!(script.servers(0), [B]);
    script.now(&[&SWITCHES[..], &[B, C]].concat(), cut(&COORDINATORS), FOR_GOOD);
    script.now(&COORDINATORS, Harm::Crash, ms(100)).world.rewind_the_disks(disks);
    assert_never_two_owners(script);
}

/// Switch 0 starts again and joins the rewound log, so it forgets A's fence. It could make a majority for both A and B.
#[test]
fn a_switch_that_joins_a_rewound_log_does_not_revive_an_owner_that_missed_its_fence() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    let (stale, island) = ([A, SWITCHES[2]], [B, C, SWITCHES[1]]);
    script.now(&stale, cut(&island), FOR_GOOD);
    script.now(&stale, cut(&[&COORDINATORS[..], &SWITCHES[..1]].concat()), s(6)).run_on(s(6));
    assert_eq!(script.servers(0), [B]);
    script.now(&island, cut(&COORDINATORS), FOR_GOOD);
    script.now(&[&COORDINATORS[..], &SWITCHES[..1]].concat(), Harm::Crash, ms(100));
    script.world.rewind_the_disks(disks);
    assert_never_two_owners(script);
}

/// A and switch 2 miss A's fence, and B inherits. The disks are put back, and for `quiet` only those two reach them.
/// Then switch 0 starts again, and can join. `meanwhile` comes just before that.
fn forget_a_fence(seed: u64, quiet: Duration, meanwhile: impl FnOnce(&mut Script)) -> Script {
    let mut script = Script::silent(Setup::plain(1), seed);
    let disks = script.wait(s(1)).world.copy_the_disks();
    let stale = [A, SWITCHES[2]];
    script.now(&[A], cut(&[B, C, SWITCHES[1]]), FOR_GOOD).now(&[SWITCHES[2]], cut(&[B, C]), s(6) + quiet);
    script.now(&stale, cut(&COORDINATORS), s(6)).now(&[A], cut(&SWITCHES[..1]), s(6)).run_on(s(6));
    assert_eq!(script.servers(0), [B]);
    script.now(&[B, C, SWITCHES[1]], cut(&COORDINATORS), FOR_GOOD);
    script.now(&SWITCHES[..1], cut(&COORDINATORS), quiet).now(&COORDINATORS, Harm::Crash, ms(100));
    script.world.rewind_the_disks(disks);
    script.run_on(quiet);
    meanwhile(&mut script);
    script.now(&SWITCHES[..1], Harm::Crash, ms(100));
    script
}

fn part_switch_2_from_the_successor(script: &mut Script) {
    script.now(&[SWITCHES[2]], cut(&[B, C]), FOR_GOOD);
}

/// Looks more often than [`assert_never_two_owners`].
#[track_caller]
fn watch_the_owners(script: &mut Script, span: Duration, case: &str) {
    for _ in 0..span.as_millis() / 10 {
        script.run_on(ms(10));
        let (servers, transcript) = (script.servers(0), &script.world.transcript);
        assert!(servers.len() < 2, "{servers:?} serve one slot of a rewound log, {case}:\n{transcript}");
    }
}

/// The successor is heard first, or while the lease that the earlier life gave it lasts, or after A's revival, or never.
#[test]
fn a_switch_that_forgot_a_fence_gives_no_second_owner_whenever_it_hears_the_successor() {
    for (seed, late_ms) in (0..).zip((0..4500).step_by(250).chain([60_000])) {
        for harm in [cut(&SWITCHES[..1]), mute(&SWITCHES[..1], BREAKS), Harm::Freeze] {
            let case = format!("with {harm:?} for {late_ms} ms");
            let mut script = forget_a_fence(seed, s(3) + ms(seed * 30), |script| {
                part_switch_2_from_the_successor(script);
                script.now(&[B], harm, ms(late_ms));
            });
            watch_the_owners(&mut script, s(8), &case);
        }
    }
}

/// Switch 0 has lost its disk too. With switch 2, which missed the fence, it would be a majority of the witnesses.
#[test]
fn a_switch_with_an_empty_disk_does_not_vouch_for_a_rewound_log() {
    let mut script = forget_a_fence(0, s(3), part_switch_2_from_the_successor);
    script.world.replace_switch_disk(SwitchId(0), Files::default());
    for _ in 0..1000 {
        script.run_on(ms(10));
        assert!(!script.servers(0).contains(&A), "A was revived:\n{}", script.world.transcript);
    }
}

/// A is heard only once the successor has been, and has lost its lease or not.
#[test]
fn a_switch_that_forgot_a_fence_gives_no_second_owner_whenever_it_hears_the_old_one() {
    for (seed, late_ms) in (0..).zip((0..5000).step_by(500)) {
        for others in [&SWITCHES[..1], &SWITCHES[2..], &COORDINATORS] {
            let mut script = forget_a_fence(seed, s(3), |script| {
                part_switch_2_from_the_successor(script);
                script.now(&[A], cut(others), ms(late_ms));
            });
            watch_the_owners(&mut script, s(8), &format!("with A cut from {others:?} for {late_ms} ms"));
        }
    }
}

/// The coordinators start again too, so they forget what they have noticed.
#[test]
fn a_switch_that_forgets_a_fence_again_and_again_gives_no_second_owner() {
    for (seed, gap_ms) in (0..).zip((300..3500).step_by(400)) {
        for also in [&[][..], &SWITCHES[1..2], &SWITCHES[2..]] {
            let mut script = forget_a_fence(seed, s(3), part_switch_2_from_the_successor);
            for _ in 0..5 {
                watch_the_owners(&mut script, ms(gap_ms), &format!("with {also:?} every {gap_ms} ms"));
                script.now(&[&COORDINATORS, &SWITCHES[..1], also].concat(), Harm::Crash, ms(100));
            }
            watch_the_owners(&mut script, s(5), &format!("after {also:?} every {gap_ms} ms"));
        }
    }
}

/// The successor has inherited again since, so the slot that it names is not A's.
#[test]
fn a_switch_that_forgot_two_fences_does_not_revive_the_owner_of_the_first() {
    let mut script = Script::silent(Setup::plain(3), 0);
    let disks = script.begin(Goal::Scale(3)).wait(s(1)).world.copy_the_disks();
    let slot = (0..3).find(|&slot| script.servers(slot) == [A]).unwrap();
    let (stale, island) = ([A, SWITCHES[2]], [B, C, SWITCHES[1]]);
    script.now(&stale, cut(&island), FOR_GOOD);
    script.now(&stale, cut(&[&COORDINATORS[..], &SWITCHES[..1]].concat()), s(12)).run_on(s(6));
    let successor = script.servers(slot)[0];
    script.now(&[if successor == B { C } else { B }], Harm::Crash, FOR_GOOD).run_on(s(6));
    assert_eq!([0, 1, 2].map(|slot| script.servers(slot)), [[successor]; 3]);
    script.now(&island, cut(&COORDINATORS), FOR_GOOD);
    script.now(&[&COORDINATORS[..], &SWITCHES[..1]].concat(), Harm::Crash, ms(100));
    script.world.rewind_the_disks(disks);
    for _ in 0..1000 {
        script.run_on(ms(10));
        assert!(!script.servers(slot).contains(&A), "A was revived:\n{}", script.world.transcript);
    }
}

/// Switch 0 never hears B, which has its lease from the other two. So switch 2 is the one in both majorities.
#[test]
fn a_switch_that_missed_a_fence_does_not_revive_an_owner_whose_successor_it_has_heard() {
    for seed in 0..8 {
        let mut script = forget_a_fence(seed, s(3) + ms(seed * 70), |script| {
            script.now(&[B, C], cut(&SWITCHES[..1]), FOR_GOOD);
            script.now(&[SWITCHES[2]], cut(&COORDINATORS), FOR_GOOD);
        });
        watch_the_owners(&mut script, s(8), &format!("seed {seed}"));
        assert_eq!(script.servers(0), [B]);
    }
}

/// Switch 2 votes for A until it hears B, `late` after switch 0 has started again. That never hears B.
fn hear_the_successor_late(seed: u64, late: Duration) -> Script {
    forget_a_fence(seed, s(3) + ms(seed * 37 % 500), |script| {
        script.now(&[B, C], cut(&SWITCHES[..1]), FOR_GOOD).now(&[B, C], cut(&SWITCHES[2..]), late);
        script.now(&[SWITCHES[2]], cut(&COORDINATORS), FOR_GOOD);
    })
}

/// B's lease has lapsed by then or not, and A has been revived or not.
#[test]
fn a_switch_that_has_just_voted_for_an_owner_gives_no_second_one_when_it_hears_the_successor() {
    for (seed, late_ms) in (0..).zip((0..4000).step_by(40)) {
        let mut script = hear_the_successor_late(seed, ms(late_ms));
        watch_the_owners(&mut script, s(8), &format!("with the heir heard after {late_ms} ms"));
        assert_eq!(script.servers(0).len(), 1, "after {late_ms} ms");
    }
}

/// A asks the rewound log's leader for a lease all along, and the answers are slow.
#[test]
fn an_owner_that_has_a_successor_gets_no_renewal_from_a_rewound_log_however_slow_the_answers() {
    for (seed, lateness_ms) in (0..).zip((200..1000).step_by(20)) {
        let mut script = hear_the_successor_late(seed, s(4));
        script.run_on(s(3));
        assert!(!script.servers(0).contains(&A));
        let slow = Storm { late_percent: 100, lateness: ms(lateness_ms), ..Storm::default() };
        script.now(&[A], Harm::Storm(Medium::Messages, slow), FOR_GOOD);
        watch_the_owners(&mut script, s(8), &format!("with messages up to {lateness_ms} ms late"));
        assert_eq!(script.servers(0), [B]);
    }
}

/// Switch 2 has also missed a move from A, and the death of its destination, which gave the slot back to A.
/// So A is itself the first successor that this switch hears of a slot that it takes for A's.
#[test]
fn a_switch_that_hears_two_successors_tells_an_owner_of_both() {
    let mut script = Script::silent(Setup::plain(2), 0);
    script.wait(s(1)).now(&SWITCHES[2..], cut(&COORDINATORS), FOR_GOOD).grow().wait(s(6));
    assert_eq!(script.servers(1), [B]);
    let disks = script
        .now(&[B, C], Harm::Crash, s(7))
        .wait(s(5))
        .begin(Goal::Scale(1))
        .wait(s(5))
        .world
        .copy_the_disks();
    assert_eq!(script.servers(1), [A]);
    script.now(&[A], cut(&[B, C, SWITCHES[1]]), FOR_GOOD);
    script.now(&[A], cut(&[&COORDINATORS[..], &SWITCHES[..1]].concat()), s(6)).run_on(s(6));
    assert_eq!(script.servers(0), [B]);
    script.now(&[B, C, SWITCHES[1]], cut(&COORDINATORS), FOR_GOOD);
    script.now(&[B, C], cut(&SWITCHES[..1]), FOR_GOOD);
    script.now(&[&COORDINATORS[..], &SWITCHES[..1]].concat(), Harm::Crash, ms(100));
    script.world.rewind_the_disks(disks);
    watch_the_owners(&mut script, s(8), "with two heirs");
    assert_eq!(script.servers(0), [B]);
}

/// Switch 2 loses A just as it hears B, so A is never told. Its last vote revives A, and the leader keeps that lease going.
#[test]
fn a_switch_that_has_just_voted_for_an_owner_and_loses_it_gives_no_second_one() {
    let mut script = hear_the_successor_late(0, s(2));
    script.run_on(s(2));
    script.now(&[A], cut(&SWITCHES[2..]), FOR_GOOD);
    watch_the_owners(&mut script, s(6), "with A out of its reach");
}

/// Switch 2 hears B, and comes back to the leader at any moment.
#[test]
fn a_leader_revives_no_owner_on_the_word_of_a_switch_that_has_heard_its_successor() {
    for seed in 0..16 {
        let mut script = forget_a_fence(seed, s(3), |script| {
            script.now(&[B, C], cut(&SWITCHES[..1]), FOR_GOOD);
            script.now(&[SWITCHES[2]], cut(&COORDINATORS), s(3) + ms(seed * 70));
        });
        watch_the_owners(&mut script, s(8), &format!("seed {seed}"));
    }
}

/// B is frozen until A has been revived. Switch 2 knows no better than to vote for either, but it hears both.
#[test]
fn a_switch_that_missed_a_fence_does_not_revive_a_successor_beside_an_owner_that_it_hears() {
    for seed in 0..8 {
        let mut script = forget_a_fence(seed, s(3), |script| {
            script.now(&[B, C], Harm::Freeze, s(4) + ms(seed * 70));
            script.now(&[SWITCHES[2]], cut(&COORDINATORS), FOR_GOOD);
        });
        watch_the_owners(&mut script, s(10), &format!("seed {seed}"));
    }
}

/// B is frozen for long enough that A could have been revived. Then B and switches 1 and 2 hear only each other, as if the coordinators
/// were down, and the others hear only each other, as if those three had died.
#[test]
fn a_rewound_log_gives_no_second_owner_if_the_successor_wakes_among_switches_that_it_has_lost() {
    let mut script = forget_a_fence(0, s(3), |script| {
        script.now(&[B, C], Harm::Freeze, s(4)).now(&[SWITCHES[2]], cut(&COORDINATORS), FOR_GOOD);
    });
    script.run_on(ms(3900));
    assert_eq!(script.servers(0), []);
    let rest = [&COORDINATORS[..], &[A, SWITCHES[0]]].concat();
    script.now(&[B, C, SWITCHES[1], SWITCHES[2]], cut(&rest), FOR_GOOD);
    watch_the_owners(&mut script, s(5), "in two parts");
}

/// The successor is a life that the copy does not list, so switch 0 never hears it. Returns once that has started again.
fn forget_a_fence_and_its_successor() -> Script {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).now(&[C], Harm::Crash, FOR_GOOD).now(&[B], Harm::Crash, s(8));
    let disks = script.wait(s(6)).world.copy_the_disks();
    let stale = [A, SWITCHES[2]];
    script.now(&stale, cut(&[B, SWITCHES[1]]), FOR_GOOD);
    script.now(&stale, cut(&[&COORDINATORS[..], &SWITCHES[..1]].concat()), s(6)).run_on(s(6));
    assert_eq!(script.servers(0), [B]);
    script.now(&[B, SWITCHES[1]], cut(&COORDINATORS), FOR_GOOD);
    script.now(&SWITCHES[..1], cut(&COORDINATORS), s(3)).now(&COORDINATORS, Harm::Crash, ms(100));
    script.world.rewind_the_disks(disks);
    script.run_on(s(3));
    script.now(&SWITCHES[..1], Harm::Crash, ms(100));
    script
}

#[test]
fn a_switch_that_forgot_a_fence_waits_out_a_successor_that_the_copy_does_not_list() {
    watch_the_owners(&mut forget_a_fence_and_its_successor(), s(10), "with an heir that is not listed");
}

/// A, B and C serve a slot each. The disks lose a move from A to C that was released, and those two are cut off from
/// `others` while B dies, whose successor would be given that move's epoch.
fn lose_a_released_move(others: &[Site], cut_for: Duration) -> Script {
    let mut script = Script::silent(Setup { threads: vec![1; 4], ..Setup::plain(3) }, 0);
    let disks = script.begin(Goal::Scale(3)).wait(s(1)).world.copy_the_disks();
    let slot = (0..3).find(|&slot| script.servers(slot) == [A]).unwrap();
    CONTROL_PLANE.into_iter().for_each(|site| _ = script.at(Cue::Held, site, Harm::Crash, s(1)));
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(ms(500)).servers(slot), [C]);
    script.now(&[A, C], cut(others), cut_for).now(&[B], Harm::Crash, FOR_GOOD);
    script.world.rewind_the_disks(disks);
    script.run_on(s(12));
    script
}

#[test]
fn a_log_that_has_lost_a_released_move_is_noticed_though_it_has_given_out_that_epoch_again() {
    let switches_too = [COORDINATORS, SWITCHES].concat();
    for (others, cut_for) in [(&COORDINATORS[..], s(8)), (&COORDINATORS, FOR_GOOD), (&switches_too, s(8))] {
        let script = lose_a_released_move(others, cut_for);
        let leaders = COORDINATORS.map(|it| script.counter(it, "leading"));
        assert!(leaders == [0; 3], "one of {leaders:?} leads a log that has lost a released move");
    }
}

/// Only switch 2 and the witnesses hear of what the disks then lose: eight restarts of C, and with `joins` a new switch 4.
/// From then on no coordinator hears those two switches. For `apart`, nor does A.
fn with_a_switch_that_remembers_more(joins: bool, apart: Duration) -> Script {
    let mut script = Script::silent(Setup { idle_switches: 3..5, ..Setup::plain(1) }, 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    script.spare_the_witnesses().now(&[A, B, SWITCHES[0], SWITCHES[1]], cut(&COORDINATORS), s(3));
    script.now(&[A, B], cut(&[SWITCHES[2], switch(4)]), apart);
    (0..8).for_each(|_| _ = script.now(&[C], Harm::Crash, ms(10)).run_on(ms(320)));
    if joins {
        script.world.add_switch(SwitchId(4));
    }
    script.run_on(ms(300));
    assert_eq!(script.counter(SWITCHES[2], "table_version"), script.world.cluster().table.version);
    script.world.cuts_spare_witnesses = false;
    script.now(&[SWITCHES[2], switch(4)], cut(&COORDINATORS), FOR_GOOD).now(&[C], Harm::Crash, FOR_GOOD);
    script.now(&COORDINATORS, Harm::Crash, ms(100)).world.rewind_the_disks(disks);
    script
}

/// A switch that such a log took in could be hidden from the workers, by a roster that has a higher version and lacks it.
#[track_caller]
fn assert_no_switch_joins(script: &mut Script) {
    script.world.add_switch(SwitchId(3));
    script.run_on(s(10));
    assert_eq!(script.counter(switch(3), "table_version"), 0, "a rewound log has taken in a switch");
}

/// A flow opens through switch 1. If the other switch then takes a packet of it, that waits there, so it must not end.
fn is_kept_for(script: &mut Script, other: u16) -> bool {
    script.now(&[A], cut(&[switch(other)]), FOR_GOOD).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.run_on(ms(100));
    assert!(script.world.traffic.is_answered(flow));
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(other));
    script.run_on(s(10));
    script.counter(switch(other), "packets_total") == 0 || script.counter(A, "flows") == 1
}

/// Switch 3 asks to join the rewound log before A has heard switch 2, or after, and A hears a leader or not.
#[test]
fn a_switch_that_remembers_more_hides_no_new_switch_from_a_worker() {
    for (apart, unheard) in [s(1), s(8), s(12)].into_iter().flat_map(|it| [(it, &[][..]), (it, &[A, B])]) {
        let mut script = with_a_switch_that_remembers_more(false, apart);
        script.run_on(s(3));
        assert_no_switch_joins(script.now(unheard, cut(&COORDINATORS), FOR_GOOD));
    }
}

/// Of the nodes that go on, only the workers would hear of switch 3.
#[test]
fn nor_one_that_no_other_switch_knows_of() {
    let mut script = with_a_switch_that_remembers_more(false, s(11));
    script.run_on(s(6));
    assert_no_switch_joins(script.now(&SWITCHES[..2], cut(&COORDINATORS), FOR_GOOD));
}

/// A has had switch 2's roster from the first. Restarts of B would carry the log past it, to one that lacks switch 4.
#[test]
fn a_rewound_log_is_noticed_by_a_roster_before_it_can_hide_a_switch_that_it_never_knew() {
    let mut script = with_a_switch_that_remembers_more(true, ms(1));
    script.run_on(s(3));
    (0..20).for_each(|_| _ = script.now(&[B], Harm::Crash, ms(10)).run_on(ms(320)));
    let is_kept = is_kept_for(&mut script, 4);
    assert_eq!(script.counter(switch(4), "packets_total"), 1);
    assert!(is_kept, "a flow has ended whose packet waits");
    assert_eq!(COORDINATORS.map(|it| script.counter(it, "leading")), [0; 3]);
}

/// Likewise, but A hears neither of those two until the log has passed that roster.
#[test]
fn a_rewound_log_hides_no_switch_that_it_never_knew_though_it_has_passed_every_roster() {
    for apart in [s(14), s(16)] {
        let mut script = with_a_switch_that_remembers_more(true, apart);
        script.run_on(s(3));
        (0..20).for_each(|_| _ = script.now(&[B], Harm::Crash, ms(10)).run_on(ms(320)));
        assert!(is_kept_for(&mut script, 4), "a flow has ended whose packet waits");
    }
}

/// Switch 2 dies unheard and is forgotten, so only switch 4 itself knows that it has joined.
#[test]
fn a_rewound_log_hides_no_switch_that_alone_remembers_its_join() {
    let mut script = with_a_switch_that_remembers_more(true, FOR_GOOD);
    script.now(&SWITCHES[2..], Harm::Crash, FOR_GOOD).run_on(s(6));
    script.request(Request::Forget { switch: SwitchId(2), key: None }).run_on(s(1));
    assert!(is_kept_for(&mut script, 4), "a flow has ended whose packet waits");
    assert_eq!(script.counter(switch(4), "packets_total"), 1);
}

/// Every old switch remembers more, and neither the workers nor the coordinators hear them as switch 3 asks to join.
#[test]
fn a_rewound_log_hides_no_new_switch_though_all_the_others_remember_more() {
    let mut script = Script::silent(Setup { idle_switches: 3..5, ..Setup::plain(1) }, 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    script.now(&[A, B], cut(&COORDINATORS), s(1)).now(&[A, B], cut(&SWITCHES), s(10));
    (0..3).for_each(|_| _ = script.now(&[C], Harm::Crash, ms(10)).run_on(ms(320)));
    script.now(&SWITCHES, cut(&COORDINATORS), FOR_GOOD).now(&[C], Harm::Crash, FOR_GOOD);
    script.now(&COORDINATORS, Harm::Crash, ms(100)).world.rewind_the_disks(disks);
    script.run_on(s(5));
    assert_no_switch_joins(&mut script);
}

/// A has released the slot, and nobody has heard so. Its fence reaches no witness, and is lost with the disks. Had B been
/// asked meanwhile, it would have thrown away the copy that the log then gives it on A's word.
#[test]
fn a_fence_that_no_witness_has_stored_costs_no_destination_its_copy() {
    let mut script = Script::new();
    script.at(Cue::Released, A, mute(&[&COORDINATORS[..], &SWITCHES, &[B]].concat(), BREAKS), s(3));
    COORDINATORS
        .into_iter()
        .for_each(|it| _ = script.at(Cue::FenceLogged, it, mute(&SWITCHES, BREAKS), s(1)));
    let disks = script.grow().wait(s(1)).world.copy_the_disks();
    while script.world.cluster().fenced.is_empty() {
        script.wait(ms(1));
    }
    script.wait(ms(700)).now(&COORDINATORS, Harm::Crash, ms(400)).world.rewind_the_disks(disks);
    script.run_on(s(10));
    assert_eq!(script.servers(1), [B], "{}", script.world.transcript);
}
