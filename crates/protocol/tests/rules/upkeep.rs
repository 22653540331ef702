//! What a leader tells an operator, and what it leaves in its log, after many requests.

use std::net::{IpAddr, SocketAddrV4};

use ferry_protocol::{Coordinator, Machine};
use ferry_wire::api::{self, Awaited, Goal, Response};
use ferry_wire::config::{Backend, BackendState, Vip};
use ferry_wire::log::{Abort, Head, Record, Reply, Request, Snapshot};
use ferry_wire::message::{Message, News, Order, Progress, Report};
use ferry_wire::removal::Removal;
use ferry_wire::table::{Applicant, Change, RoutingTable, Version};
use ferry_wire::tenant::{Tenant, TenantEdit, TenantRoute};
use ferry_wire::{Config, ConfigFile, CoordinatorId, NodeId, Side, SwitchId, WorkerId, encode};

use crate::gateways::with_gateways;
use crate::tier::*;
use crate::workers::Workers;

/// Half of that in `ferry_node::streams::frame`, whose other half is for the members and slots of a large tier.
const MAX_FRAME_BYTES: usize = 16 << 20;

/// A leader, with the test in the place of its log and of every node.
pub struct Bench {
    pub tier: Tier,
    pub coordinator: Coordinator,
    pub orders: Vec<(NodeId, Order)>,
    responses: Vec<Response>,
    /// What a reader of the whole log is sent: the last snapshot, and the batches since.
    log_bytes: usize,
}

impl Bench {
    pub fn new(tier: Tier) -> Self {
        Self::with_wall_clock(tier, 0)
    }

    pub fn with_wall_clock(tier: Tier, unix_us: u64) -> Self {
        let coordinator = Coordinator::new(CoordinatorId(0), 1, tier.now, unix_us);
        Self::led_by(tier, coordinator)
    }

    pub fn led_by(tier: Tier, mut coordinator: Coordinator) -> Self {
        tier.poll_coordinator(&mut coordinator);
        let snapshot = Some(Snapshot { index: 1, bytes: encode(&tier.cluster) });
        let head = Head { index: 1, ..Head::default() };
        coordinator.handle_log(tier.now, Reply::Read { head, snapshot, batches: Vec::new() });
        let mut bench = Self { tier, coordinator, orders: Vec::new(), responses: Vec::new(), log_bytes: 0 };
        bench.commit();
        bench
    }

    pub fn commit(&mut self) {
        loop {
            let out = self.tier.poll_coordinator(&mut self.coordinator);
            self.responses.extend(out.responses.into_iter().map(|(_, response)| response));
            for (to, _, message) in out.messages {
                if let Message::Order(_, order) = message {
                    self.orders.push((to, order));
                }
            }
            if let Some(Request::Write { batch, snapshot, .. }) = out.log {
                self.log_bytes = snapshot.map_or(self.log_bytes, |snapshot| snapshot.bytes.len());
                self.log_bytes += batch.map_or(0, |batch| encode(&batch).len());
                return self.coordinator.handle_log(self.tier.now, Reply::Written);
            }
            self.tier.now = self.tier.now + ms(1);
        }
    }

    pub fn ask(&mut self, request: api::Request) -> Response {
        self.coordinator.handle_request(self.tier.now, 0, request);
        while self.responses.is_empty() {
            self.commit();
        }
        self.orders.clear();
        self.responses.remove(0)
    }

    pub fn propose(&mut self, config: Config) -> Response {
        self.ask(api::Request::Configure {
            config: config.into(),
            terms: api::ChangeTerms::forced(),
            key: None,
        })
    }

    pub fn configure(&mut self, config: Config) {
        let answer = self.propose(config);
        assert!(matches!(answer, Response::Config(_)), "{answer:?}");
    }

    /// These nodes say that they have the latest table.
    pub fn spread_to(&mut self, switches: &[SwitchId], workers: &[WorkerId]) {
        let RoutingTable { version, digest, .. } = self.coordinator.cluster().unwrap().table;
        let asked_at = self.tier.now;
        for &worker in workers {
            let news = News::Worker {
                version,
                digest,
                asked_at,
                leased: true,
                reach: Default::default(),
                ready: Default::default(),
            };
            self.hear(NodeId::Worker(worker), news);
        }
        for &switch in switches {
            let news = News::Switch {
                formats: None,
                is_disk_stalled: false,
                version,
                digest,
                awaited: Vec::new(),
                silent: Vec::new(),
                fences: Vec::new(),
                departure: None,
                saved: 0,
                life: Default::default(),
            };
            self.hear(NodeId::Switch(switch), news);
        }
        self.commit();
    }

    fn awaited(&mut self) -> Awaited {
        let Response::Status(status) = self.ask(api::Request::Status) else { panic!() };
        status.awaited
    }

    pub fn hear(&mut self, node: NodeId, news: News) {
        let report = Report::Member(self.tier.life(node).incarnation, news);
        let message = Message::Report(self.tier.cluster.table.identity, report);
        self.coordinator.handle_message(self.tier.now, node, message);
    }

    fn version(&self) -> Version {
        self.coordinator.cluster().unwrap().table.version
    }
}

/// 1,000 VIPs of eight backends each, which is a quarter of what is allowed. One backend has this weight.
fn many_vips(weight: u16) -> Config {
    let vip = |number: u32| {
        let at = |network: u32| SocketAddrV4::new((network << 16 | number).into(), 443);
        let backends = (0..8).map(|backend| Backend::new(at(0xAC10 + backend).into(), 1)).collect();
        Vip::new(at(0xC612).into(), backends)
    };
    let mut config = Config { vips: (0..1000).map(vip).collect(), ..config("") };
    config.vips[0].backends[0].weight = weight;
    config
}

#[test]
fn what_brings_a_node_up_to_date_fits_a_frame() {
    let mut bench = Bench::new(Tier::new(""));
    let (node, version) = (NodeId::Switch(SWITCHES[0]), bench.version());
    (1..=300).for_each(|weight| bench.configure(many_vips(weight)));
    bench.hear(node, News::Behind { version, missed: bench.version() });
    bench.commit();
    let largest = bench.orders.iter().map(|(_, order)| encode(order).len()).max().unwrap();
    assert!(largest <= MAX_FRAME_BYTES, "it is sent {largest} bytes in one frame");
}

/// The most routes that are allowed, to hosts of which no two are neighbours. They have every key, or the fewest.
fn most_routes(host: fn(u32) -> IpAddr, has_every_key: bool) -> Config {
    let route = |number: u32| TenantRoute {
        prefix: host(2 * number).into(),
        via: vec![
            (if has_every_key { [0xFD; 16].into() } else { IpAddr::from([192, 0, 2, 1]) }, 4789).into(),
        ],
        mac: [0xFE; 6],
        bundled: has_every_key,
        gateway: has_every_key.then(|| [192, 168, 200, 254].into()),
        health_check: has_every_key,
        mtu: has_every_key.then_some(1400),
    };
    let tenant = |vni| Tenant { vni, routes: (0..64).map(route).collect(), ..Tenant::default() };
    Config {
        tenants: (5000..7048).map(|vni| (format!("customer-{vni}"), tenant(vni))).collect(),
        ..config("")
    }
}

fn ipv4_host(number: u32) -> IpAddr {
    IpAddr::V4((0xC0A8_C800 | number).into())
}

#[test]
fn a_change_is_refused_if_the_table_might_no_longer_fit_a_frame() {
    let mut bench = Bench::new(Tier::new(""));
    let answer = bench.propose(most_routes(ipv4_host, true));
    assert!(matches!(&answer, Response::Rejected(why) if why.contains("keep to 9216 KiB")));
    assert!(ConfigFile::from(&most_routes(ipv4_host, true)).resolve([1, 2]).is_err());

    bench.configure(most_routes(ipv4_host, false));
    let answer = bench.propose(most_routes(|number| ipv4_host(number + 1), false));
    assert!(matches!(&answer, Response::Rejected(why) if why.contains("would lose 131072 prefixes")));
    bench.configure(config(""));

    // A tenant that is removed loses one prefix in each family, however many routes it had.
    bench.configure(most_routes(|number| IpAddr::V6((0x2001_0db8 << 96 | u128::from(number)).into()), false));
    bench.configure(config(""));
    assert_eq!(bench.coordinator.cluster().unwrap().table.removals.len(), 2 * 2048);
}

#[test]
fn the_log_stays_small_enough_for_one_read() {
    let mut bench = Bench::new(Tier::new(""));
    for weight in 1..=1000 {
        bench.configure(many_vips(weight));
        assert!(bench.log_bytes < 16 << 20, "it has {} bytes after {weight} changes", bench.log_bytes);
    }
}

#[test]
fn a_peer_is_not_struck_off_everywhere_while_a_switch_still_has_it() {
    let mut bench = Bench::new(Tier::new("edge.peers = ['127.0.0.1/32', '127.0.0.66/32']"));
    bench.configure(config("edge.peers = ['127.0.0.1/32']"));
    bench.spread_to(&SWITCHES[..2], &[A, B, C]);
    assert_eq!(bench.awaited().switches, [SWITCHES[2]]);
}

#[test]
fn a_peer_that_makes_way_for_another_is_not_struck_off_until_every_switch_has_the_second_step() {
    let mut bench = Bench::new(Tier::new("edge.peers = ['127.0.0.66/32']"));
    bench.configure(config("edge.peers = ['127.0.0.1/32']"));
    bench.spread_to(&SWITCHES, &[A, B, C]);
    bench.commit();
    bench.spread_to(&SWITCHES[..2], &[A, B, C]);
    assert_eq!(bench.awaited().switches, [SWITCHES[2]]);
}

#[test]
fn no_key_that_a_switch_acts_on_is_in_force_while_one_lacks_it() {
    let keys = [
        "mtu = 1400",
        "switches = 4",
        "edge.outside_vni = 9",
        "limits.switch_store = '8MiB'",
        "timing.linger = '1ms'",
    ];
    for key in keys {
        let mut bench = Bench::new(Tier::new(""));
        bench.configure(config(key));
        // Nor does a later change that needs no switch hide it.
        bench.configure(config(&format!("{key}\ntimeouts.udp = '10m'")));
        bench.spread_to(&SWITCHES[..2], &[A, B, C]);
        assert_eq!(bench.awaited().switches, [SWITCHES[2]], "{key}");
        bench.spread_to(&SWITCHES, &[]);
        assert!(bench.awaited().is_empty(), "{key}");
    }
}

#[test]
fn a_vni_passes_to_another_side_only_once_every_node_has_given_it_up() {
    let (first, second) = ("edge.tenants_vni = 9", "edge = { tenants_vni = 9, outside_vni = 1 }");
    for (switches, workers) in [(&SWITCHES[..2], &[A, B, C][..]), (&SWITCHES, &[A, B])] {
        let mut bench = Bench::new(Tier::new(""));
        bench.configure(config(first));
        bench.spread_to(switches, workers);
        let answer = bench.propose(config(second));
        assert!(matches!(&answer, Response::Rejected(why) if why.contains("VNIs")), "{answer:?}");

        // A mistake can be undone all the same, and made again.
        bench.configure(config(""));
        bench.configure(config(first));
        bench.spread_to(&SWITCHES, &[A, B, C]);
        bench.configure(config(second));
    }
}

#[test]
fn a_request_that_comes_again_is_not_refused_for_the_operations_that_have_followed_it() {
    let mut bench = Bench::new(Tier::new(""));
    let begin =
        |key: u32| api::Request::Begin { goal: Goal::Scale(1), force: false, key: Some(key.to_string()) };
    for key in 0..300 {
        assert!(matches!(bench.ask(begin(key)), Response::Operation(_)));
    }
    let again = bench.ask(begin(0));
    assert!(matches!(&again, Response::Operation(operation) if operation.id == 1), "{again:?}");
    let Response::History(history) = bench.ask(api::Request::History) else { panic!() };
    assert_eq!((history.operations.len(), history.operations[0].id), (256, 45));
}

/// The switches keep the source leased, and would carry a question to it. While the move is open, no operation plans.
#[test]
fn a_cancelled_move_is_closed_although_the_leader_does_not_hear_its_source() {
    let mut tier = Tier::new("");
    tier.log(Record::Began { goal: Goal::Scale(2), instances: 2, key: None });
    tier.log(Record::Planned(tier.a_move(2)));
    let mut bench = Bench::new(tier);
    bench.ask(api::Request::Cancel { key: None });
    let until = bench.tier.now + ms(300_000);
    while bench.tier.now < until && !bench.coordinator.cluster().unwrap().moves.is_empty() {
        bench.commit();
        for (to, order) in std::mem::take(&mut bench.orders) {
            if let Order::PassOn(asked, of) = order {
                bench.hear(
                    to,
                    News::Word(asked, of.epoch, Progress::Aborted { why: Abort::Asked, held_us: 0 }),
                );
            }
        }
    }
    assert!(bench.tier.now < until, "it is still open after five minutes");
}

/// The tenant `acme` has the second of two addresses.
fn with_an_own_address() -> Bench {
    Bench::new(Tier::new(
        "public = ['203.0.113.1', '203.0.113.2']\ntenants.acme = { vni = 5001, public = ['203.0.113.2'] }",
    ))
}

/// Which addresses of the pool workers are told to open no flows on.
fn retired(bench: &Bench) -> Vec<bool> {
    bench.coordinator.cluster().unwrap().table.config.public.iter().map(|it| it.retired).collect()
}

#[test]
fn an_address_that_a_tenant_exchanges_serves_nobody_else_while_a_switch_lacks_the_new_one() {
    let mut bench = with_an_own_address();
    let tenant = Tenant { vni: 5001, public: vec![[203, 0, 113, 3].into()], ..Tenant::default() };
    let edit = TenantEdit { name: "acme".into(), tenant: Some(tenant), expect: None };
    bench.configure(edit.applied_to(bench.tier.cluster.config()).unwrap());
    let mut cluster = bench.coordinator.cluster().unwrap().clone();
    for (own, retired) in [(2, [false, false, true]), (3, [false, true, false])] {
        let Config { tenants, public, .. } = &cluster.table.config;
        assert_eq!(tenants.get("acme").unwrap().tenant.public, [std::net::Ipv4Addr::new(203, 0, 113, own)]);
        assert!(public.iter().map(|it| it.retired).eq(retired), "{public:?}");
        cluster.apply(&Record::Spread, 0);
    }
}

#[test]
fn nor_does_that_tenant_keep_it_once_it_is_given_to_another() {
    let mut bench = with_an_own_address();
    for (name, vni, host) in [("acme", 5001, 3), ("other", 5002, 2)] {
        let tenant = Tenant { vni, public: vec![[203, 0, 113, host].into()], ..Tenant::default() };
        let edit = TenantEdit { name: name.into(), tenant: Some(tenant), expect: None };
        bench.configure(edit.applied_to(bench.coordinator.cluster().unwrap().config()).unwrap());
    }
    let cluster = bench.coordinator.cluster().unwrap();
    assert_eq!(cluster.table.config.tenants.iter().len(), 2);
    assert_eq!(cluster.table.config.tenants, cluster.config().tenants);
}

#[test]
fn a_file_can_still_share_an_address_that_a_tenant_gives_up_or_pass_it_to_another() {
    for public in [vec![], vec![[203, 0, 113, 2].into()]] {
        let mut bench = with_an_own_address();
        let tenants = [("other".into(), Tenant { vni: 5002, public, ..Tenant::default() })];
        bench.configure(Config {
            tenants: tenants.into_iter().collect(),
            ..bench.tier.cluster.config().clone()
        });
        assert_eq!(retired(&bench), [false, false]);
    }
}

#[test]
fn a_vip_whose_removal_waits_for_a_switch_does_not_lead_to_the_next_tenant_of_that_name() {
    let mut bench = Bench::new(Tier::new(
        "tenants.acme.vni = 5001\n\
         vips = [{ address = '198.51.100.1:22', tenant = 'acme', backends = [{ address = '10.0.0.2:22' }] }]",
    ));
    let old = bench.tier.cluster.config().clone();
    // A new peer makes the change wait for the switches, and the old VIPs stay until then.
    let mut new = Config { vips: Vec::new(), ..old.without_tenants() };
    new.edge.peers.push(toml::from_str("side = 'tenants'\nprefix = '192.0.2.0/24'").unwrap());
    bench.configure(new.clone());
    bench.configure(Config { tenants: old.tenants, ..new });
    let in_force = &bench.coordinator.cluster().unwrap().table.config;
    assert!(!in_force.vips[0].backends.iter().any(Backend::takes_new_connections));
}

#[test]
fn a_route_that_loses_hosts_and_migrates_at_once_ends_no_flows_unannounced() {
    let mut tier = Tier::new("");
    tier.cluster.apply(&Record::Configured { config: with_gateways(&[("10.0.0.0/16", 1, 1)], "").into() }, 0);
    tier.cluster.apply(&Record::Spread, 0);
    let wanted = with_gateways(&[("10.0.0.0/16", 3, 1), ("10.0.7.0/24", 2, 2)], "");
    let refusal = wanted.check_harmless(tier.cluster.config(), 0).unwrap_err();
    assert!(refusal.contains("the flows of 10.0.0.0/16 on the side tenants would end"), "{refusal}");
}

#[test]
fn a_change_is_not_in_force_while_a_fenced_worker_that_lacks_it_may_have_a_lease() {
    let mut tier = Tier::new("");
    tier.log(Record::Fenced { owner: tier.owner(A) });
    let mut bench = Bench::new(tier);
    bench.configure(config("timeouts.udp = '5m'"));
    bench.spread_to(&SWITCHES, &[B, C]);
    assert_eq!(bench.awaited().instances, [A.instance()]);
}

#[test]
fn a_check_of_a_configuration_has_the_leaders_verdict_and_changes_nothing() {
    let mut bench = Bench::new(Tier::new(""));
    let mut check = |lines| {
        bench.ask(api::Request::CheckConfig {
            config: config(lines).into(),
            terms: api::ChangeTerms::forced(),
        })
    };
    assert!(matches!(check("edge.tenants_vni = 71"), Response::Config(_)));
    assert_eq!(bench.version(), bench.tier.cluster.table.version);
    // Only the leader knows that the nodes lack this, and may not have a third VNI.
    bench.configure(config("edge.tenants_vni = 71"));
    let third = config("edge.tenants_vni = 72");
    let answer = bench
        .ask(api::Request::CheckConfig { config: third.clone().into(), terms: api::ChangeTerms::forced() });
    assert!(matches!(answer, Response::Rejected(_)) && answer == bench.propose(third), "{answer:?}");
}

#[test]
fn an_instance_that_is_forgotten_is_no_longer_said_to_have_failed() {
    for worker in [A, C] {
        let mut tier = Tier::new("");
        tier.log(Record::Fenced { owner: tier.owner(worker) });
        let mut bench = Bench::new(tier);
        let requests =
            [api::Request::Status, api::Request::ForgetInstance { instance: worker.instance(), key: None }];
        let is_said = requests.map(|request| {
            let Response::Status(status) = bench.ask(request) else { panic!("there is no status") };
            status.problems.iter().any(|it| it.message.contains("has not come back"))
        });
        assert_eq!(is_said, [true, false]);
    }
}

#[test]
fn an_instance_is_not_forgotten_while_the_process_of_its_failed_worker_runs() {
    for (process, is_refused) in [(0, true), (1, false)] {
        let mut tier = Tier::new("");
        let applicant = Applicant { process, threads: 2, address: address(2), ..applicant(0) };
        tier.log(Record::Joined { node: NodeId::Worker(WorkerId::new(A.instance(), 1)), applicant });
        tier.log(Record::Fenced { owner: tier.owner(A) });
        let answer = Bench::new(tier).ask(api::Request::ForgetInstance { instance: A.instance(), key: None });
        match answer {
            Response::Rejected(why) => assert!(is_refused && why.contains("may wake"), "{why}"),
            Response::Status(status) => assert!(!is_refused && status.instances[0].absent_workers == [0]),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_cancelled_operation_ends_though_its_move_cannot_be_closed() {
    let mut tier = Tier::new("");
    tier.log(Record::Began { goal: Goal::Scale(2), instances: 2, key: None });
    let of = tier.a_move(2);
    [Record::Planned(of.clone()), Record::Granted { epoch: of.epoch }, Record::Cancelled]
        .into_iter()
        .for_each(|record| tier.log(record));
    let mut bench = Bench::new(tier);
    let until = bench.tier.now + ms(31_000);
    while bench.tier.now < until {
        bench.commit();
    }
    let cluster = bench.coordinator.cluster().unwrap();
    assert!(cluster.running().is_none() && !cluster.moves.is_empty());
}

/// A has the table, but it sweeps its slots only while it has a lease.
#[test]
fn the_table_forgets_no_removal_for_which_a_slot_has_yet_to_be_swept() {
    let mut workers = Workers::unleased("");
    let removal = Removal::Hosts { side: Side::Tenants, prefix: "10.0.0.0/24".parse().unwrap() };
    workers.tier.cluster.table.apply(&Change::Removed(vec![removal; 4096]));
    workers.send_table(A);
    let gone = Backend { state: BackendState::Gone, ..Backend::new(([172, 16, 0, 2], 80).into(), 1) };
    let one_more = Config { vips: vec![Vip::new(([198, 51, 100, 1], 80).into(), vec![gone])], ..config("") };
    let is_taken = [false, true].map(|is_renewed| {
        let mut report = None;
        for _ in 0..100 {
            workers.tier.now = workers.tier.now + ms(100);
            let out = if is_renewed { workers.renew(A) } else { workers.poll(A) };
            for (.., message) in out.messages {
                if let Message::Report(_, Report::Member(_, news @ News::Worker { .. })) = message {
                    report = Some(news);
                }
            }
        }
        let mut bench = Bench::new(Tier { cluster: workers.tier.cluster.clone(), now: workers.tier.now });
        bench.spread_to(&SWITCHES, &[B, C]);
        bench.hear(NodeId::Worker(A), report.unwrap());
        matches!(bench.propose(one_more.clone()), Response::Config(_))
    });
    assert_eq!(is_taken, [false, true]);
}
