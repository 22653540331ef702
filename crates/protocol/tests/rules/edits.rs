//! An edit of one tenant or VIP is decided once, takes effect wholly or not at all, and is safe while it waits for a switch.

use std::net::SocketAddr;

use ferry_protocol::{ClusterState, Coordinator};
use ferry_wire::api::{ChangeTerms, Killed, Request, Response};
use ferry_wire::config::{Patch, Vip, VipEdit, VipProtocol};
use ferry_wire::log::{self, Record, Reply};
use ferry_wire::removal::Removal;
use ferry_wire::tenant::TenantEdit;

use crate::tier::*;
use crate::upkeep::Bench;

const VIP: &str = "198.51.100.1:80";
const SETTINGS: &str =
    "public = ['203.0.113.1-203.0.113.2']\nretired = ['203.0.113.2']\ntenants.acme.vni = 5001
    [[vips]]\naddress = '198.51.100.1:80'\ntenant = 'acme'
    backends = [{ address = '10.0.0.1:80' }, { address = '10.0.0.2:80' }]";

fn in_format(format: u8) -> Bench {
    let mut tier = Tier::new(SETTINGS);
    tier.log(Record::Finalized { format });
    Bench::new(tier)
}

impl Bench {
    fn cluster(&self) -> &ClusterState {
        self.coordinator.cluster().unwrap()
    }

    /// Those that workers are told to use.
    fn backends(&self) -> Vec<SocketAddr> {
        let listed = self.cluster().table.config.vips.iter().flat_map(|vip| &vip.backends);
        listed.filter(|it| it.takes_new_connections()).map(|it| it.address).collect()
    }

    fn has_ended(&self, host: u8) -> bool {
        let flows = Removal::Backend {
            vip: VIP.parse().unwrap(),
            backend: backend(host),
            protocol: VipProtocol::Both,
        };
        self.cluster().table.removals.iter().any(|(_, it)| it.covers(&flows))
    }

    fn set_acme(&mut self, settings: &str) -> Response {
        let tenant = Some(toml::from_str(&format!("vni = 5001\n{settings}")).unwrap());
        let edit = TenantEdit { name: "acme".into(), tenant, expect: None }.into();
        self.ask(Request::SetTenant { edit, terms: ChangeTerms::default(), key: None })
    }
}

fn backend(host: u8) -> SocketAddr {
    ([10, 0, 0, host], 80).into()
}

fn edit(edit: VipEdit, harms: &[&str], key: &str) -> Request {
    let (name, harms) = (Box::new(VIP.parse().unwrap()), harms.iter().map(|&it| it.into()).collect());
    let terms = ChangeTerms { harms, ..ChangeTerms::default() };
    Request::EditVip { name, edit: edit.into(), terms, key: Some(key.into()) }
}

fn add(backends: &[SocketAddr]) -> VipEdit {
    VipEdit::PutBackends(backends.into(), Patch::new())
}

fn remove(backends: &[SocketAddr], key: &str) -> Request {
    Request::RemoveVip {
        name: VIP.parse().unwrap(),
        backends: backends.into(),
        all: false,
        author: None,
        key: Some(key.into()),
    }
}

fn is_refusal(response: &Response) -> bool {
    matches!(response, Response::Rejected(_))
}

#[test]
fn a_removal_that_comes_again_does_not_undo_a_later_change() {
    for mut bench in [8, 9].map(in_format) {
        let first = bench.ask(remove(&[backend(2)], "remove"));
        assert!(matches!(&first, Response::Differences(Some(lines)) if lines.len() == 1), "{first:?}");
        assert!(bench.has_ended(2) && bench.cluster().config().vips[0].backends.len() == 1);
        bench.ask(edit(add(&[backend(2)]), &[], "add"));
        bench.spread_to(&SWITCHES, &[]);
        assert_eq!(bench.ask(remove(&[backend(2)], "remove")), Response::Differences(Some(Vec::new())));
        assert_eq!(bench.backends(), [1, 2].map(backend));
        assert!(is_refusal(&bench.ask(remove(&[backend(1)], "remove"))));
    }
}

#[test]
fn a_removal_takes_effect_while_another_change_waits_for_a_switch() {
    let mut bench = in_format(9);
    bench.ask(edit(add(&[backend(3)]), &[], "add"));
    assert!(!is_refusal(&bench.ask(remove(&[backend(2)], "remove"))));
    assert!(bench.has_ended(2));
    assert_eq!(bench.backends(), [backend(1)]);
    bench.spread_to(&SWITCHES, &[]);
    assert_eq!(bench.backends(), [1, 3].map(backend));
}

#[test]
fn a_route_that_waits_for_a_switch_stays_announced_through_a_removal() {
    let mut bench = in_format(9);
    bench.configure(config(&format!("{SETTINGS}\n{}", ROUTE.replace("outside", "backends"))));
    bench.ask(remove(&[], "remove"));
    assert!(bench.has_ended(9) && bench.cluster().config().vips.is_empty());
    assert_eq!(bench.cluster().table.announced.len(), 1);
}

#[test]
fn an_edit_that_is_refused_changes_nothing_and_stays_refused() {
    let mut bench = in_format(9);
    let before = bench.cluster().config().clone();
    let emptied = Vip { backends: Vec::new(), ..before.vips[0].clone() };
    for request in [
        edit(add(&[backend(3), "224.0.0.1:80".parse().unwrap()]), &[], "one bad address"),
        edit(VipEdit::Put { vip: emptied, only_new: false }, &[], "an empty list"),
        edit(add(&[backend(3)]), &["a flow has the port"], "in use"),
        edit(add(&[backend(3)]), &[], "in use"),
    ] {
        assert!(is_refusal(&bench.ask(request.clone())), "{request:?}");
        assert_eq!(*bench.cluster().config(), before);
    }
}

#[test]
fn the_key_of_a_kill_recalls_whether_it_was_complete() {
    for (format, is_complete) in [(8, false), (8, true), (9, false), (9, true)] {
        let mut bench = in_format(format);
        let kill = |outcome| Request::Kill {
            select: Box::default(),
            slots: None,
            outcome,
            key: Some("kill".into()),
        };
        assert_eq!(bench.ask(kill(None)), Response::Killed(None));
        bench.ask(kill(Some(Killed { flows: 5, is_complete })));
        assert_eq!(bench.ask(kill(None)), Response::Killed(Some(Killed { flows: 5, is_complete })));
    }
}

#[test]
fn a_logged_refusal_is_short_however_long_the_name_in_it() {
    let edit = TenantEdit { name: "é".repeat(8000), tenant: None, expect: None }.into();
    let answer =
        in_format(9).ask(Request::SetTenant { edit, terms: ChangeTerms::forced(), key: Some("long".into()) });
    assert!(matches!(answer, Response::Rejected(why) if why.len() <= 4096));
}

#[test]
fn a_retired_address_serves_nobody_else_while_its_new_tenant_waits_for_a_switch() {
    let both = "public = ['203.0.113.2', '203.0.113.3']";
    let in_force = |bench: &Bench| {
        let config = &bench.cluster().table.config;
        (config.tenants.get("acme").unwrap().tenant.public.len(), config.public[1].retired)
    };
    let mut bench = in_format(9);
    bench.set_acme(both);
    assert_eq!(in_force(&bench), (0, true));
    bench.spread_to(&SWITCHES, &[]);
    assert_eq!(in_force(&bench), (2, false));
}

#[test]
fn a_tenants_new_next_hop_is_not_used_until_every_switch_admits_it() {
    let via = |host| {
        format!(
            "routes = [{{ prefix = '10.0.0.0/24', via = ['127.0.0.{host}:4789'], mac = '02:00:00:00:00:07' }}]"
        )
    };
    let in_force = |bench: &Bench| {
        let tenant = &bench.cluster().table.config.tenants.get("acme").unwrap().tenant;
        format!("{} {:?}", tenant.routes[0].via[0].ip(), tenant.announced)
    };
    let mut bench = in_format(9);
    bench.set_acme(&via(7));
    bench.set_acme(&via(8));
    // Neither another change of this tenant nor one of something else ends the wait.
    bench.set_acme(&format!("max_ports = 5\n{}", via(8)));
    bench.configure(ferry_wire::Config { mtu: 1400, ..bench.cluster().config().clone() });
    bench.spread_to(&SWITCHES[..2], &[]);
    assert_eq!(in_force(&bench), "127.0.0.7 [(127.0.0.8, [0])]");
    bench.set_acme(&via(9));
    bench.spread_to(&SWITCHES[2..], &[]);
    assert_eq!(in_force(&bench), "127.0.0.7 [(127.0.0.9, [0])]");
    bench.spread_to(&SWITCHES, &[]);
    assert_eq!(in_force(&bench), "127.0.0.9 []");
}

#[test]
fn a_drain_does_not_end_early_under_a_leader_that_started_with_a_fast_clock() {
    let mut bench = Bench::with_wall_clock(Tier::new(SETTINGS), 3_600_000_000);
    // Its host's clock is set right, to midnight.
    bench.coordinator.handle_wall_clock(bench.tier.now, 0);
    let patch = toml::from_str("state = 'draining'\ndrain_until = '1970-01-01T00:30:00Z'").unwrap();
    assert!(!is_refusal(&bench.ask(edit(VipEdit::PatchBackends(vec![backend(2)], patch), &[], "drain"))));
    (0..5).for_each(|_| bench.commit());
    assert!(!bench.has_ended(2), "a drain of half an hour ended at once");
}

#[test]
fn the_removal_of_a_vip_does_not_make_the_table_forget_one_that_a_node_lacks() {
    // It adds one for each backend, and one for the VIP.
    for (listed, is_refused) in [(4093, false), (4094, true)] {
        let mut tier = Tier::new(SETTINGS);
        tier.log(Record::Finalized { format: 9 });
        let earlier = Removal::PublicPort(backend(9));
        tier.cluster.table.apply(&ferry_wire::table::Change::Removed(vec![earlier; listed]));
        let mut bench = Bench::new(tier);
        assert_eq!(is_refusal(&bench.ask(remove(&[], "early"))), is_refused);
        bench.spread_to(&SWITCHES, &[A, B, C]);
        assert!(!is_refusal(&bench.ask(remove(&[], "late"))) && bench.has_ended(2));
    }
}

#[test]
fn a_tcp_vip_takes_the_udp_flows_at_its_address_with_it_only_if_they_were_its_own() {
    let of = |protocol: &str| format!("{SETTINGS}\nprotocol = '{protocol}'\n");
    let twins = of("tcp") + &of("udp")[SETTINGS.find("[[vips]]").unwrap()..];
    for (before, were_its_own) in [(twins, false), (of("both"), true), (of("udp"), true)] {
        for backends in [&[][..], &[backend(2)]] {
            let mut tier = Tier::new(SETTINGS);
            tier.log(Record::Finalized { format: 9 });
            for lines in [&before, &of("tcp")] {
                tier.log(Record::Configured { config: config(lines).without_tenants().into() });
            }
            let mut bench = Bench::new(tier);
            assert!(!is_refusal(&bench.ask(remove(backends, "remove"))));
            let [tcp, udp] = [VipProtocol::Tcp, VipProtocol::Udp].map(|one| {
                bench.cluster().table.removals.iter().any(|&(_, removal)| match removal {
                    Removal::Vip { protocol, .. } | Removal::Backend { protocol, .. } => {
                        protocol.union(one) == protocol
                    }
                    _ => false,
                })
            });
            assert_eq!([tcp, udp], [true, were_its_own], "{before}");
        }
    }
}

#[test]
fn a_drain_lasts_its_time_although_the_leaders_clock_is_set_before_it_or_during_it() {
    const HOUR_US: u64 = 3_600_000_000;
    // What the clock says as the leader starts, as the drain of two seconds begins, and a second into it.
    for [at_start, before, during] in [[2, 1, 1], [0, 1, 1], [1, 1, 2]] {
        let mut bench = in_format(9);
        let run = |bench: &mut Bench, unix_us, span| {
            let until = bench.tier.now + span;
            bench.coordinator.handle_wall_clock(bench.tier.now, unix_us);
            while bench.tier.now < until {
                bench.spread_to(&SWITCHES, &[A, B, C]);
            }
            bench.has_ended(2)
        };
        run(&mut bench, at_start * HOUR_US, ms(500));
        run(&mut bench, before * HOUR_US, ms(0));
        let patch = toml::from_str("state = 'draining'\ndrain_until = '1970-01-01T01:00:02Z'").unwrap();
        bench.ask(edit(VipEdit::PatchBackends(vec![backend(2)], patch), &[], "drain"));
        assert!(!run(&mut bench, before * HOUR_US, ms(1000)));
        assert!(!run(&mut bench, during * HOUR_US + 1_000_000, ms(500)));
        assert!(run(&mut bench, during * HOUR_US + 1_500_000, ms(1500)));
    }
}

/// Sends a request twice, beside a log that takes a second to refuse a configuration as too large. Gives the second answer.
fn repeat_after_slow_refusal(
    tier: &mut Tier,
    coordinator: &mut Coordinator,
    request: &Request,
) -> Option<Response> {
    let mut answers = Vec::new();
    for turn in 0..60 {
        if [20, 40].contains(&turn) {
            coordinator.handle_request(tier.now, turn, request.clone());
        }
        tier.now = tier.now + ms(100);
        let out = tier.poll(coordinator);
        answers.extend(out.responses);
        let is_large = |it: &Record| matches!(it, Record::Founded { .. } | Record::Configured { .. });
        let reply = match out.log {
            Some(log::Request::Write { batch: Some(batch), .. }) if batch.records.iter().any(is_large) => {
                tier.now = tier.now + ms(1000);
                answers.extend(tier.poll(coordinator).responses);
                Reply::TooLarge
            }
            Some(log::Request::Write { .. }) => Reply::Written,
            Some(log::Request::Read { .. }) => {
                Reply::Read { head: log::Head::default(), snapshot: None, batches: Vec::new() }
            }
            None => continue,
        };
        coordinator.handle_log(tier.now, reply);
    }
    answers.into_iter().find(|it| it.0 == 40).map(|it| it.1)
}

#[test]
fn a_configuration_that_the_log_is_slow_to_call_too_large_is_refused_all_the_same() {
    let (Bench { mut tier, coordinator, .. }, key) = (in_format(9), Some("large".to_string()));
    let config = ferry_wire::Config { mtu: 4000, ..tier.cluster.config().clone() }.into();
    let change = Request::Configure { config, terms: ChangeTerms::forced(), key: key.clone() };
    let (config, old_tier) = (Box::default(), ferry_wire::api::OldTier::None);
    let init = Request::Init { config, old_tier, old_timeouts: Default::default(), random: [1, 2, 3], key };
    let founder = Coordinator::new(ferry_wire::CoordinatorId(0), 1, tier.now, 0);
    for (mut coordinator, request) in [(coordinator, change), (founder, init)] {
        let answer = repeat_after_slow_refusal(&mut tier, &mut coordinator, &request);
        assert!(
            matches!(&answer, Some(Response::Rejected(why)) if why.contains("smaller steps")),
            "{answer:?}"
        );
    }
}

/// Makes a coordinator the leader of a log that has this head, in which a drain ends at this time of day. Gives the head
/// that it has written a second later, and whether the drain has ended by then.
fn lead_during_drain(mut coordinator: Coordinator, head: log::Head, until: &str) -> (log::Head, bool) {
    let draining = format!("'10.0.0.2:80', state = 'draining', drain_until = '1970-01-01T{until}Z'");
    let mut tier = Tier::new(&SETTINGS.replace("'10.0.0.2:80'", &draining));
    let mut head = log::Head { index: 1, term: 0, format: Some(9), ..head };
    for _ in 0..1000 {
        tier.now = tier.now + ms(1);
        let reply = match tier.poll_coordinator(&mut coordinator).log {
            Some(log::Request::Read { .. }) => {
                let snapshot = Some(log::Snapshot { index: 1, bytes: ferry_wire::encode(&tier.cluster) });
                Reply::Read { head, snapshot, batches: Vec::new() }
            }
            Some(log::Request::Write { head: written, .. }) => {
                head = written;
                Reply::Written
            }
            None => continue,
        };
        coordinator.handle_log(tier.now, reply);
    }
    assert!(head.beat > 2);
    (head, !coordinator.cluster().unwrap().table.removals.is_empty())
}

fn coordinator_at(unix_us: u64) -> Coordinator {
    Coordinator::new(ferry_wire::CoordinatorId(0), 1, Tier::new("").now, unix_us)
}

/// Two coordinators start at midnight with clocks that are an hour fast, and lead in turn during a drain.
fn assert_a_new_leader_lets_a_drain_go_on(is_set_right: bool) {
    let (mut head, _) = lead_during_drain(coordinator_at(0), log::Head::default(), "00:30:00");
    for _ in 0..2 {
        let (mut coordinator, has_ended);
        coordinator = coordinator_at(3_600_000_000);
        if is_set_right {
            coordinator.handle_wall_clock(Tier::new("").now, 0);
            head = log::Head::default();
        }
        (head, has_ended) = lead_during_drain(coordinator, head, "00:30:00");
        assert!(!has_ended, "a drain of half an hour ended at once");
    }
}

#[test]
fn a_drain_ends_on_time_although_its_leader_changes_every_second() {
    let mut head = log::Head::default();
    let ended = [0, 1, 2, 3, 4].map(|second| {
        let has_ended;
        (head, has_ended) = lead_during_drain(coordinator_at(second * 1_000_000), head, "00:00:03");
        has_ended
    });
    assert!(matches!(ended, [false, false, _, _, true]), "{ended:?}");
}

#[test]
fn a_leader_with_a_slow_clock_does_not_put_off_a_drain_for_the_next() {
    for slow_leaders in [1, 4] {
        let mut head = log::Head::default();
        let ended = [0, 1, 2, 3, 4, 5].map(|second| {
            let (hour, has_ended) = (u64::from(!(1..=slow_leaders).contains(&second)), &mut false);
            let coordinator = coordinator_at((hour * 3600 + second) * 1_000_000);
            (head, *has_ended) = lead_during_drain(coordinator, head, "01:00:03");
            *has_ended
        });
        assert!(matches!(ended, [false, false, _, _, _, true]), "{ended:?}");
    }
}

#[test]
fn a_drain_does_not_end_early_under_a_new_leader_whose_clock_has_been_set_right() {
    assert_a_new_leader_lets_a_drain_go_on(true);
}

#[test]
fn a_drain_does_not_end_early_under_a_new_leader_whose_clock_is_still_fast() {
    assert_a_new_leader_lets_a_drain_go_on(false);
}

#[test]
fn a_file_cannot_announce_a_next_hop() {
    let error = toml::from_str::<ferry_wire::tenant::Tenant>("vni = 5\nannounced = []").unwrap_err();
    assert!(error.to_string().contains("not a setting"), "{error}");
}

fn limited(max_flows: u32, weight: u16) -> String {
    format!(
        "[[vips]]\naddress = '198.51.100.1:80'\nmax_flows = {max_flows}
        backends = [{{ address = '172.16.0.1:80', weight = {weight} }}]"
    )
}

#[test]
fn a_limit_below_the_number_of_slots_is_refused_unless_the_tier_has_it_already() {
    let (slots, mut bench) = (config("").slots, Bench::new(Tier::new(&limited(1, 1))));
    assert!(config(&limited(1, 1)).warnings().iter().any(|it| it.contains("max_flows = 1")));
    let is_taken = |max_flows| {
        let (config, terms) = (config(&limited(max_flows, 2)).into(), ChangeTerms::forced());
        !matches!(bench.ask(Request::Configure { config, terms, key: None }), Response::Rejected(_))
    };
    assert_eq!([1, slots - 1, slots, 1].map(is_taken), [true, false, true, false]);
}

#[test]
fn the_leader_refuses_to_leave_out_more_backends_than_the_table_can_let_drain() {
    let with_backends = |count| {
        let mut config = config(&limited(100_000, 1));
        let backend = |n: u16| ferry_wire::config::Backend::new(([172, 16, 9, 9], 40_000 + n).into(), 1);
        config.vips[0].backends = (0..count).map(backend).collect();
        config
    };
    for (count, force, is_refused) in [(8000, false, false), (9000, false, true), (9000, true, false)] {
        let mut tier = Tier::new("");
        tier.log(Record::Finalized { format: ferry_wire::VERSION });
        tier.log(Record::Configured { config: with_backends(count).into() });
        tier.log(Record::Spread);
        // Every worker has long applied these.
        tier.cluster.table.removals.clear();
        let (config, terms) = (with_backends(1).into(), ChangeTerms { force, ..ChangeTerms::default() });
        let response = Bench::new(tier).ask(Request::Configure { config, terms, key: None });
        let refusal = if let Response::Rejected(why) = response { Some(why) } else { None };
        assert_eq!(
            refusal.as_ref().map(|it| it.contains("too many backends")),
            is_refused.then_some(true),
            "{refusal:?}"
        );
    }
}
