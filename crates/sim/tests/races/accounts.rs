//! Each tenant's and VIP's bytes and packets are counted once, whatever moves, exits or leads.

use ferry_sim::fault::Harm;
use ferry_sim::{Setup, ms, operator};
use ferry_wire::api::Goal;
use ferry_wire::config::Vip;
use ferry_wire::tenant::Tenant;
use ferry_wire::traffic::{Account, Volume};
use ferry_wire::{Config, Side, SlotId};

use super::tenants::and_tenant;
use crate::script::*;

/// The VIP's backends are no tenant's here, so no packet is in two accounts.
fn logged(script: &Script) -> Volume {
    let mut total = Volume::default();
    for counts in script.world.cluster().traffic.ledger.0.values() {
        assert_eq!(counts.discarded, [].into());
        [counts.inbound, counts.outbound].into_iter().for_each(|volume| total.add(volume));
    }
    total
}

/// Opens a flow of each kind in both slots, and has each talk both ways for a moment.
fn talk(script: &mut Script) -> &mut Script {
    let open = |bits: u32| script.world.traffic.open(SlotId(bits & 1), bits & 2 > 0, bits & 4 > 0);
    let flows = Vec::from_iter((0..8).map(open));
    for _ in 0..3 {
        script.wait(ms(10));
        flows.iter().for_each(|&flow| script.world.traffic.talk_both_ways(flow));
    }
    script.wait(ms(10))
}

#[track_caller]
fn assert_all_counted(script: &mut Script) {
    script.wait(s(3));
    assert_eq!(logged(script), script.world.traffic.offered);
}

#[test]
fn the_totals_equal_what_the_hosts_sent_through_moves_and_changes_of_leader() {
    let script = &mut Script::silent(and_tenant(Setup::plain(2), Tenant::default()), 0);
    assert_all_counted(talk(script.wait(s(1))));
    let accounts = script.world.cluster().traffic.ledger.0.keys();
    assert_eq!(accounts.filter(|it| matches!(it, Account::Tenant(_))).count(), 2);
    // The leader dies at every moment between a packet and the answer that the log has it.
    for round in 1..=12 {
        talk(talk(script).begin(Goal::Scale(1 + round as u16 % 2)));
        let leader = COORDINATORS[usize::from(script.world.leader().0)];
        script.wait(ms(100) * round).now(&[leader], Harm::Crash, s(2)).wait(s(3));
        assert_all_counted(script);
    }
    assert_all_counted(talk(script.now(&CONTROL_PLANE, Harm::Crash, s(3))).wait(s(7)));
}

#[test]
fn an_instance_that_exits_hands_in_its_last_counts() {
    for phase in 0..5 {
        let script = &mut Script::silent(Setup::plain(2), 0);
        talk(script.wait(s(1) + ms(200) * phase)).wait(ms(900));
        talk(script).terminate(0, FOR_GOOD).wait(s(2));
        assert!(script.world.cluster().table.workers().all(|(owner, _)| owner.worker.instance().0 != 0));
        assert_all_counted(talk(script));
    }
}

#[test]
fn what_the_log_has_outlasts_the_instance_that_counted_it() {
    let script = &mut Script::silent(Setup::plain(2), 0);
    assert_all_counted(talk(script.wait(s(1))));
    assert_all_counted(script.now(&[A], Harm::Crash, s(1)).wait(s(10)));
}

fn with_acme() -> Script {
    let mut script = Script::silent(and_tenant(Setup::plain(2), Tenant::default()), 0);
    script.wait(s(1));
    script
}

/// The packets of the accounts that `which` picks.
fn packets(script: &Script, which: impl Fn(&Account) -> bool) -> u64 {
    let accounts = script.world.cluster().traffic.ledger.0.iter().filter(|(account, _)| which(account));
    accounts.map(|(_, counts)| counts.inbound.packets + counts.outbound.packets).sum()
}

fn of_acme(script: &Script) -> u64 {
    let id = script.world.cluster().table.config.tenants.get("acme").unwrap().id;
    packets(script, |&account| account == Account::Tenant(id))
}

fn set_vni(config: &mut Config, vni: u32) {
    let tenant = Tenant { vni, ..config.tenants.iter().next().unwrap().tenant.clone() };
    config.tenants.apply(&[("acme".into(), Some(tenant))].into());
}

/// The change comes at every moment between a packet and the answer that the log has it.
#[test]
fn a_tenant_keeps_its_totals_when_it_gets_another_vni() {
    for phase in 0..8 {
        let script = &mut with_acme();
        let once = of_acme(talk(script).wait(s(3)));
        talk(script).wait(ms(200) * phase).configure(|config| set_vni(config, 5002)).run_on(ms(100));
        script.configure(|config| set_vni(config, 5003)).run_on(s(3));
        assert!(once > 0 && of_acme(script) >= once * 3 / 2);
        assert_eq!(packets(script, |_| true), script.world.traffic.offered.packets);
    }
}

#[test]
fn a_vip_at_a_removed_ones_address_begins_with_nothing() {
    let is_vip = |account: &Account| matches!(account, Account::Vip(..));
    for is_cut_off in [false, true] {
        let script = &mut with_acme();
        assert!(packets(talk(script).wait(s(3)), is_vip) > 0);
        talk(script);
        if is_cut_off {
            script.now(&[A], cut(&COORDINATORS), ms(1500));
        }
        let config = script.world.cluster().config().clone();
        script.configure(|config| config.vips.clear()).run_on(ms(if is_cut_off { 500 } else { 20 }));
        assert!(script.world.cluster().table.config.vips.is_empty());
        let vips = if is_cut_off { given_to_acme(&config) } else { config.vips.clone() };
        script.request(operator::configure(&script.world, Config { vips, ..config })).run_on(s(6));
        assert!(!script.world.cluster().table.config.vips.is_empty());
        assert_eq!(packets(script, is_vip), 0);
    }
}

fn given_to_acme(config: &Config) -> Vec<Vip> {
    let hosts = config.tenants.get("acme").unwrap().tenant.routes[0].prefix;
    let mut vip = Vip { tenant: Some("acme".into()), ..config.vips[0].clone() };
    vip.backends.truncate(1);
    vip.backends[0].address.set_ip(hosts.hosts().nth(200).unwrap());
    vec![vip]
}

/// The backup is taken at every moment between a packet and the answer that the log has it.
#[test]
fn what_was_carried_while_the_log_was_lost_is_counted_once_after_a_restore() {
    for phase in 0..8 {
        let script = &mut with_acme();
        // In the last rounds the worker does not hear that the log has its batch.
        talk(script).wait(ms(300) * (phase % 4));
        if phase >= 4 {
            script.now(&COORDINATORS, mute(&[A], STALLS), ms(1600)).wait(ms(1500));
        }
        let backup = script.world.back_up();
        talk(script.lose_the_log().wait(s(2))).wait(s(2)).restore(&backup).takes_over(s(8));
        assert_all_counted(script);
    }
}

#[test]
fn an_instance_that_was_only_frozen_hands_in_its_counts_when_it_is_back() {
    for phase in 0..8 {
        let script = &mut with_acme();
        talk(script).wait(ms(200) * phase).now(&[A], Harm::Freeze, s(6)).wait(s(8));
        assert_eq!(script.serving(), [1]);
        assert_all_counted(script);
    }
}

#[test]
fn so_does_one_that_has_had_sigterm_meanwhile_before_it_exits() {
    for phase in 0..8 {
        let script = &mut with_acme();
        talk(script).wait(ms(200) * phase).now(&[A], Harm::Freeze, s(6)).terminate(0, FOR_GOOD).wait(s(9));
        assert!(script.world.cluster().table.workers().all(|(owner, _)| owner.worker.instance().0 != 0));
        assert_all_counted(script);
    }
}

// Known issue: journal/bugs/crash-loses-counts.md
#[test]
#[should_panic(expected = "its last counts are lost")]
fn an_instance_that_crashes_loses_none_of_its_counts() {
    let script = &mut with_acme();
    talk(script).now(&[A], Harm::Crash, s(1)).wait(s(10));
    assert!(logged(script) == script.world.traffic.offered, "its last counts are lost");
}

#[test]
fn a_packet_that_has_no_route_is_a_discard_and_is_not_billed() {
    let script = &mut with_acme();
    let billed = packets(talk(script).wait(s(3)), |_| true);
    script.configure(|config| {
        let outside = config.edge.routes.iter_mut().find(|route| route.side == Side::Outside).unwrap();
        outside.prefix = "233.252.0.0/24".parse().unwrap();
    });
    script.run_on(s(1));
    [true, false].into_iter().for_each(|is_tcp| _ = script.world.traffic.open(SlotId(0), true, is_tcp));
    script.run_on(s(3));
    let all = script.world.cluster().traffic.ledger.0.values();
    assert!(all.filter_map(|counts| counts.discarded.get("no_route")).sum::<u64>() >= 2);
    assert_eq!(packets(script, |_| true), billed);
}

/// Each slot has one packet in each measurement, or none.
#[test]
fn the_status_shows_the_rate_of_light_traffic_and_none_for_an_instance_that_is_out_of_reach() {
    let script =
        &mut Script::silent(Setup { busy_slots: (0..64).map(SlotId).collect(), ..Setup::plain(64) }, 0);
    script.wait(s(1));
    let flows = Vec::from_iter((0..64).map(|slot| script.world.traffic.open(SlotId(slot), true, false)));
    let before = script.wait(s(1)).world.traffic.offered.packets;
    for &flow in flows.iter().cycle().take(100) {
        script.wait(ms(20)).world.traffic.talk(flow, ferry_sim::traffic::CLIENT);
    }
    let rate = |script: &mut Script| script.status().instances.iter().map(|it| it.packets_per_s).sum::<u64>();
    let (shown, offered) = (rate(script), (script.world.traffic.offered.packets - before) / 2);
    assert!(shown.abs_diff(offered) <= offered / 10, "{shown} of {offered}");
    script.now(&[A, B, C], Harm::Crash, FOR_GOOD).run_on(s(10));
    assert_eq!((rate(script), script.status().instances[0].slots), (0, 64));
}
