//! After a restore no packet goes to a former holder, no refused host passes again, and no change in the backup is lost.

use std::net::{IpAddr, Ipv4Addr};

use ferry_protocol::ClusterState;
use ferry_wire::config::{Backend, Route, Vip};
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::removal::removed_routes::RemovedRoutes;
use ferry_wire::sources::Sources;
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Side};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::comparisons::{change_at_random, edit, founded, restore, route, set, tenant, told};

const OWN: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 7);

fn backends_route(prefix: &str, mac: u8, hop: u8) -> Route {
    let route = Route::from(route(prefix, mac));
    let via = vec![([127, 0, 0, hop], 4789).into()];
    Route { side: Side::Backends, prefix: route.prefix.trunc(), via, ..route }
}

fn vip(address: impl Into<IpAddr>, hosts: &[u8]) -> Vip {
    let backends = hosts.iter().map(|&host| Backend::new(([10, 0, 0, host], 80).into(), 1));
    Vip::new((address.into(), 80).into(), backends.collect())
}

/// Logs a change of which some switch does not hear.
fn begin(cluster: &mut ClusterState, change: impl FnOnce(&mut Config)) {
    let mut config = cluster.config().without_tenants();
    change(&mut config);
    if config.validate().is_ok() {
        cluster.apply(&Record::Configured { config: config.into() }, 0);
    }
}

/// Takes [`OWN`] and its forward from one of two tenants, and gives the address to the other.
fn hand_over_address(cluster: &mut ClusterState, to: u32, has_forward: bool) {
    edit(cluster, |config| config.vips.retain(|it| it.address.ip() != OWN));
    for (number, public) in [(1 - to, vec![]), (to, vec![OWN])] {
        let owner = Tenant { vni: 60 + number, public, ..Tenant::default() };
        edit(cluster, |config| _ = config.add_public(&[OWN.to_string()]));
        set(cluster, &format!("owner{number}"), Some(owner));
    }
    let forward = Vip { tenant: Some(format!("owner{to}")), ..vip(OWN, &[1]) };
    edit(cluster, |config| config.vips.extend(has_forward.then_some(forward)));
}

fn forwards_to(cluster: &ClusterState) -> Option<&String> {
    let forward = cluster.table.config.vips.iter().find(|it| it.address.ip() == OWN)?;
    forward.tenant.as_ref().filter(|_| forward.backends.iter().any(Backend::takes_new_connections))
}

/// For each of sixteen hosts on this side: the MAC address that gets its packets, and whether a frame from `mac` passes.
fn deliveries(cluster: &ClusterState, side: Side, mac: u8) -> Vec<Option<([u8; 6], bool)>> {
    let (routes, removed) =
        (ferry_flows::Policy::of(&cluster.table).routes, RemovedRoutes::new(&cluster.table));
    let vni = cluster.table.config.edge.vni(side);
    let (peer, sources) = ([127, 0, 0, 7].into(), Sources::new(&cluster.table.config.edge, &[]));
    let of_host = |host: IpAddr| {
        // Every tenant is behind this peer.
        let is_admitted = side == Side::Tenants || sources.behind(peer).admits_host(side, host);
        let passes =
            is_admitted && !removed.has_sent(vni, (peer, Some([2, 0, 0, 0, 0, mac])), || Some(host), &routes);
        Some((routes.longest(vni, host)?.1.mac, passes))
    };
    (0..16).map(|host| of_host([10, 0, 0, host].into())).collect()
}

#[test]
fn a_move_of_backends_that_waited_at_the_backup_comes_back_unless_it_was_undone() {
    let mut backup = founded("");
    edit(&mut backup, |config| config.vips = vec![vip([198, 51, 100, 1], &[1, 2])]);
    let before = backup.config().clone();
    begin(&mut backup, |config| {
        config.edge.routes.push(backends_route("10.0.0.8/29", 1, 9));
        config.vips = vec![vip([198, 51, 100, 1], &[9])];
    });
    let mut lost = backup.clone();
    set(&mut lost, "acme", tenant(50, &[]));
    assert_ne!(lost.table.config.vips, backup.config().vips);
    assert_eq!(restore(&backup, &lost).config(), backup.config());

    lost.apply(&Record::Spread, 0);
    edit(&mut lost, |config| config.vips.clone_from(&before.vips));
    assert_eq!(restore(&backup, &lost).config().vips, before.vips);
}

#[test]
fn a_forward_does_not_come_back_on_an_address_that_is_now_another_tenants() {
    let mut backup = founded("");
    hand_over_address(&mut backup, 0, true);
    for to in [0, 1] {
        let mut lost = backup.clone();
        hand_over_address(&mut lost, to, false);
        let once = restore(&backup, &lost);
        assert_eq!([&once, &restore(&backup, &once)].map(|it| forwards_to(it).is_some()), [to == 0; 2]);
    }
}

/// Logs a change with a new peer, of which some switch does not hear. It announces no route.
fn begin_with_peer(cluster: &mut ClusterState, change: impl FnOnce(&mut Config)) {
    let mut config = cluster.config().without_tenants();
    config.edge.peers.push(EdgePeer::new("198.18.0.0/24".parse().unwrap(), None));
    change(&mut config);
    cluster.apply(&Record::Configured { config: config.into() }, 0);
    assert_ne!(cluster.table.config.vips, cluster.config().vips);
}

#[test]
fn a_forward_that_waited_at_the_backup_does_not_come_back_on_another_tenants_address() {
    let mut backup = founded("");
    hand_over_address(&mut backup, 0, false);
    let forward = Vip { tenant: Some("owner0".into()), ..vip(OWN, &[1]) };
    begin_with_peer(&mut backup, |config| config.vips.push(forward));
    for to in [0, 1] {
        let mut lost = backup.clone();
        lost.apply(&Record::Spread, 0);
        hand_over_address(&mut lost, to, false);
        let once = restore(&backup, &lost);
        assert_eq!([&once, &restore(&backup, &once)].map(|it| forwards_to(it).is_some()), [to == 0; 2]);
    }
}

#[test]
fn a_range_of_backends_does_not_go_back_to_its_old_mac() {
    let mut lost = founded("");
    edit(&mut lost, |config| config.edge.routes = vec![backends_route("10.0.0.0/28", 1, 7)]);
    let backup = lost.clone();
    edit(&mut lost, |config| config.edge.backends_vni = 99);
    assert_eq!(restore(&backup, &lost).config(), backup.config());
    edit(&mut lost, |config| config.edge.routes.push(backends_route("10.0.0.8/29", 2, 7)));
    let restored = restore(&backup, &lost);
    assert_eq!(restored.config().edge.routes, [backends_route("10.0.0.0/29", 1, 7)]);
    assert!(told(&restored).contains("withheld from the backends' side"));
}

#[test]
fn a_tenant_that_came_and_went_since_the_backup_does_not_pass_for_a_wider_route() {
    let mut lost = founded("");
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 1).into()]);
    let backup = lost.clone();
    set(&mut lost, "beta", tenant(1, &["10.0.0.0/24"]));
    set(&mut lost, "beta", None);
    let restored = restore(&backup, &lost);
    assert_eq!([1, 7].map(|mac| deliveries(&restored, Side::Tenants, mac)[5].unwrap().1), [true, false]);
}

#[test]
fn a_restore_in_format_7_keeps_a_removed_tenants_hosts_out() {
    let mut lost = ClusterState::new(1, crate::tier::config(""));
    lost.table.format = ferry_wire::format::FIRST_TAGGED;
    let node = ferry_wire::NodeId::Switch(crate::tier::SWITCHES[0]);
    lost.apply(&Record::Joined { node, applicant: crate::tier::applicant(0) }, 0);
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 1).into()]);
    let backup = lost.clone();
    set(&mut lost, "beta", tenant(1, &["10.0.0.0/24"]));
    set(&mut lost, "beta", None);
    let mut restored = backup.restore(2, &Default::default(), 0);
    restored.apply(&Record::Preceded((&lost.table).into()), 0);
    restored.compare(restored.config(), &lost.table, 0).iter().for_each(|record| restored.apply(record, 0));
    let delivery = deliveries(&restored, Side::Tenants, 7)[5];
    assert!(!delivery.is_some_and(|it| it.1), "the removed tenant's hosts pass");
    assert!(deliveries(&restored, Side::Tenants, 1)[5].unwrap().1, "the wider route's hosts are refused");
    assert!(restored.changes_after(restored.table.version - 1).is_none(), "nodes are not sent the routes");
}

#[test]
fn a_change_that_waited_only_for_a_peer_and_was_undone_does_not_come_back() {
    let mut backup = founded("");
    let before = vec![vip([198, 51, 100, 1], &[1, 2])];
    edit(&mut backup, |config| config.vips.clone_from(&before));
    begin_with_peer(&mut backup, |config| config.vips = vec![vip([198, 51, 100, 1], &[9])]);
    let mut lost = backup.clone();
    lost.apply(&Record::Spread, 0);
    edit(&mut lost, |config| config.vips.clone_from(&before));
    assert_eq!(restore(&backup, &lost).config().vips, before, "the undone change is back");
}

#[test]
fn a_backup_from_before_the_finalization_brings_back_no_later_holders_address_or_removed_hosts() {
    let mut lost = ClusterState::new(1, crate::tier::config(""));
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 1).into()]);
    set(&mut lost, "beta", tenant(1, &["10.0.0.0/24"]));
    hand_over_address(&mut lost, 0, true);
    let backup = lost.clone();
    lost.apply(&Record::Finalized { format: 8 }, 0);
    set(&mut lost, "beta", None);
    hand_over_address(&mut lost, 1, false);
    let once = restore(&backup, &lost);
    assert!(told(&once).contains("upgrade finalize"));
    for restored in [&once, &restore(&backup, &once)] {
        assert_eq!(
            (forwards_to(restored), deliveries(restored, Side::Tenants, 7)[5].unwrap().1),
            (None, false)
        );
    }
}

#[test]
fn the_ports_of_a_lost_tenants_backends_are_taken_over_when_that_tenant_is_added_again() {
    let (mut lost, mut new) = (founded(""), founded(""));
    hand_over_address(&mut lost, 0, true);
    let backend_ports = Predecessor::reported_from(&lost.table).backend_ports;
    new.apply(&Record::Preceded(Predecessor { backend_ports, ..Predecessor::default() }), 0);
    set(&mut new, "owner0", tenant(60, &["10.0.0.0/24"]));
    let id = new.table.config.tenants.get("owner0").map(|it| it.id);
    let ports = new.table.steered_ports().map(|(port, ..)| (port.0, port.1.to_string()));
    assert_eq!(Vec::from_iter(ports), [(id, "10.0.0.1:80".into())]);
}

#[test]
fn a_later_tenant_of_the_same_name_gets_nothing_of_the_one_in_the_backup() {
    let mut backup = founded("");
    hand_over_address(&mut backup, 0, true);
    let owner = |public| tenant(60, &["10.0.0.0/24"]).map(|it| Tenant { public, ..it });
    set(&mut backup, "owner0", owner(vec![OWN]));
    for public in [vec![], vec![OWN]] {
        let mut lost = backup.clone();
        edit(&mut lost, |config| config.vips.clear());
        set(&mut lost, "owner0", None);
        set(&mut lost, "owner0", owner(public));
        let once = restore(&backup, &lost);
        for restored in [&once, &restore(&backup, &once), &restore(&backup, &restore(&lost, &lost))] {
            assert_eq!(restored.config().tenants.get("owner0").unwrap().tenant.routes, []);
        }
        assert_eq!(restore(&lost, &once).config().tenants.get("owner0").unwrap().tenant.routes.len(), 1);
    }
}

/// Changes a tenant's routes, hands an address over, or begins a change of the backends' routes and the VIPs.
fn change_anything(cluster: &mut ClusterState, random: &mut SmallRng) {
    cluster.apply(&Record::Spread, 0);
    match random.random_range(0..5) {
        0 => hand_over_address(cluster, random.random_range(0..2), random.random()),
        1 => begin(cluster, |config| {
            config.edge.routes.retain(|it| it.side != Side::Backends);
            for _ in 0..random.random_range(1..4) {
                let prefix = format!("10.0.0.{}/{}", random.random_range(0..16), random.random_range(28..32));
                let (mac, hop) = (random.random_range(1..3), random.random_range(7..10));
                config.edge.routes.push(backends_route(&prefix, mac, hop));
            }
            config.vips.retain(|it| it.tenant.is_some());
            for number in 1..3 {
                let hosts = [random.random_range(1..4), random.random_range(4..7)];
                config.vips.push(vip([198, 51, 100, number], &hosts));
            }
        }),
        _ => change_at_random(cluster, random),
    }
}

#[test]
fn in_any_history_a_restore_delivers_and_admits_only_what_the_lost_tier_did_and_keeps_a_waiting_change() {
    let [mut waiting, mut refused, mut closed] = [0; 3];
    for seed in 0..200 {
        let (mut random, mut lost, mut backups) = (SmallRng::seed_from_u64(seed), founded(""), Vec::new());
        edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/28", 1).into()]);
        for step in 0..12 {
            change_anything(&mut lost, &mut random);
            let backup = lost.clone();
            set(&mut lost, &format!("idle{step}"), tenant(100 + step, &[]));
            assert_eq!(restore(&backup, &lost).config(), backup.config(), "seed {seed}, step {step}");
            waiting += usize::from(lost.table.config != *lost.config());
            backups.push(backup);
        }
        lost.apply(&Record::Spread, 0);
        let owner = lost.config().tenants.iter().find(|it| it.tenant.public == [OWN]).map(|it| &it.name);
        for (step, backup) in backups.iter().enumerate() {
            let restored = restore(backup, &lost);
            assert!([None, owner].contains(&forwards_to(&restored)), "seed {seed}, step {step}");
            closed += usize::from(forwards_to(&restored) != forwards_to(backup));
            for (side, mac) in [(Side::Tenants, 7), (Side::Tenants, 2), (Side::Backends, 2)] {
                let [was, is] = [&lost, &restored].map(|it| deliveries(it, side, mac));
                for (was, (to, passes)) in was.into_iter().zip(is).filter_map(|(was, is)| Some((was, is?))) {
                    let is_right = was.is_some_and(|was| was.0 == to && (was.1 || !passes));
                    assert!(is_right, "seed {seed}, step {step}, {side:?}: {was:?}, then {to:?}, {passes}");
                    refused += usize::from(!passes);
                }
            }
        }
    }
    assert!(waiting > 100 && refused > 100 && closed > 100, "{waiting}, {refused}, {closed}");
}
