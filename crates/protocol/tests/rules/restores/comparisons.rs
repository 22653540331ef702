//! A restore compares its backup with the table of a node that outlived the log.

use ferry_protocol::{ClusterState, Machine};
use ferry_wire::api::ConfigChange;
use ferry_wire::config::{PublicAddress, Route};
use ferry_wire::log::{Predecessor, Record, Reply, Request};
use ferry_wire::message::{Message, Report};
use ferry_wire::tenant::{Tenant, TenantRoute};
use ferry_wire::{Config, NodeId, Side, VERSION};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::tier::{A, Tier, config};
use crate::upkeep::Bench;

pub fn founded(more: &str) -> ClusterState {
    let mut cluster = ClusterState::new(1, config(more));
    cluster.apply(&Record::Finalized { format: VERSION }, 0);
    cluster
}

pub fn route(prefix: &str, host: u8) -> TenantRoute {
    let text = format!("prefix = '{prefix}'\nvia = ['127.0.0.7:4789']\nmac = '02:00:00:00:00:{host:02x}'");
    toml::from_str(&text).unwrap()
}

pub fn tenant(vni: u32, prefixes: &[&str]) -> Option<Tenant> {
    Some(Tenant { vni, routes: prefixes.iter().map(|it| route(it, 7)).collect(), ..Tenant::default() })
}

pub fn set(cluster: &mut ClusterState, name: &str, tenant: Option<Tenant>) {
    cluster.apply(&Record::Tenants([(name.into(), tenant)].into()), 0);
}

pub fn edit(cluster: &mut ClusterState, change: impl FnOnce(&mut Config)) {
    let mut config = cluster.config().without_tenants();
    change(&mut config);
    cluster.apply(&Record::Configured { config: config.into() }, 0);
    cluster.apply(&Record::Spread, 0);
}

/// As the leader does it, when a node of `lost` has survived.
pub fn restore(backup: &ClusterState, lost: &ClusterState) -> ClusterState {
    let (history, table) = (lost.table.identity.history, &lost.table);
    let mut restored = backup.clone().restore(history + 1, &Predecessor::default(), 0);
    if restored.needs_comparison(history, table.configured) {
        restored.compare(restored.config(), table, 0).iter().for_each(|record| restored.apply(record, 0));
    }
    // In format 7 only the leader remembers that it has compared a table.
    assert!(restored.table.format < VERSION || !restored.needs_comparison(history, table.configured));
    restored.apply(&Record::Spread, 0);
    restored.table.config.validate().unwrap();
    restored
}

pub fn told(cluster: &ClusterState) -> String {
    cluster.history.config_changes.back().map(|it| it.differences.join("\n")).unwrap_or_default()
}

/// The name of a host's tenant or, in `edge.routes`, the end of its MAC address.
fn holder(cluster: &ClusterState, vni: u32, host: &str) -> Option<String> {
    let (config, host) = (&cluster.table.config, host.parse::<std::net::IpAddr>().unwrap());
    let edge =
        config.edge.routes.iter().filter(|it| it.side == Side::Tenants && vni == config.edge.tenants_vni);
    let mut routes = Vec::from_iter(edge.map(|it| (it.prefix, it.mac[5].to_string())));
    for named in config.tenants.iter().filter(|it| it.tenant.vni == vni) {
        routes.extend(named.tenant.routes.iter().map(|it| (it.prefix, named.name.clone())));
    }
    routes.into_iter().filter(|it| it.0.contains(&host)).max_by_key(|it| it.0.prefix_len()).map(|it| it.1)
}

#[test]
fn a_range_that_is_cut_out_beside_a_nested_route_costs_no_other_host() {
    let mut lost = founded("");
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/16", "10.1.1.0/24", "10.9.0.0/24"]));
    let backup = lost.clone();
    set(&mut lost, "newco", tenant(50, &["10.1.0.0/24"]));
    let restored = restore(&backup, &lost);
    let has =
        ["10.1.0.5", "10.1.1.5", "10.1.2.5", "10.9.0.5"].map(|host| holder(&restored, 50, host).is_some());
    assert_eq!(has, [false, true, true, true]);
    let told = told(&restored);
    assert!(told.contains("withheld from acme, which no longer had them in VNI 50: 10.1.0.0/24\n"), "{told}");
    assert!(told.contains("not restored: + tenants.newco"), "{told}");
}

#[test]
fn a_range_that_was_lost_and_regained_comes_back() {
    let mut lost = founded("");
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let backup = lost.clone();
    set(&mut lost, "acme", tenant(50, &[]));
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let restored = restore(&backup, &lost);
    assert_eq!((restored.config(), &*told(&restored)), (backup.config(), ""));
}

#[test]
fn a_second_restore_withholds_what_the_first_knew_to_be_lost_and_no_more() {
    let mut lost = founded("");
    let monday = lost.clone();
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    set(&mut lost, "stays", tenant(50, &["10.2.0.0/24"]));
    let friday = lost.clone();
    set(&mut lost, "acme", None);
    set(&mut lost, "newco", tenant(50, &["10.1.0.0/24"]));
    let restored = restore(&friday, &restore(&monday, &lost));
    assert_eq!(
        ["10.1.0.5", "10.2.0.5"].map(|host| holder(&restored, 50, host)),
        [None, Some("stays".into())]
    );
}

#[test]
fn a_range_of_the_default_tenant_does_not_go_back_to_its_old_mac() {
    let mut lost = founded("");
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/24", 1).into()]);
    let backup = lost.clone();
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/24", 2).into()]);
    assert_eq!(restore(&backup, &lost).table.config.edge.routes, []);
}

#[test]
fn a_node_that_was_cut_off_before_the_backup_takes_nothing_from_it() {
    let (stale, mut backup) = (founded(""), founded(""));
    set(&mut backup, "acme", tenant(50, &["10.1.0.0/24"]));
    assert_eq!(restore(&backup, &stale).config(), backup.config());
}

#[test]
fn a_tier_that_was_restored_from_too_old_a_backup_takes_nothing_from_the_newest() {
    for old in [founded(""), ClusterState::new(1, config(""))] {
        let mut newest = old.clone();
        set(&mut newest, "acme", tenant(50, &["10.1.0.0/24"]));
        let mistaken = old.restore(7, &Predecessor::default(), 0);
        let mut restored = newest.clone().restore(8, &Predecessor::default(), 0);
        restored
            .compare(newest.config(), &mistaken.table, 0)
            .iter()
            .for_each(|record| restored.apply(record, 0));
        assert_eq!(restored.config(), newest.config());
    }
}

#[test]
fn a_change_that_is_confirmed_before_a_survivor_is_heard_stays() {
    let mut lost = founded("");
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let mut restored = lost.clone().restore(7, &Predecessor::default(), 0);
    set(&mut lost, "acme", tenant(50, &[]));
    set(&mut restored, "acme", tenant(50, &["10.1.0.0/24", "10.2.0.0/24"]));
    let change = ConfigChange { unix_us: 0, author: None, replaced: String::new(), differences: Vec::new() };
    restored.apply(&Record::Revised(change), 0);
    restored.compare(restored.config(), &lost.table, 0).iter().for_each(|record| restored.apply(record, 0));
    assert_eq!(["10.1.0.5", "10.2.0.5"].map(|host| holder(&restored, 50, host).is_some()), [false, true]);
}

const VIP: &str = "[[vips]]\naddress = '198.51.100.1:80'\nbackends = [{ address = '172.16.0.2:80' }]";

#[test]
fn an_address_or_a_vip_that_is_now_anothers_takes_no_new_connection() {
    let mut lost = founded(VIP);
    let address = lost.config().public[0].address;
    let owner = |vni| Some(Tenant { vni, public: vec![address], ..Tenant::default() });
    set(&mut lost, "acme", owner(50));
    let backup = lost.clone();
    lost.apply(&Record::Tenants([("acme".into(), None), ("newco".into(), owner(60))].into()), 0);
    edit(&mut lost, |config| config.vips[0].tenant = Some("newco".into()));
    let restored = restore(&backup, &lost).table.config;
    assert!(restored.public[0].retired && !restored.vips[0].backends[0].takes_new_connections());
}

#[test]
fn a_vip_whose_backends_have_all_been_replaced_does_not_lead_to_the_old_ones() {
    let (backup, mut lost) = (founded(VIP), founded(VIP));
    edit(&mut lost, |config| config.vips[0].backends[0].address = "172.16.0.9:80".parse().unwrap());
    assert_eq!(restore(&backup, &lost).table.config.vips, lost.config().vips);
}

#[test]
fn a_vip_of_which_one_protocol_has_gone_to_another_tenant_takes_no_new_connection() {
    let (backup, mut lost) = (founded(VIP), founded(VIP));
    let tcp = VIP.replace("172.16.0.2", "172.16.0.9");
    let split = config(&format!("{tcp}\nprotocol = 'tcp'\n{VIP}\nprotocol = 'udp'\ntenant = 'default'")).vips;
    edit(&mut lost, |config| config.vips = split);
    assert!(!restore(&backup, &lost).table.config.vips[0].backends[0].takes_new_connections());
}

#[test]
fn a_backend_that_has_gone_to_another_vip_does_not_come_back() {
    let backup = founded(&VIP.replace("}]", "}, { address = '172.16.0.3:80' }]"));
    let other = VIP.replace("100.1", "100.2").replace("16.0.2", "16.0.3");
    let mut lost = backup.clone();
    edit(&mut lost, |it| it.vips = config(&format!("{VIP}\n{other}")).vips);
    let backends = restore(&backup, &lost).table.config.vips.remove(0).backends;
    assert_eq!(
        backends.iter().filter(|it| it.takes_new_connections()).count(),
        1,
        "it leads to the other VIP's host"
    );
}

#[test]
fn an_address_that_has_joined_the_pool_comes_back_retired_though_the_backup_has_a_vip_there() {
    let (backup, mut lost) = (founded(VIP), founded(VIP));
    edit(&mut lost, |config| config.vips.clear());
    edit(&mut lost, |config| config.add_public(&["198.51.100.1".into()]).map(drop).unwrap());
    let restored = restore(&backup, &lost).table.config;
    let retired = PublicAddress { address: "198.51.100.1".parse().unwrap(), retired: true };
    assert_eq!((restored.public.last(), &restored.vips), (Some(&retired), &backup.config().vips));
}

#[test]
fn a_vip_that_was_added_since_the_backup_counts_as_removed_with_its_backends() {
    let (backup, mut lost) = (founded(""), founded(""));
    let vip = config(&format!("{VIP}\ntenant = 'default'")).vips.remove(0);
    edit(&mut lost, |config| config.vips.push(vip.clone()));
    let restored = restore(&backup, &lost).table;
    assert!(restored.retired_vips.contains(&vip.address));
    assert!(restored.steered_ports().any(|(port, ..)| port.1 == vip.backends[0].address));
}

#[test]
fn a_backup_at_the_limit_of_size_takes_in_later_addresses_too() {
    let mut backup = founded("");
    let wide = "ffff:ffff:ffff:ffff:ffff:ffff";
    let long = TenantRoute {
        via: vec![format!("[fd00:{wide}:1]:4789").parse().unwrap()],
        gateway: Some(format!("fd00:{wide}:2").parse().unwrap()),
        bundled: true,
        health_check: true,
        mtu: Some(1400),
        ..route("10.0.0.0/32", 7)
    };
    let host =
        |n: u32| TenantRoute { prefix: std::net::IpAddr::V4((10 << 24 | n).into()).into(), ..long.clone() };
    set(
        &mut backup,
        "large",
        Some(Tenant { vni: 50, routes: (0..90_000).map(host).collect(), ..Tenant::default() }),
    );
    let mut lost = backup.clone();
    edit(&mut lost, |config| config.add_public(&["192.0.2.7".into()]).map(drop).unwrap());
    assert!(lost.config().validate_size().is_err());
    let restored = restore(&backup, &lost).table.config;
    assert!(
        restored.public.len() == lost.config().public.len() && restored.tenants == backup.config().tenants
    );
}

#[test]
fn a_route_that_falls_into_too_many_parts_keeps_the_largest_and_says_so() {
    let mut lost = founded("");
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 1).into()]);
    let (backup, vni) = (lost.clone(), lost.config().edge.tenants_vni);
    (0..100).for_each(|n| set(&mut lost, &format!("t{n}"), tenant(vni, &[&format!("10.{n}.0.1/32")])));
    let restored = restore(&backup, &lost);
    let has = ["10.7.0.1", "10.7.9.1", "10.200.0.1"].map(|host| holder(&restored, vni, host).is_some());
    assert_eq!(has, [false, true, true]);
    assert!(told(&restored).contains("the routes are too many"));
}

/// Changes a tenant or `edge.routes`, among sixteen hosts in each of two VNIs.
pub fn change_at_random(cluster: &mut ClusterState, random: &mut SmallRng) {
    let (kind, name) = (random.random_range(0..5), random.random_range(0..4u8));
    let routes = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
        let prefix = format!("10.0.0.{}/{}", random.random_range(0..16), random.random_range(28..=32));
        let route = route(&prefix, if kind == 0 { random.random_range(1..3) } else { 7 });
        TenantRoute { prefix: route.prefix.trunc(), ..route }
    }));
    let mut next = cluster.clone();
    let (vni, name) = (if name < 3 { 1 } else { 50 }, format!("t{name}"));
    match kind {
        0 => edit(&mut next, |config| config.edge.routes = routes.into_iter().map(Route::from).collect()),
        1 => set(&mut next, &name, None),
        _ => set(&mut next, &name, Some(Tenant { vni, routes, ..Tenant::default() })),
    }
    if next.config().validate().is_ok() {
        *cluster = next;
    }
}

/// The model knows only whom an operator last gave each host. A tenant that is removed and added again is another.
#[test]
fn in_any_history_of_changes_backups_and_restores_a_host_comes_back_only_to_its_last_holder() {
    let holders = |cluster: &ClusterState| {
        Vec::from_iter(
            [1, 50]
                .map(|vni| (0..16).map(move |n| holder(cluster, vni, &format!("10.0.0.{n}"))))
                .into_iter()
                .flatten(),
        )
    };
    let number = |cluster: &ClusterState, name: &Option<String>| {
        Some(cluster.config().tenants.get(name.as_ref()?)?.id)
    };
    let (mut withheld, mut returned) = (0, 0);
    for seed in 0..400 {
        let (mut random, mut cluster) = (SmallRng::seed_from_u64(seed), founded(""));
        edit(&mut cluster, |config| config.edge.routes.clear());
        let (mut last, mut backups) = (holders(&cluster), vec![cluster.clone()]);
        let mut last_numbers = vec![None; last.len()];
        // A change between two restores may touch a prefix that only the lost log had, and then none of it is remembered.
        let (mut is_restored, mut is_exact) = (false, true);
        for step in 0..40 {
            let before = holders(&cluster);
            if step < 12 || random.random_bool(0.5) {
                change_at_random(&mut cluster, &mut random);
                for (host, (was, is)) in before.into_iter().zip(holders(&cluster)).enumerate() {
                    if was != is {
                        (last_numbers[host], last[host]) = (number(&cluster, &is), is);
                    }
                }
                is_exact &= !is_restored;
            } else {
                let backup = &backups[random.random_range(0..backups.len())];
                let is_same_history = backup.table.identity == cluster.table.identity;
                (cluster, is_restored) = (restore(backup, &cluster), true);
                let (saved, now) = (holders(backup), holders(&cluster));
                for host in 0..now.len() {
                    let is_namesake = number(backup, &saved[host]) != last_numbers[host];
                    let must_return = is_exact && saved[host] == last[host] && !is_namesake;
                    if now[host].is_some() {
                        let was = std::mem::replace(&mut last_numbers[host], number(&cluster, &now[host]));
                        let can_tell = is_same_history && before[host].is_some();
                        assert!(was == last_numbers[host] || !can_tell, "seed {seed}: a namesake has {host}");
                    }
                    assert!(
                        now[host] == last[host] || !must_return && now[host].is_none(),
                        "seed {seed}, step {step}, host {host}: {:?}, {:?}, {:?}",
                        saved[host],
                        last[host],
                        now[host]
                    );
                    withheld += usize::from(now[host] != saved[host]);
                    returned += usize::from(now[host].is_some() && before[host].is_none());
                }
                assert!(now == saved || told(&cluster).contains("withheld"), "seed {seed}");
            }
            backups.push(cluster.clone());
        }
    }
    assert!(withheld > 1000 && returned > 1000, "{withheld}, {returned}");
}

#[test]
fn a_backend_is_withheld_by_every_restore_but_only_if_it_has_both_left_its_vip_and_joined_another() {
    let both = VIP.replace("}]", "}, { address = '172.16.0.3:80' }]");
    let other = VIP.replace("100.1", "100.2").replace("16.0.2", "16.0.3");
    for (first, second, serving) in [(VIP, &*other, 1), (&*both, &*other, 2), (VIP, "", 2)] {
        let (backup, mut lost) = (founded(&both), founded(&both));
        edit(&mut lost, |it| it.vips = config(&format!("{first}\n{second}")).vips);
        let once = restore(&backup, &lost);
        assert_eq!(told(&once).contains("172.16.0.3:80 drains"), serving == 1);
        for restored in [&restore(&backup, &once), &once] {
            let backends = restored.table.config.vips[0].backends.iter();
            assert_eq!(backends.filter(|it| it.takes_new_connections()).count(), serving);
        }
    }
}

/// An operator's own etcd takes 1.5 MiB in one request, unless it is told otherwise.
#[test]
fn a_comparison_that_is_too_large_for_the_log_is_shortened_and_still_withholds() {
    let mut lost = founded("");
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let mut tier = Tier::new("");
    tier.cluster = lost.clone().restore(7, &Predecessor::default(), 0);
    let routes = (0..2000).map(|n| route(&format!("10.2.{}.{}/32", n >> 8, n & 255), 7)).collect();
    set(&mut lost, "acme", Some(Tenant { vni: 50, routes, ..Tenant::default() }));

    let Bench { tier, coordinator, .. } = &mut Bench::new(tier);
    let report = Message::Report(lost.table.identity, Report::Table(lost.table.clone().into()));
    coordinator.handle_message(tier.now, NodeId::Worker(A), report);
    let mut refusals = 0;
    for _ in 0..100 {
        if let Some(Request::Write { batch, .. }) = tier.poll(coordinator).log {
            let fits = ferry_wire::encode(&batch).len() < 4096;
            refusals += usize::from(!fits);
            coordinator.handle_log(tier.now, if fits { Reply::Written } else { Reply::TooLarge });
        }
    }
    let restored = coordinator.cluster().unwrap();
    assert!(refusals > 0 && !restored.needs_comparison(lost.table.identity.history, lost.table.configured));
    assert!(holder(restored, 50, "10.1.0.5").is_none() && told(restored).starts_with("withheld from acme"));
}

#[test]
fn a_restore_ends_though_the_routes_that_it_cuts_are_too_large_for_one_write() {
    let mut lost = founded("");
    // Each tenant fits in a write of its own.
    let set_all = |cluster: &mut ClusterState, count: u32| {
        for vni in 100..200 {
            let routes = (0..count).map(|n| route(&format!("10.2.{n}.0/24"), 7)).collect();
            set(cluster, &format!("t{vni}"), Some(Tenant { vni, routes, ..Tenant::default() }));
        }
    };
    set_all(&mut lost, 10);
    let mut tier = Tier::new("");
    tier.cluster = lost.clone().restore(7, &Predecessor::default(), 0);
    set_all(&mut lost, 9);

    let Bench { tier, coordinator, .. } = &mut Bench::new(tier);
    let report = Message::Report(lost.table.identity, Report::Table(lost.table.clone().into()));
    coordinator.handle_message(tier.now, NodeId::Worker(A), report);
    let mut is_refused = false;
    for _ in 0..100 {
        if let Some(Request::Write { batch, .. }) = tier.poll(coordinator).log {
            is_refused = ferry_wire::encode(&batch).len() >= 4096;
            coordinator.handle_log(tier.now, if is_refused { Reply::TooLarge } else { Reply::Written });
        }
    }
    assert!(!is_refused, "the restore still waits");
    assert!(
        !coordinator.cluster().unwrap().needs_comparison(lost.table.identity.history, lost.table.configured)
    );
}
