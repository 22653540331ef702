//! A restored tier waits until its operator has taken the backup's configuration, or that of a node which outlived the log.

use ferry_protocol::{ClusterState, Machine};
use ferry_wire::api::{self, Response};
use ferry_wire::config::{PublicAddress, Route};
use ferry_wire::confirmation::{Confirmation, FormerBackend, Review, Take};
use ferry_wire::format::FORMAT_9;
use ferry_wire::log::{Predecessor, Record, Reply, Request};
use ferry_wire::message::{Introduction, Message, Report};
use ferry_wire::tenant::{Tenant, TenantRoute};
use ferry_wire::{Config, NodeId, Side, TenantId, VERSION};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::tier::{A, SWITCHES, Tier, address, config, ms};
use crate::upkeep::Bench;

pub fn founded(more: &str) -> ClusterState {
    ClusterState::new(1, config(more))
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

impl Bench {
    fn leading(cluster: ClusterState) -> Self {
        Self::new(Tier { cluster, ..Tier::new("") })
    }

    fn restored(backup: &ClusterState, history: u64) -> Self {
        Self::leading(backup.clone().restore(history, &Predecessor::default(), 0))
    }

    fn hear_survivor(&mut self, lost: &ClusterState) -> &mut Self {
        let report = Message::Report(lost.table.identity, Report::Table(lost.table.clone().into()));
        self.coordinator.handle_message(self.tier.now, NodeId::Worker(A), report);
        self
    }

    /// A switch says that it has that table on its disk, and is then silent for a minute.
    fn hear_of_survivor(&mut self, lost: &ClusterState) -> &mut Self {
        let (history, configured) = (Predecessor::default(), Some(lost.table.configured));
        let introduction = Introduction { address: address(1), history, configured, silent_owners: None };
        let report = Message::Report(lost.table.identity, Report::Introduction(introduction));
        self.coordinator.handle_message(self.tier.now, NodeId::Switch(SWITCHES[0]), report);
        let until = self.tier.now + ms(60_000);
        while self.tier.now < until {
            self.commit();
        }
        self
    }

    fn obstacle(&mut self) -> String {
        let Response::Status(status) = self.ask(api::Request::Status) else { panic!("there is no status") };
        status.obstacle.unwrap_or_default()
    }

    fn review(&mut self) -> Review {
        let Response::Review(review) = self.ask(api::Request::Review) else { panic!("there is no review") };
        review
    }

    fn send_confirmation(&mut self, confirmation: Confirmation) -> Result<ClusterState, String> {
        if let Response::Rejected(reason) = self.ask(api::Request::Confirm { confirmation, key: None }) {
            return Err(reason);
        }
        assert!(!self.review().is_awaited);
        self.commit();
        Ok(self.coordinator.cluster().unwrap().clone())
    }

    fn confirm_taking(&mut self, take: Option<Take>) -> Result<ClusterState, String> {
        self.send_confirmation(Confirmation { take, ..Confirmation::default() })
    }
}

/// A node of `lost` has survived, and the operator chooses. If it knows of no change, there is only the backup.
pub fn restore(backup: &ClusterState, lost: &ClusterState, take: Take) -> ClusterState {
    let history = lost.table.identity.history;
    let mut bench = Bench::restored(backup, history + 1);
    let take = bench.hear_survivor(lost).review().survivor.map(|_| take);
    let restored = bench.confirm_taking(take).unwrap();
    assert!(!restored.needs_comparison(history, lost.table.configured));
    restored.table.config.validate().unwrap();
    restored
}

pub fn told(cluster: &ClusterState) -> String {
    cluster.history.config_changes.back().map(|it| it.differences.join("\n")).unwrap_or_default()
}

/// The name of a host's tenant or, in `edge.routes`, the end of its MAC address.
pub fn holder(cluster: &ClusterState, vni: u32, host: &str) -> Option<String> {
    let (config, host) = (&cluster.table.config, host.parse::<std::net::IpAddr>().unwrap());
    let edge =
        config.edge.routes.iter().filter(|it| it.side == Side::Tenants && vni == config.edge.tenants_vni);
    let mut routes = Vec::from_iter(edge.map(|it| (it.prefix, it.mac[5].to_string())));
    for named in config.tenants.iter().filter(|it| it.tenant.vni == vni) {
        routes.extend(named.tenant.routes.iter().map(|it| (it.prefix, named.name.clone())));
    }
    routes.into_iter().filter(|it| it.0.contains(&host)).max_by_key(|it| it.0.prefix_len()).map(|it| it.1)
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

const VIP: &str = "[[vips]]\naddress = '198.51.100.1:80'\nbackends = [{ address = '172.16.0.2:80' }]";

/// A backup, and the tier after acme's range has gone to newco.
fn handed_over() -> (ClusterState, ClusterState) {
    let mut lost = founded("");
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let backup = lost.clone();
    set(&mut lost, "acme", None);
    set(&mut lost, "newco", tenant(50, &["10.1.0.0/24"]));
    (backup, lost)
}

#[test]
fn a_backup_of_any_format_must_be_confirmed_and_no_older_build_can_lead_its_tier() {
    for format in [7, 8, VERSION] {
        let mut bench = Bench::restored(&ClusterState::founded(1, config(""), Some(format)), 2);
        assert!(bench.review().is_awaited && bench.tier.cluster.table.format >= FORMAT_9);
        bench.confirm_taking(None).unwrap();
    }
}

#[test]
fn a_tier_that_is_restored_over_one_of_format_8_waits_out_its_longer_lookups() {
    let backup = ClusterState::founded(1, config("timeouts.udp = '5m'"), Some(8));
    let mut lost = backup.clone();
    edit(&mut lost, |config| config.timeouts.udp *= 2);
    for survivor in [&backup, &lost] {
        let restored = restore(&backup, survivor, Take::Backup);
        assert_eq!(restored.table.longest.dns_ntp, survivor.config().timeouts.udp);
    }
}

#[test]
fn a_survivors_autoscaler_takes_over_the_size_that_the_backup_had() {
    let mut backup = founded("");
    backup.apply(&Record::Began { goal: api::Goal::Scale(1), instances: 1, key: None }, 0);
    let mut lost = backup.clone();
    edit(&mut lost, |it| it.autoscale = config("autoscale = { min = 3, max = 5 }").autoscale);
    let wanted = restore(&backup, &lost, Take::Survivor).wanted.unwrap();
    assert_eq!((wanted.instances, wanted.by_operator), (3, false));
}

#[test]
fn the_only_advice_of_a_tier_that_waits_is_to_confirm_it() {
    let mut bench = Bench::restored(&Tier::new("").cluster, 2);
    let Response::Status(status) = bench.ask(api::Request::Status) else { panic!("there is no status") };
    assert_eq!(Vec::from_iter(status.problems.iter().map(|it| &it.topic)), ["waiting", "slots"]);
}

#[test]
fn a_log_that_was_only_migrated_needs_no_confirmation() {
    let migrated = ClusterState::founded(1, config(""), Some(7)).migrate(2, 0);
    assert!(!Bench::leading(migrated).review().is_awaited);
}

#[test]
fn a_backup_of_a_confirmed_restore_must_be_confirmed_again() {
    let confirmed = Bench::restored(&founded(""), 2).confirm_taking(None).unwrap();
    assert!(Bench::restored(&confirmed, 3).review().is_awaited);
}

#[test]
fn the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole() {
    let (backup, lost) = handed_over();
    for (take, taken, owner) in [(Take::Backup, &backup, "acme"), (Take::Survivor, &lost, "newco")] {
        let mut bench = Bench::restored(&backup, 2);
        let shown = bench.hear_survivor(&lost).review().survivor.unwrap().differences;
        assert!(
            shown[0].starts_with("- tenants.acme") && shown[1].starts_with("+ tenants.newco"),
            "{shown:?}"
        );
        assert!(bench.confirm_taking(None).unwrap_err().contains("--survivor or --backup"));
        let restored = bench.confirm_taking(Some(take)).unwrap();
        assert_eq!(restored.table.config.revision(), taken.config().revision());
        assert_eq!(holder(&restored, 50, "10.1.0.5").unwrap(), owner);
        assert_eq!(told(&restored).contains("not restored: + tenants.newco"), take == Take::Backup);
    }
}

#[test]
fn a_confirmation_does_not_cover_a_later_survivor_that_is_heard_afterwards() {
    let (backup, lost) = handed_over();
    let mut later = lost.clone();
    set(&mut later, "newco", None);
    let mut bench = Bench::restored(&backup, 2);
    bench.confirm_taking(None).unwrap();
    for survivor in [&lost, &later] {
        assert!(bench.hear_survivor(survivor).review().is_awaited);
        let restored = bench.confirm_taking(Some(Take::Survivor)).unwrap();
        assert_eq!(restored.table.config.revision(), survivor.config().revision());
    }
    assert!(!bench.hear_survivor(&lost).review().is_awaited);
}

#[test]
fn the_newest_survivor_is_the_one_on_offer_in_whatever_order_they_are_heard() {
    let (backup, stale) = handed_over();
    let mut lost = stale.clone();
    set(&mut lost, "third", tenant(60, &[]));
    // This history was restored by mistake, and never served.
    let mistaken = founded("").restore(7, &Predecessor::default(), 0);
    let mut served = restore(&backup, &lost, Take::Survivor);
    set(&mut served, "fourth", tenant(70, &[]));
    for cluster in [&mut lost, &mut served] {
        cluster.table.slots[0].epoch = ferry_wire::Epoch(1);
    }
    for (survivors, newest) in [([&stale, &lost, &mistaken], &lost), ([&lost, &served, &mistaken], &served)] {
        for first in 0..3 {
            let mut bench = Bench::restored(&backup, 9);
            (0..3).for_each(|turn| _ = bench.hear_survivor(survivors[(first + turn) % 3]));
            let restored = bench.confirm_taking(Some(Take::Survivor)).unwrap();
            assert_eq!(restored.table.config.revision(), newest.config().revision());
        }
    }
}

#[test]
fn a_survivors_configuration_is_not_taken_for_the_backups_if_none_has_been_heard() {
    let refusal = Bench::restored(&founded(""), 2).confirm_taking(Some(Take::Survivor)).unwrap_err();
    assert!(refusal.contains("no surviving node has been heard"), "{refusal}");
}

#[test]
fn a_node_that_was_cut_off_before_the_backup_takes_nothing_from_it() {
    let (stale, mut backup) = (founded(""), founded(""));
    set(&mut backup, "acme", tenant(50, &["10.1.0.0/24"]));
    assert_eq!(restore(&backup, &stale, Take::Survivor).config(), backup.config());
}

#[test]
fn a_range_that_was_lost_and_regained_needs_no_choice() {
    let mut lost = founded("");
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let backup = lost.clone();
    set(&mut lost, "acme", tenant(50, &[]));
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let restored = Bench::restored(&backup, 2).hear_survivor(&lost).confirm_taking(None).unwrap();
    assert_eq!((restored.config(), &*told(&restored)), (backup.config(), "confirmed the configuration"));
}

#[test]
fn a_change_that_is_made_before_the_confirmation_stays_with_the_backup() {
    let (backup, lost) = handed_over();
    let mut edited = backup.clone().restore(2, &Predecessor::default(), 0);
    set(&mut edited, "acme", tenant(50, &["10.2.0.0/24"]));
    let restored = Bench::leading(edited).hear_survivor(&lost).confirm_taking(Some(Take::Backup)).unwrap();
    assert_eq!(["10.1.0.5", "10.2.0.5"].map(|host| holder(&restored, 50, host).is_some()), [false, true]);
}

#[test]
fn the_former_backends_that_the_operator_names_are_steered_like_any_others() {
    let named = |tenant: Option<&str>, address: &str| Confirmation {
        former_backends: vec![FormerBackend {
            tenant: tenant.map(Into::into),
            address: address.parse().unwrap(),
        }],
        ..Confirmation::default()
    };
    let (backup, _) = handed_over();
    let acme = backup.config().tenants.get("acme").unwrap().id;
    for (tenant, id) in [(None, TenantId::DEFAULT), (Some("acme"), acme)] {
        let mut bench = Bench::restored(&backup, 2);
        for (tenant, address) in [(Some("acne"), "10.1.0.9:53"), (None, "10.1.0.9:0"), (None, "0.0.0.0:53")] {
            assert!(bench.send_confirmation(named(tenant, address)).unwrap_err().contains("former backend"));
            assert!(bench.review().is_awaited);
        }
        let table = bench.send_confirmation(named(tenant, "10.1.0.9:53")).unwrap().table;
        let ports = table.steered_ports().map(|(port, ..)| (port.0, port.1.to_string()));
        assert_eq!(Vec::from_iter(ports), [(Some(id), "10.1.0.9:53".into())]);
    }
}

#[test]
fn a_survivors_pool_is_taken_though_its_addresses_are_in_another_order() {
    let (mut backup, mut lost) = (founded(""), founded("").restore(7, &Predecessor::default(), 0));
    edit(&mut backup, |config| {
        config.add_public(&["192.0.2.7".into(), "192.0.2.8".into()]).map(drop).unwrap()
    });
    edit(&mut lost, |config| config.add_public(&["192.0.2.9".into(), "192.0.2.8".into()]).map(drop).unwrap());
    let pool = restore(&backup, &lost, Take::Survivor).table.config.public;
    let added = pool[pool.len() - 3..].iter().map(|it| (it.address.octets()[3], it.retired));
    assert_eq!(Vec::from_iter(added), [(7, true), (8, false), (9, false)]);
}

#[test]
fn an_address_that_has_joined_the_pool_comes_back_retired_though_the_backup_has_a_vip_there() {
    let (backup, mut lost) = (founded(VIP), founded(VIP));
    edit(&mut lost, |config| config.vips.clear());
    edit(&mut lost, |config| config.add_public(&["198.51.100.1".into()]).map(drop).unwrap());
    let restored = restore(&backup, &lost, Take::Backup).table.config;
    let retired = PublicAddress::new("198.51.100.1".parse().unwrap(), true);
    assert_eq!((restored.public.last(), &restored.vips), (Some(&retired), &backup.config().vips));
}

#[test]
fn a_vip_that_was_added_since_the_backup_counts_as_removed_with_its_backends() {
    let (backup, mut lost) = (founded(""), founded(""));
    let vip = config(&format!("{VIP}\ntenant = 'default'")).vips.remove(0);
    edit(&mut lost, |config| config.vips.push(vip.clone()));
    let restored = restore(&backup, &lost, Take::Backup).table;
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
    let restored = restore(&backup, &lost, Take::Backup).table.config;
    assert!(
        restored.public.len() == lost.config().public.len() && restored.tenants == backup.config().tenants
    );
}

/// The log takes no write of 4 KiB, and the survivor's tenant has 2,000 routes.
#[test]
fn a_confirmation_that_is_too_large_for_the_log_is_refused_and_a_list_of_differences_is_shortened() {
    let (backup, mut lost) = handed_over();
    let routes = (0..2000).map(|n| route(&format!("10.2.{}.{}/32", n >> 8, n & 255), 7)).collect();
    set(&mut lost, "large", Some(Tenant { vni: 60, routes, ..Tenant::default() }));
    let mut bench = Bench::restored(&backup, 2);
    let Bench { tier, coordinator, .. } = bench.hear_survivor(&lost);
    for take in [Take::Survivor, Take::Backup] {
        let confirmation = Confirmation { take: Some(take), ..Confirmation::default() };
        coordinator.handle_request(tier.now, 0, api::Request::Confirm { confirmation, key: None });
        let (mut refusals, mut answers) = (0, Vec::new());
        for _ in 0..100 {
            let out = tier.poll(coordinator);
            answers.extend(out.responses);
            if let Some(Request::Write { batch, .. }) = out.log {
                let fits = ferry_wire::encode(&batch).len() < 4096;
                refusals += usize::from(!fits);
                coordinator.handle_log(tier.now, if fits { Reply::Written } else { Reply::TooLarge });
            }
        }
        assert!(refusals > 0);
        assert_eq!(
            matches!(answers[..], [(_, Response::Rejected(_))]),
            take == Take::Survivor,
            "{answers:?}"
        );
    }
    let restored = coordinator.cluster().unwrap();
    assert!(!restored.needs_comparison(lost.table.identity.history, lost.table.configured));
    assert!(
        restored.config() == backup.config() && told(restored).starts_with("not restored: - tenants.acme")
    );
}

/// The log was put back to before acme's removal, and used that version for another change before it heard its nodes.
#[test]
fn the_backup_of_a_rewound_log_does_not_hide_a_change_whose_version_it_has_used_again() {
    for changes_since_the_rewind in 1..=3 {
        let (mut backup, _) = handed_over();
        let mut lost = backup.clone();
        set(&mut lost, "acme", None);
        (0..changes_since_the_rewind).for_each(|n| set(&mut backup, "other", tenant(60 + n, &[])));
        let mut bench = Bench::restored(&backup, 2);
        let shown = bench.hear_survivor(&lost).review().survivor.expect("it is not heard").differences;
        assert!(shown[0].starts_with("- tenants.acme"), "{shown:?}");
        assert_eq!(holder(&bench.confirm_taking(Some(Take::Survivor)).unwrap(), 50, "10.1.0.5"), None);
    }
}

#[test]
fn a_survivor_with_the_backups_configuration_does_not_undo_a_change_that_was_made_since_the_restore() {
    let (backup, _) = handed_over();
    let (mut lost, mut edited) = (backup.clone(), backup.restore(2, &Predecessor::default(), 0));
    lost.apply(&Record::TimeoutsFell, 0);
    set(&mut edited, "acme", None);
    for take in [None, Some(Take::Survivor)] {
        let restored = Bench::leading(edited.clone()).hear_survivor(&lost).confirm_taking(take).unwrap();
        assert_eq!(holder(&restored, 50, "10.1.0.5"), None);
    }
}

/// A backup, and the tier while three changes wait for a switch: acme's next hop, that of a range in `edge.routes`, and an address.
fn half_changed(format: u8) -> (ClusterState, ClusterState) {
    let moved = |prefix| TenantRoute { via: vec!["127.0.0.77:4789".parse().unwrap()], ..route(prefix, 7) };
    let mut lost = ClusterState::founded(1, config(""), Some(format));
    edit(&mut lost, |config| config.edge.routes = vec![route("10.0.0.0/8", 7).into()]);
    set(&mut lost, "acme", tenant(50, &["10.1.0.0/24"]));
    let backup = lost.clone();
    set(&mut lost, "acme", Some(Tenant { vni: 50, routes: vec![moved("10.1.0.0/24")], ..Tenant::default() }));
    let mut config = lost.config().without_tenants();
    config.edge.routes = vec![moved("10.0.0.0/8").into()];
    config.add_public(&["192.0.2.7".into()]).unwrap();
    lost.apply(&Record::Configured { config: config.into() }, 0);
    assert!(lost.table.config.edge.routes.is_empty() && lost.table.config.tenants != lost.config().tenants);
    (backup, lost)
}

#[test]
fn a_change_that_waited_for_a_switch_is_taken_whole() {
    let (backup, mut lost) = half_changed(VERSION);
    assert_eq!(restore(&backup, &lost, Take::Survivor).config(), lost.config());
    lost.apply(&Record::Spread, 0);
    set(&mut lost, "acme", None);
    assert_eq!(restore(&backup, &lost, Take::Survivor).config(), lost.config());
}

#[test]
fn in_format_9_such_a_change_leaves_every_range_a_route_and_a_configuration_that_can_be_read() {
    let (backup, lost) = half_changed(FORMAT_9);
    assert_eq!(lost.table.second_step, None);
    let restored = restore(&backup, &lost, Take::Survivor);
    assert_eq!(restored.config().edge.routes, lost.config().edge.routes);
    assert_eq!(restored.config().tenants, backup.config().tenants);
}

#[test]
fn a_switch_that_has_moved_since_the_backup_is_named_with_both_addresses_before_and_after_the_confirmation() {
    let mut tier = Tier::new("");
    tier.cluster = tier.cluster.restore(2, &Predecessor::default(), 0);
    let switches = [(SWITCHES[1], Some(address(5)))].into();
    tier.log(Record::Preceded(Predecessor { switches, ..Predecessor::default() }));
    let (mut bench, advice) = (Bench::new(tier), "switch 1 has been at 127.0.0.1:1 and at 127.0.0.1:5");
    assert!(matches!(&bench.review().further_steps[..], [step] if step.contains(advice)));
    bench.confirm_taking(None).unwrap();
    assert!(bench.obstacle().contains(advice));
}

#[test]
fn nothing_is_confirmed_or_dealt_out_while_a_survivors_table_is_on_its_way() {
    let (backup, lost) = handed_over();
    let mut bench = Bench::restored(&backup, 2);
    assert_eq!(bench.hear_of_survivor(&lost).review().sending.unwrap(), "switch 0");
    for take in [None, Some(Take::Survivor)] {
        assert!(bench.confirm_taking(take).unwrap_err().contains("has yet to arrive"));
    }
    let restored = bench.hear_survivor(&lost).confirm_taking(Some(Take::Survivor)).unwrap();
    assert_eq!(holder(&restored, 50, "10.1.0.5").unwrap(), "newco");

    // It is heard of only after the confirmation, and then stops for good.
    let mut bench = Bench::restored(&backup, 2);
    bench.confirm_taking(None).unwrap();
    assert!(bench.hear_of_survivor(&lost).obstacle().contains("until switch 0 has sent"));
    bench.confirm_taking(Some(Take::Backup)).unwrap();
    assert!(!bench.obstacle().contains("has sent"));
}
