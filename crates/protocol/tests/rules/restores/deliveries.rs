//! After a restore no packet goes to a former holder, no refused host passes again, and no change in the backup is lost.

use std::net::{IpAddr, Ipv4Addr};

use ferry_protocol::ClusterState;
use ferry_wire::config::{Backend, Route, Vip};
use ferry_wire::log::Record;
use ferry_wire::removal::removed_routes::RemovedRoutes;
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Side};

use super::comparisons::{edit, founded, restore, route, set, tenant, told};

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
    let (routes, removed) = (
        ferry_flows::Policy::of(&cluster.table).routes,
        RemovedRoutes::new(&cluster.table.removed_routes, &cluster.table.config.edge),
    );
    let vni = cluster.table.config.edge.vni(side);
    let of_host = |host: IpAddr| {
        let passes = !removed.has_sent(
            vni,
            ([127, 0, 0, 7].into(), Some([2, 0, 0, 0, 0, mac])),
            || Some(host),
            &routes,
        );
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
