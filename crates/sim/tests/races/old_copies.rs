//! Switches start from old copies of their disks while no coordinator leads.

use std::time::Duration;

use ferry_sim::fault::{Harm, Site};
use ferry_sim::{Files, Setup, ms};
use ferry_wire::{NodeId, SwitchId};

use super::recoveries::{has_a_life, passes_through};
use crate::script::*;

pub fn all_but(site: Site) -> Vec<Site> {
    [A, B, C].into_iter().chain(SWITCHES).chain(COORDINATORS).filter(|&it| it != site).collect()
}

pub fn copy_all(script: &mut Script) -> [Files; 3] {
    [0, 1, 2].map(|id| script.world.copy_switch_disk(SwitchId(id)))
}

/// The copies are taken, and then A is cut off for six seconds, in which B inherits. Returns a second before the cut heals.
fn failed_over_since_the_copies(script: &mut Script) -> [Files; 3] {
    let copies = copy_all(script);
    assert_eq!(script.now(&[A], cut(&all_but(A)), s(6)).wait(s(5)).servers(0), [B]);
    copies
}

fn put_back(script: &mut Script, copies: [Files; 3]) {
    (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, s(4)));
}

/// Each list of workers that has served slot 0 in this time.
pub fn owners(script: &mut Script, span: Duration) -> Vec<Vec<Site>> {
    let look = |_| {
        script.run_on(ms(5));
        script.servers(0)
    };
    let mut seen = Vec::from_iter((0..span.as_millis() / 5).map(look).filter(|it| !it.is_empty()));
    seen.dedup();
    seen
}

/// The log is put back too, and is led while only A is heard.
fn owners_after_a_rewound_log_was_led(
    unheard_for: Duration,
    meanwhile: impl FnOnce(&mut Script),
) -> Vec<Vec<Site>> {
    let mut script = Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    let copies = failed_over_since_the_copies(&mut script);
    script.now(&[B, C], cut(&[SWITCHES, COORDINATORS].concat()), unheard_for);
    put_back(script.now(&COORDINATORS, Harm::Crash, s(4)), copies);
    script.world.rewind_the_disks(disks);
    meanwhile(&mut script);
    owners(&mut script, s(15))
}

fn idle_tier() -> Script {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1));
    script
}

#[test]
fn switches_that_are_all_put_back_learn_of_a_failover_from_the_workers() {
    for have_joined_again in [false, true] {
        let mut script = idle_tier();
        let copies = failed_over_since_the_copies(&mut script);
        if have_joined_again {
            script.now(&SWITCHES, Harm::Crash, ms(10)).wait(ms(500));
        }
        put_back(script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD), copies);
        assert_eq!(owners(&mut script, s(10)), [[B]], "the fenced worker serves");
        assert!((0..3).all(|id| script.world.is_ready(SwitchId(id))) && script.servers(0) == [B]);
    }
}

/// The table takes several windows of datagrams.
#[test]
fn they_learn_of_a_worker_that_has_joined_since() {
    let mut script = Script::silent(Setup::plain(4096), 0);
    let copies = copy_all(script.wait(s(2)));
    script.now(&[B, C], Harm::Crash, ms(10)).wait(s(3)).grow().wait(s(5));
    let moved = (0..4096).find(|&slot| script.servers(slot) != [A]).unwrap();
    put_back(script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD), copies);
    script.wait(s(7));
    for id in 0..3 {
        assert_eq!(script.counter(switch(id), "table_version"), script.world.cluster().table.version);
        assert!(passes_through(&mut script, id, moved));
    }
}

#[test]
fn they_do_not_take_the_word_of_the_fenced_worker_alone() {
    let mut script = idle_tier();
    let copies = failed_over_since_the_copies(&mut script);
    put_back(script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).now(&[B, C], cut(&SWITCHES), s(15)), copies);
    assert_eq!(owners(&mut script, s(14)), [[B]]);
    assert!((0..3).all(|id| !script.world.is_ready(SwitchId(id))));
    assert_eq!(owners(&mut script, s(8)), [[B]]);
}

/// A and C are most of the instances, and neither knows of the fence. Nothing but B does.
#[test]
fn a_successor_that_is_heard_late_waits_for_the_lease_that_was_revived_meanwhile() {
    let mut script = idle_tier();
    let copies = failed_over_since_the_copies(script.now(&[C], cut(&COORDINATORS), FOR_GOOD));
    put_back(script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).now(&[B], cut(&SWITCHES), s(10)), copies);
    let owners = owners(&mut script, s(16));
    assert!(owners.iter().all(|it| it.len() == 1) && script.servers(0) == [B], "{owners:?}");
}

/// The files do not list B or C, and B still has its lease from the leader.
#[test]
fn they_hear_a_successor_that_their_files_lack_before_they_revive_anyone() {
    for phase in (0..500).step_by(100) {
        let mut script = idle_tier();
        let copies = copy_all(script.now(&[B, C], Harm::Crash, s(5)).wait(ms(4500)));
        assert_eq!(copies[0].table.as_ref().unwrap().table.workers().count(), 1);
        failed_over_since_the_copies(script.wait(s(3)).now(&[A], cut(&COORDINATORS), FOR_GOOD));
        script.wait(s(2) + ms(phase)).now(&SWITCHES, cut(&COORDINATORS), FOR_GOOD);
        (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, ms(10)));
        assert_eq!(owners(&mut script, s(5)), [[B]]);
        assert!((0..3).all(|id| script.world.is_ready(SwitchId(id))));
    }
}

#[test]
fn a_rewound_log_that_is_led_before_the_successor_is_heard_gives_no_second_owner() {
    let owners = owners_after_a_rewound_log_was_led(s(9), |script| {
        script.run_on(ms(5800));
        script.now(&COORDINATORS, Harm::Crash, FOR_GOOD);
    });
    assert!(owners.iter().all(|it| it.len() == 1), "two owners: {owners:?}");
}

/// The rewound log is led, and revives A if the operator wrongly confirms it. The first three switches are then put back again,
/// come up after this long where its leader cannot reach them, and catch up with B.
fn owners_after_the_switches_change_sides(
    after: Duration,
    is_confirmed: bool,
    one_more_joins: bool,
) -> Vec<Vec<Site>> {
    owners_after_a_rewound_log_was_led(ms(11_000), |script| {
        let copies = copy_all(script);
        script.now(&[B, C], cut(&[&COORDINATORS[..], &[switch(3)]].concat()), FOR_GOOD).run_on(ms(5100));
        if is_confirmed {
            script.confirm_the_log();
        }
        script.run_on(ms(2700));
        assert_eq!(script.servers(0), &[A][..is_confirmed.into()]);
        if one_more_joins {
            script.world.add_switch(SwitchId(3));
        }
        script.run_on(s(4) - after);
        script.now(&SWITCHES, cut(&[&COORDINATORS[..], &[A]].concat()), FOR_GOOD);
        (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, after));
    })
}

#[test]
fn nor_if_its_leader_goes_on_hearing_only_the_fenced_worker() {
    for after in [4000, 2000, 900].map(ms) {
        assert_eq!(owners_after_the_switches_change_sides(after, false, false), [[B]]);
        assert_eq!(owners_after_the_switches_change_sides(after, true, false), [[A], [B]], "two owners");
    }
}

#[test]
fn nor_if_a_new_switch_stays_with_that_leader() {
    assert_eq!(owners_after_the_switches_change_sides(s(2), false, true), [[B]], "two owners");
}

/// One switch of three is too few to vouch for the log.
#[test]
fn a_lease_that_ended_for_want_of_any_switch_is_back_with_the_first() {
    for harm in [Harm::Freeze, Harm::Crash] {
        let mut script = idle_tier();
        script.now(&SWITCHES[1..], Harm::Crash, FOR_GOOD).now(&SWITCHES[..1], harm, s(10)).wait(s(12));
        assert!(passes_through(&mut script, 0, 0));
    }
}

/// The checker accounts for each packet.
#[test]
fn an_incarnation_is_not_used_twice_though_the_link_comes_up_late() {
    let mut script = Script::new();
    let files = script.world.copy_switch_disk(SwitchId(0));
    script.now(&CONTROL_PLANE, Harm::Crash, s(60)).now(&SWITCHES[..1], Harm::Crash, ms(100)).wait(s(10));
    script.restart_with(0, files, s(3)).now(&SWITCHES[..1], cut(&[A, B, C]), s(5)).run_on(s(7));
    assert!(passes_through(&mut script, 0, 0), "its packets vanish");
    script.end();
}

#[test]
fn a_forgotten_switch_is_not_ready_though_a_fenced_worker_still_lists_it() {
    let mut script = idle_tier();
    script.now(&[A], cut(&all_but(A)), s(9)).now(&SWITCHES[..1], Harm::Crash, s(9)).wait(s(2)).forget(0);
    script.wait(s(6)).now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).wait(ms(1010));
    assert!(
        (0..600).all(|_| !script.wait(ms(10)).world.is_ready(SwitchId(0))),
        "a forgotten switch is ready"
    );
}

#[test]
fn a_dead_instance_delays_a_recovery_by_a_lease_and_no_more() {
    let mut script = idle_tier();
    script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).now(&[C], Harm::Crash, FOR_GOOD);
    script.now(&SWITCHES, Harm::Crash, ms(10)).wait(s(4));
    assert!((0..3).all(|id| passes_through(&mut script, id, 0)));
}

/// No lease that lapsed could be revived.
#[test]
fn a_dead_spare_does_not_keep_a_restarted_switch_from_renewing_in_time() {
    for phase in (0..500).step_by(100) {
        let mut script = idle_tier();
        script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).now(&[C, SWITCHES[2]], Harm::Crash, FOR_GOOD);
        script.wait(s(3) + ms(phase)).now(&SWITCHES[..1], Harm::Crash, ms(600)).wait(s(5));
        assert_eq!(script.servers(0), [A]);
    }
}

#[test]
fn recovered_switches_are_ready_once_a_leader_has_revived_the_only_instance_that_is_left() {
    let mut script = idle_tier();
    script.now(&[B, C], Harm::Crash, FOR_GOOD).now(&SWITCHES, Harm::Crash, s(3));
    let version = script.now(&COORDINATORS, Harm::Crash, s(7)).wait(ms(8500)).world.cluster().table.version;
    assert_eq!((script.servers(0), script.counter(SWITCHES[0], "table_version")), (vec![A], version));
    assert!((0..3).all(|id| script.world.is_ready(SwitchId(id))));
}

/// The log would go on saying that it speaks the newer format.
#[test]
fn a_build_that_was_rolled_back_does_not_take_the_place_of_the_newer_one() {
    let mut script = idle_tier();
    let mut files = script.world.copy_switch_disk(SwitchId(0));
    let members = &mut files.table.as_mut().unwrap().table.members;
    members.get_mut(&NodeId::Switch(SwitchId(0))).unwrap().applicant.formats.newest += 1;
    script.now(&CONTROL_PLANE, Harm::Crash, s(4)).restart_with(0, files, ms(10));
    assert!(!has_a_life(script.wait(s(3)), 0), "the old build has recovered");
    assert!(passes_through(script.wait(s(4)), 0, 0));
}

// Known issue: journal/bugs/no-revival.md
#[test]
#[should_panic(expected = "no lease is revived")]
fn a_restarted_switch_revives_the_leases_though_another_is_dead() {
    let mut script = idle_tier();
    script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).now(&SWITCHES[2..], Harm::Crash, FOR_GOOD).wait(s(4));
    assert_eq!(script.servers(0), [A]);
    script.now(&SWITCHES[..1], Harm::Crash, s(3)).wait(s(10));
    assert!(script.servers(0) == [A], "no lease is revived");
}

/// Switches 0 and 1 and the old workers see what they would if switch 2 and the leader had died, and switch 0 had restarted.
#[test]
fn it_does_not_if_a_failover_has_happened_while_it_was_away() {
    let mut script = Script::silent(Setup { threads: vec![1; 2], ..Setup::plain(1) }, 0);
    script.terminate(1, s(5)).wait(s(1));
    let far_side = [&COORDINATORS[..], &[B, SWITCHES[2]]].concat();
    script
        .now(&[A, SWITCHES[1]], cut(&far_side), FOR_GOOD)
        .now(&SWITCHES[..1], cut(&far_side), s(4))
        .wait(s(4));
    let files = script.world.copy_switch_disk(SwitchId(0));
    script.now(&SWITCHES[..1], cut(&[A]), s(3)).wait(ms(2990));
    assert_eq!(script.servers(0), [B]);
    script.now(&SWITCHES[..1], cut(&far_side), FOR_GOOD).restart_with(0, files, ms(10));
    assert_eq!(owners(&mut script, s(10)), [[B]]);
    assert!(has_a_life(&script, 0));
}

// Known issue: journal/bugs/witness-majority.md
#[test]
#[should_panic(expected = "no successor is named")]
fn a_dead_instance_is_failed_over_though_four_switches_of_twelve_are_dead() {
    let mut setup = Setup::plain(1);
    setup.config.switches = 12;
    let mut script = Script::silent(setup, 0);
    let witnesses = script.wait(s(3)).world.cluster().table.voters.witnesses();
    let dead = Vec::from_iter(witnesses.take(4).map(|id| switch(id.0)).chain([A]));
    assert!(
        script.now(&dead, Harm::Crash, FOR_GOOD).wait(s(40)).servers(0).len() == 1,
        "no successor is named"
    );
}

/// The switch has joined again since the copy, so it learns of the configuration from a worker's table.
#[test]
fn a_switch_that_is_put_back_does_not_recover_from_a_workers_table_with_a_later_configuration() {
    for is_configured in [false, true] {
        let mut script = idle_tier();
        let copy = script.world.copy_switch_disk(SwitchId(0));
        script.now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(ms(500));
        if is_configured {
            script.configure(|config| config.timeouts.udp *= 2);
        }
        script.wait(s(1)).now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD).restart_with(0, copy, s(4));
        assert_eq!(has_a_life(script.wait(s(10)), 0), !is_configured);
    }
}
