//! A named tenant's quota and counts, through rescales and changes of leader, and what the status says of tenants, VIPs and spares.

mod homes;

use std::net::Ipv4Addr;

use ferry_sim::fault::Harm;
use ferry_sim::{Promise, Setup, ms, public_address};
use ferry_wire::api::Goal;
use ferry_wire::config::BackendState;
use ferry_wire::problems::{Problem, Severity};
use ferry_wire::tenant::{Tenant, TenantStatus};
use ferry_wire::{Side, SlotId};

use crate::script::*;

fn with_tenant(setup: Setup, tenant: Tenant) -> Script {
    Script::silent(and_tenant(setup, tenant), 0)
}

pub fn and_tenant(mut setup: Setup, tenant: Tenant) -> Setup {
    let routes = setup.config.edge.routes.iter().filter(|route| route.side == Side::Tenants);
    let tenant = Tenant { vni: 5001, routes: routes.cloned().map(Into::into).collect(), ..tenant };
    setup.config.tenants = [("acme".into(), tenant)].into_iter().collect();
    setup
}

fn with_quota(slots: u32, max_ports: u32) -> Script {
    with_tenant(Setup::plain(slots), Tenant { max_ports: Some(max_ports), ..Tenant::default() })
}

/// Every other three flows are the named tenant's, so it tries three in each of these slots.
fn try_in(script: &mut Script, slots: impl Iterator<Item = u32>) {
    for slot in slots {
        (0..6).for_each(|_| _ = script.world.traffic.open(SlotId(slot), true, true));
        assert!(script.run_on(ms(1)).iter().all(|it| it.promise == Promise::NotRefused));
    }
    assert!(script.run_on(ms(20)).iter().all(|it| it.promise == Promise::NotRefused));
}

fn acme(script: &mut Script) -> TenantStatus {
    script.status().tenants.remove(0)
}

fn problem(script: &mut Script, topic: &str) -> Option<Problem> {
    script.status().problems.into_iter().find(|it| it.topic == topic)
}

#[test]
fn rescales_give_a_tenant_that_is_at_its_quota_no_more_ports() {
    let script = &mut with_quota(16, 24);
    // One worker has no margin, and the flows all lie in half of the slots.
    try_in(script.wait(s(1)), (0..16).step_by(2).chain([0, 2]));
    assert_eq!(acme(script.wait(s(3))).ports_used, 24);
    for instances in [2, 3, 1, 2] {
        script.begin(Goal::Scale(instances));
        (0..3).for_each(|_| try_in(script.wait(ms(400)), 0..16));
        assert_eq!(script.serving().len(), usize::from(instances));
        assert_eq!(acme(script.wait(s(3))).ports_used, 24, "with {instances} instances");
    }
}

#[test]
fn a_tenants_refusals_are_counted_once_whoever_leads() {
    let script = &mut with_quota(2, 0);
    try_in(script.wait(s(1)), 0..2);
    assert_eq!(acme(script.wait(s(3))).refused, 6);
    // The leader dies at every moment between a refusal and the answer that the log has it.
    for round in 1..=12 {
        try_in(script, 0..2);
        let leader = COORDINATORS[usize::from(script.world.leader().0)];
        script.wait(ms(200) * round).now(&[leader], Harm::Crash, s(2)).wait(s(6));
        assert_eq!(acme(script).refused, 6 + 6 * u64::from(round));
    }
    try_in(script.now(&CONTROL_PLANE, Harm::Crash, s(3)), 0..2);
    assert_eq!(acme(script.wait(s(10))).refused, 84);
    assert_eq!(acme(script.now(&[A], Harm::Crash, s(5)).wait(s(10))).refused, 84);
}

#[test]
fn a_tenant_that_has_used_up_its_own_address_is_named_and_its_refusals_are_counted() {
    let mut setup = Setup { busy_slots: vec![SlotId(2047)], ..Setup::plain(2048) };
    let mut own = setup.config.public[0];
    own.address = (own.address.to_bits() + 100).into();
    setup.config.public.push(own);
    let script = &mut with_tenant(
        setup,
        Tenant { public: vec![own.address], home_slots: Some(0), ..Tenant::default() },
    );
    assert_eq!(problem(script.wait(s(2)), "tenant's ports"), None);
    try_in(script, [2047; 12].into_iter());
    let TenantStatus { ports_used, refused, fullest_slot_percent, .. } = acme(script.wait(s(3)));
    assert!(refused > 0);
    assert_eq!((ports_used + refused, fullest_slot_percent), (36, Some(100)));
    assert!(problem(script, "tenant's ports").unwrap().message.contains(": acme;"));
}

#[test]
fn a_vip_with_no_backend_in_service_is_down() {
    let script = &mut Script::silent(Setup::plain(2), 0);
    assert_eq!(problem(script.wait(s(1)), "VIP down"), None);
    script.configure(|config| {
        config.vips[0].backends.iter_mut().for_each(|it| it.state = BackendState::Draining)
    });
    let Problem { severity, message, .. } = problem(script.wait(s(1)), "VIP down").unwrap();
    let vip = script.world.cluster().table.config.vips[0].id().to_string();
    assert!(severity == Severity::Critical && message.contains(&vip), "{message}");
}

#[test]
fn a_dead_spare_is_to_be_started_and_only_a_running_one_to_be_filled() {
    let mut setup = Setup::plain(2);
    setup.config.timing.back_off = s(30);
    let script = &mut Script::silent(setup, 0);
    script.wait(s(1)).now(&[B], Harm::Crash, s(15)).wait(s(10));
    let Problem { severity, message, .. } = problem(script, "instance").unwrap();
    assert!(severity == Severity::Critical && message.ends_with("start it"), "{message}");
    assert_eq!(problem(script, "back-off"), None);
    assert_eq!(problem(script.wait(s(10)), "instance"), None);
    assert!(problem(script, "back-off").unwrap().message.contains("`ferry fill`"));
}

#[test]
fn a_tenant_that_has_closed_its_connections_gets_its_quota_again_at_a_new_worker() {
    let script = &mut with_quota(16, 24);
    try_in(script.wait(s(1)), 0..8);
    assert_eq!(acme(script.wait(s(3))).ports_used, 24);
    script.world.traffic.flows().into_iter().for_each(|flow| script.world.traffic.close(flow));
    script.wait(ms(100)).begin(Goal::Drain(ferry_wire::InstanceId(0)));
    assert_eq!(acme(script.wait(s(15))).ports_used, 0);
    try_in(script, 8..16);
    assert_eq!(acme(script.wait(s(3))).ports_used, 24);
}

/// The default tenant has a UDP flow on the first address, which is then given to the named one. A second address is new to the pool.
fn hand_over_an_address(script: &mut Script) -> usize {
    let flow = script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.wait(ms(100)).configure(|config| {
        config.public.extend([1, 2].map(|position| public_address(position, false)));
        let public = vec![config.public[0].address, config.public[1].address];
        let tenant = Tenant { public, ..config.tenants.get("acme").unwrap().tenant.clone() };
        config.tenants.apply(&[("acme".into(), Some(tenant))].into());
    });
    flow
}

/// Which addresses are listed as handed over all the while, as this flow goes on for six seconds.
fn listed_beside(script: &mut Script, flow: usize) -> Vec<Ipv4Addr> {
    let listed = |script: &Script| script.world.cluster().table.handed_over.clone();
    let at_first = listed(script.wait(ms(100)));
    for _ in 0..30 {
        script.world.traffic.talk_both_ways(flow);
        assert_eq!(listed(script.wait(ms(200))), at_first);
    }
    at_first.into_keys().collect()
}

#[test]
fn an_address_that_is_handed_over_counts_as_shared_until_the_last_holders_udp_has_ended() {
    let (script, first) = (&mut with_tenant(Setup::plain(2), Tenant::default()), public_address(0, false));
    let flow = hand_over_an_address(script);
    assert_eq!(listed_beside(script, flow), [first.address]);
    for instances in [2, 1, 2] {
        assert_eq!(listed_beside(script.begin(Goal::Scale(instances)), flow), [first.address]);
    }
    assert_eq!(listed_beside(script.now(&[LEADER], Harm::Crash, s(2)), flow), [first.address]);
    // The flow's timeout is two seconds, and its server gets as long again.
    assert_eq!(script.wait(ms(3700)).world.cluster().table.handed_over.len(), 1);
    assert_eq!(script.wait(s(4)).world.cluster().table.handed_over.len(), 0);
    script.end();
}

#[test]
fn it_ceases_to_once_that_flows_owner_has_died() {
    let script = &mut with_tenant(Setup::plain(2), Tenant::default());
    let flow = hand_over_an_address(script);
    assert_eq!(listed_beside(script, flow).len(), 1);
    assert_eq!(
        script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(12)).world.cluster().table.handed_over.len(),
        0
    );
}

#[test]
fn a_tenant_that_its_quota_turns_away_is_a_warning_and_no_stray() {
    let script = &mut with_quota(2, 0);
    script.wait(s(1));
    (0..80).for_each(|_| try_in(script, 0..1));
    let warning = problem(script, "quota").unwrap();
    assert_eq!((warning.severity, problem(script, "traffic")), (Severity::Warning, None));
    assert!(script.status().discarded.iter().any(|it| it.reason == "port_quota" && !it.stray));
}
