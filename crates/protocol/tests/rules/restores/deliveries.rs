//! Whichever configuration the operator takes, its hosts pass, and those that the lost tier had removed stay out.

use std::net::{IpAddr, Ipv4Addr};

use ferry_protocol::ClusterState;
use ferry_wire::config::{Backend, Route, Vip};
use ferry_wire::confirmation::Take;
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::removal::removed_routes::RemovedRoutes;
use ferry_wire::sources::Sources;
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Side};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::comparisons::{change_at_random, edit, founded, restore, route, set, tenant};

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
fn a_tenant_that_came_and_went_since_the_backup_does_not_pass_for_a_wider_route() {
    for format in [7, 8, ferry_wire::VERSION] {
        let mut lost = ClusterState::founded(1, crate::tier::config(""), Some(format));
        edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 1).into()]);
        let backup = lost.clone();
        lost.apply(&Record::Finalized { format: format.max(8) }, 0);
        set(&mut lost, "beta", tenant(1, &["10.0.0.0/24"]));
        set(&mut lost, "beta", None);
        let once = restore(&backup, &lost, Take::Backup);
        for restored in [&once, &restore(&backup, &once, Take::Backup)] {
            assert_eq!(
                [1, 7].map(|mac| deliveries(restored, Side::Tenants, mac)[5].unwrap().1),
                [true, false]
            );
        }
    }
}

#[test]
fn a_tenant_that_only_the_survivor_has_does_not_pass_for_a_wider_route_of_the_backup() {
    let mut lost = founded("");
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 1).into()]);
    let backup = lost.clone();
    set(&mut lost, "beta", tenant(1, &["10.0.0.0/24"]));
    let restored = restore(&backup, &lost, Take::Backup);
    assert_eq!([1, 7].map(|mac| deliveries(&restored, Side::Tenants, mac)[5].unwrap().1), [true, false]);
}

#[test]
fn a_tenant_keeps_a_range_that_another_once_had_though_an_older_backup_was_restored_first() {
    let mut lost = founded("");
    let older = lost.clone();
    set(
        &mut lost,
        "acme",
        Some(Tenant { vni: 1, routes: vec![route("10.0.0.0/22", 1)], ..Tenant::default() }),
    );
    set(&mut lost, "beta", tenant(1, &["10.0.0.0/24"]));
    set(&mut lost, "beta", None);
    for first in [Take::Backup, Take::Survivor] {
        let restored = restore(&lost, &restore(&older, &lost, first), Take::Backup);
        assert_eq!([1, 7].map(|mac| deliveries(&restored, Side::Tenants, mac)[5].unwrap().1), [true, false]);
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
fn in_any_history_the_survivors_configuration_delivers_and_admits_what_the_lost_tier_did() {
    let [mut waiting, mut refused, mut passed, mut differed] = [0; 4];
    for seed in 0..200 {
        let (mut random, mut lost, mut backups) = (SmallRng::seed_from_u64(seed), founded(""), Vec::new());
        edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/28", 1).into()]);
        for step in 0..12 {
            change_anything(&mut lost, &mut random);
            let backup = lost.clone();
            set(&mut lost, &format!("idle{step}"), tenant(100 + step, &[]));
            let restored = restore(&backup, &lost, Take::Backup);
            assert_eq!(&restored.table.config, backup.config(), "seed {seed}, step {step}");
            waiting += usize::from(lost.table.config != *lost.config());
            backups.push(backup);
        }
        lost.apply(&Record::Spread, 0);
        for (step, backup) in backups.iter().enumerate() {
            let restored = restore(backup, &lost, Take::Survivor);
            assert_eq!(
                restored.table.config.revision(),
                lost.config().revision(),
                "seed {seed}, step {step}"
            );
            for (side, mac) in [(Side::Tenants, 7), (Side::Tenants, 2), (Side::Backends, 2)] {
                let [was, is] = [&lost, &restored].map(|it| deliveries(it, side, mac));
                assert_eq!(is, was, "seed {seed}, step {step}, {side:?}, {mac}");
                refused += is.iter().flatten().filter(|it| !it.1).count();
                passed += is.iter().flatten().filter(|it| it.1).count();
                differed += usize::from(deliveries(backup, side, mac) != was);
            }
        }
    }
    assert!([waiting, refused, passed, differed].iter().all(|&count| count > 100));
}
