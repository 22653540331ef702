//! Each tenant's and VIP's bytes and packets are counted once, whatever moves, exits or leads.

use ferry_sim::fault::Harm;
use ferry_sim::{Setup, ms};
use ferry_wire::SlotId;
use ferry_wire::api::Goal;
use ferry_wire::tenant::Tenant;
use ferry_wire::traffic::{Account, Volume};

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
