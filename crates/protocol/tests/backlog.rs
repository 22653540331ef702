//! When a switch's packets leave: at once, in batches, or as a backlog at a pace that a network can take, whose memory is given back.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_protocol::{ClusterState, Machine, Outbox, Switch, Work};
use ferry_wire::datagram::{Ack, Admit, Demand, Header, Label, Load, Origin, Strain};
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::table::Applicant;
use ferry_wire::{
    Config, ConfigFile, CoordinatorId, Epoch, Incarnation, NodeId, Owner, Peer, Side, SlotId, SwitchId, Time,
    WorkerId, edge,
};

const SWITCH: SwitchId = SwitchId(0);
const MS: Duration = Duration::from_millis(1);

/// One switch, whose one worker has every slot.
struct Bench {
    cluster: ClusterState,
    switch: Switch,
    address: SocketAddr,
    now: Time,
    out: Outbox,
    /// What the worker asks for in its acks.
    gap: Duration,
}

impl Bench {
    fn new() -> Self {
        Self::with("")
    }

    fn with(config: &str) -> Self {
        Self::among(config, 1, 1)
    }

    /// The table lists so many switches, and so many workers of one instance. The last of those has the slots.
    fn among(config: &str, switches: u16, workers: u16) -> Self {
        Self::with_workers_at("127.0.0.1:1", config, switches, workers)
    }

    fn with_workers_at(instance: &str, config: &str, switches: u16, workers: u16) -> Self {
        let mut file: ConfigFile = toml::from_str(config).unwrap();
        // A test may have smaller buffers than a file may, so as to fill them quickly.
        let limits = std::mem::take(&mut file.limits);
        let address = "127.0.0.1:1".parse().unwrap();
        let applicant =
            Applicant { nonce: 0, process: 0, address, threads: workers, formats: ferry_flows::FORMATS };
        let mut cluster = ClusterState::new(0, Config { limits, ..file.resolve([1, 2]).unwrap() });
        let (switches, workers) = ((0..switches).map(SwitchId), (0..workers).map(WorkerId));
        for node in switches.clone().map(NodeId::Switch).chain(workers.map(NodeId::Worker)) {
            let address = if matches!(node, NodeId::Worker(_)) { instance.parse().unwrap() } else { address };
            cluster.apply(&Record::Joined { node, applicant: Applicant { address, ..applicant } }, 0);
        }
        cluster.apply(&Record::VotersProposed { switches: switches.collect() }, 0);
        cluster.apply(&Record::VotersAdopted, 0);
        let switch = Switch::new(SWITCH, applicant, 1);
        let mut bench =
            Self { cluster, switch, address, now: Time::ZERO, out: Outbox::default(), gap: Duration::ZERO };
        bench.inherit(Epoch(1));
        // The ack of a first packet lifts the window.
        bench.millisecond(1, true);
        bench
    }

    fn inherit(&mut self, epoch: Epoch) {
        let (successor, _) = self.cluster.table.workers().last().unwrap();
        let slots = (0..self.cluster.table.config.slots).map(SlotId).collect();
        self.cluster.apply(&Record::Inherited { epoch, successor, slots }, 0);
        let order = Message::Order(
            self.cluster.table.identity,
            Order::RoutingTable(Box::new(self.cluster.table.clone())),
        );
        self.switch.handle_message(self.now, NodeId::Coordinator(CoordinatorId(0)), order);
    }

    fn offer(&mut self, packets: usize) {
        self.read(packets, self.now);
    }

    fn read(&mut self, packets: usize, arrived_at: Time) {
        self.read_from([10, 0, 0, 1], packets, arrived_at);
    }

    fn read_from(&mut self, host: [u8; 4], packets: usize, arrived_at: Time) {
        let (source, destination) =
            (std::net::SocketAddrV4::new(host.into(), 1000), "192.0.2.1:53".parse().unwrap());
        let packet = Packet { source, destination, transport: Transport::Udp, payload: &[0; 200] }.to_vec();
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, self.cluster.table.config.edge.vni(Side::Tenants), [2; 6], &packet);
        (0..packets).for_each(|_| self.switch.handle_edge(self.now, arrived_at, self.address, &datagram));
    }

    /// Offers some packets, and returns how many the switch sends. The worker may acknowledge them.
    fn millisecond(&mut self, offered: usize, answers: bool) -> usize {
        self.offer(offered);
        let mut sent = 0;
        for _ in 0..10 {
            self.now = self.now + MS / 10;
            self.switch.poll(self.now, &mut self.out);
            for ((worker, _), datagram) in self.out.datagrams.iter() {
                if let Ok((Header::PathProbe { .. }, _)) = Header::read(datagram) {
                    continue;
                }
                let (packets, answer) = acknowledge(datagram, None, self.gap, u128::MAX);
                sent += packets;
                if answers {
                    self.switch.handle_datagram(self.now, worker, &answer);
                }
            }
            self.out.datagrams.clear();
        }
        sent
    }

    /// Over the next 200 ms, while ten more packets come in each, this many leave in no burst and in good time.
    #[track_caller]
    fn spreads_out(&mut self, backlog: usize) {
        let sent: Vec<_> = (0..200).map(|_| self.millisecond(10, true)).collect();
        assert!(sent.iter().all(|&packets| packets < 200), "{sent:?}");
        assert_eq!((sent.iter().sum::<usize>(), sent[190]), (backlog + 2000, 10));
    }
}

fn acknowledge(datagram: &[u8], admit: Option<Admit>, gap: Duration, processed: u128) -> (usize, Vec<u8>) {
    let Ok((Header::Bundle { mark, .. }, mut body)) = Header::read(datagram) else { panic!("not a bundle") };
    let (mut packets, mut answer) = (0, Vec::new());
    Header::Acks { mark, admit, gap, releases: 0 }.write(&mut answer);
    while let Ok((Origin { link, bundle, .. }, mut entries)) = Origin::read_run(&mut body) {
        packets += std::iter::from_fn(|| Label::read_entry(&mut entries).ok()).count();
        Ack { link, bundle, processed }.write(&mut answer);
    }
    (packets, answer)
}

const LINGER_OF_8_MS: &str = "timing.linger = '8ms'";

/// The packets that leave in each of ten milliseconds, if one comes in each.
fn trickle(bench: &mut Bench) -> [usize; 10] {
    [1; 10].map(|offered| bench.millisecond(offered, true))
}

#[test]
fn nothing_waits_while_both_ends_have_time() {
    assert_eq!(trickle(&mut Bench::with(LINGER_OF_8_MS)), [1; 10]);
}

#[test]
fn an_idle_link_sends_at_once_and_then_keeps_the_gap_that_the_worker_asks_for() {
    let mut bench = Bench::with(LINGER_OF_8_MS);
    bench.gap = 4 * MS;
    for _ in 0..2 {
        (0..20).for_each(|_| _ = bench.millisecond(0, true));
        assert_eq!(trickle(&mut bench), [1, 0, 0, 3, 0, 0, 3, 0, 0, 3]);
    }
}

#[test]
fn a_switch_that_is_short_of_time_batches_for_its_own_sake_but_no_longer_than_linger() {
    let mut bench = Bench::with(LINGER_OF_8_MS);
    (0..200).for_each(|_| _ = bench.millisecond(0, true));
    bench.switch.handle_edge(bench.now, Time::ZERO + 199 * MS, bench.address, b"late");
    assert_eq!(trickle(&mut bench), [1, 0, 0, 0, 0, 0, 6, 0, 0, 0]);
}

#[test]
fn only_a_large_tier_uses_relays_and_a_link_that_hears_nothing_bypasses_its_own_for_two_leases() {
    let is_relayed = |bench: &Bench| {
        let owner = |number| bench.cluster.table.workers().nth(number);
        [0, 1, 2].map(|it| owner(it).and_then(|(to, _)| bench.switch.relay(bench.now, to)).is_some())
    };
    assert_eq!(
        [(24, 3), (25, 1)].map(|(switches, workers)| is_relayed(&Bench::among("", switches, workers))),
        [[false; 3]; 2]
    );
    let mut bench = Bench::among("", 25, 3);
    let mut after = |ms, answers| {
        (0..ms).for_each(|_| _ = bench.millisecond(1, answers));
        is_relayed(&bench)
    };
    assert_eq!(after(200, true), [true; 3]);
    assert_eq!([after(100, false), after(3900, true)], [[true, true, false]; 2]);
    assert_eq!(after(200, true), [true; 3]);
}

/// Whatever goes by the relay is lost, and the direct path is sound.
// Known issue: journal/bugs/cut-multiplexer.md
#[test]
#[should_panic(expected = "it has gone back")]
fn a_link_does_not_go_back_to_a_relay_that_still_loses_its_packets() {
    let mut bench = Bench::among("", 25, 3);
    let (owner, _) = bench.cluster.table.workers().last().unwrap();
    let relayed = Vec::from_iter((0..10_000).map(|_| {
        let is_relayed = bench.switch.relay(bench.now, owner).is_some();
        bench.millisecond(1, !is_relayed);
        is_relayed
    }));
    assert!(!relayed[1000..].contains(&true), "it has gone back");
}

/// A switch that is cut off from the leader learns of a restarted instance by a redirect. The relay in its table died with the old one.
#[test]
fn a_life_that_the_table_does_not_list_has_no_relay() {
    let bench = Bench::among("", 25, 3);
    let (listed, _) = bench.cluster.table.workers().last().unwrap();
    let restarted = Owner { incarnation: Incarnation(listed.incarnation.0 + 1), ..listed };
    assert_eq!([listed, restarted].map(|it| bench.switch.relay(bench.now, it).is_some()), [true, false]);
}

/// The kernel takes datagrams in one trip only if all but the last are of one size.
#[test]
fn at_an_mtu_of_1500_the_packets_of_a_gap_leave_together_in_datagrams_of_one_size() {
    let mut bench = Bench::with(&format!("mtu = 1500\n{LINGER_OF_8_MS}"));
    bench.gap = 8 * MS;
    assert_eq!(bench.millisecond(1, true), 1);
    assert_eq!([6; 5].map(|offered| bench.millisecond(offered, true)), [0; 5]);
    bench.switch.poll(bench.now + 3 * MS, &mut bench.out);
    let sizes = Vec::from_iter(bench.out.datagrams.iter().map(|(_, datagram)| datagram.len()));
    let (last, rest) = sizes.split_last().unwrap();
    assert!(
        rest.len() == 5 && rest.iter().all(|size| *size == rest[0] && (last..=&1440).contains(&size)),
        "{sizes:?}"
    );
}

/// The store has room for some 540 packets. The worker holds the first that it is sent, and then all the rest.
#[test]
fn a_store_presses_for_an_abort_only_if_the_hold_has_filled_it() {
    let strain = |before_the_hold: usize| {
        let mut bench = Bench::with("limits.switch_store = '128KiB'");
        for packets in [before_the_hold, 400 - before_the_hold, 1] {
            bench.out.datagrams.clear();
            bench.offer(packets);
            bench.now = bench.now + MS;
            bench.switch.poll(bench.now, &mut bench.out);
            for ((worker, _), datagram) in bench.out.datagrams.iter() {
                if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
                    let (_, answer) = acknowledge(datagram, None, Duration::ZERO, Ack::SET_ASIDE);
                    bench.switch.handle_datagram(bench.now, worker, &answer);
                }
            }
        }
        bench.out.datagrams.iter().find_map(|(_, datagram)| match Header::read(datagram) {
            Ok((Header::Bundle { strain, .. }, _)) => Some(strain),
            _ => None,
        })
    };
    assert_eq!([1, 399].map(strain), [Some(Strain::Pressed), Some(Strain::Filling)]);
}

/// How many of 10,000 packets a switch sheds, is left with and gets through, if it runs only this often, as under a tight quota. The worker carries 60 of
/// each 100, and every ack says that it is overloaded.
fn shed_by_a_switch_that_runs_every(turn_ms: u32) -> [u64; 3] {
    let (mut bench, mut unread) = (Bench::new(), VecDeque::new());
    let (mut carried, mut all_carried) = (0usize, 0);
    for _ in 0..100 {
        bench.now = bench.now + turn_ms * MS;
        // It takes a datagram whole, and makes up for that in its next turn.
        carried = carried.saturating_sub(60);
        while carried < 60
            && let Some((worker, (packets, answer))) = unread.pop_front()
        {
            carried += packets;
            all_carried += packets as u64;
            bench.switch.handle_datagram(bench.now, worker, Vec::as_slice(&answer));
        }
        bench.offer(100);
        for _ in 0..10 {
            bench.switch.poll(bench.now, &mut bench.out);
            bench.now = bench.now + MS;
        }
        for ((worker, _), datagram) in bench.out.datagrams.iter() {
            if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
                unread.push_back((
                    worker,
                    acknowledge(
                        datagram,
                        Some(Admit { window: 120, load: Load::Overloaded }),
                        Duration::ZERO,
                        u128::MAX,
                    ),
                ));
            }
        }
        bench.out.datagrams.clear();
    }
    let [shed, waiting] = ["shed_total", "waiting_packets"]
        .map(|name| bench.switch.counters().iter().filter(|it| it.name == name).map(|it| it.value).sum());
    [shed, waiting, all_carried]
}

#[test]
fn a_switch_that_keeps_stalling_still_sheds() {
    let shed = [1, 10, 20, 30, 40, 50, 60, 80, 200].map(shed_by_a_switch_that_runs_every);
    // The window of 120 stays full, and all that is beyond it and a short queue is shed.
    let is_exact =
        |&[shed, waiting, carried]: &[u64; 3]| waiting < 700 && shed == 10_000 - carried - 120 - waiting;
    assert!(shed.iter().all(is_exact), "{shed:?}");
    // At 200 ms each ack is too old to show that the worker lives, so the switch sends it next to nothing.
    assert!(shed[..8].iter().all(|[shed, ..]| (3000..=4000).contains(shed)), "{shed:?}");
}

#[test]
fn a_burst_with_no_stall_before_it_is_not_held_back() {
    assert_eq!(Bench::new().millisecond(5000, true), 5000);
}

#[test]
fn a_switch_that_was_frozen_spreads_its_backlog_out() {
    let mut bench = Bench::new();
    bench.now = bench.now + 2000 * MS;
    bench.offer(20_000);
    bench.spreads_out(20_000);
}

#[test]
fn a_worker_that_stays_silent_is_sent_no_more_and_the_rest_is_spread_out() {
    let mut bench = Bench::new();
    let unanswered: Vec<_> = (0..2000).map(|_| bench.millisecond(10, false)).collect();
    assert_eq!(unanswered[520..].iter().sum::<usize>(), 0);
    bench.spreads_out(20_000);
}

#[test]
fn a_worker_that_is_only_far_away_is_sent_each_packet_as_it_comes() {
    let mut bench = Bench::new();
    assert_eq!((0..400).map(|_| bench.millisecond(10, false)).sum::<usize>(), 4000);
}

#[test]
fn an_ack_that_was_lost_long_ago_holds_nothing_back() {
    let mut bench = Bench::new();
    bench.millisecond(10, false);
    bench.inherit(Epoch(2));
    (0..5000).for_each(|_| _ = bench.millisecond(0, true));
    assert_eq!(bench.millisecond(100, true), 100);
}

#[test]
fn a_dead_owners_backlog_leaves_one_surplus_once_it_is_gone() {
    let mut bench = Bench::new();
    bench.offer(64_000);
    let surpluses_in_a_minute = |bench: &mut Bench| {
        let has_surplus = |_: &u8| {
            bench.now = bench.now + 1000 * MS;
            bench.millisecond(0, false);
            bench.switch.take_surplus()
        };
        (0..60).filter(has_surplus).count()
    };
    assert_eq!(surpluses_in_a_minute(&mut bench), 0);
    bench.inherit(Epoch(2));
    assert_eq!(surpluses_in_a_minute(&mut bench), 1);
}

/// A worker with a window of ten, which acknowledges one datagram in each millisecond that it runs.
struct SlowWorker {
    bench: Bench,
    unread: VecDeque<(Peer, Vec<u8>)>,
    last_ack: Option<(Peer, Vec<u8>)>,
    /// What the switch last said to it.
    demand: Demand,
}

impl SlowWorker {
    fn new() -> Self {
        let mut worker =
            Self { bench: Bench::new(), unread: VecDeque::new(), last_ack: None, demand: Demand::default() };
        worker.run(2, 1, Some(Load::Light));
        worker
    }

    /// For so many milliseconds, with so many packets offered in each. It says that this is its load, or is silent.
    /// Returns how many packets have been shed in all.
    fn run(&mut self, span_ms: u32, offered: usize, load: Option<Load>) -> u64 {
        for _ in 0..span_ms {
            let bench = &mut self.bench;
            bench.now = bench.now + MS;
            if let Some(load) = load
                && let Some((worker, packet)) = self.unread.pop_front()
            {
                let ack = acknowledge(&packet, Some(Admit { window: 10, load }), Duration::ZERO, u128::MAX).1;
                bench.switch.handle_datagram(bench.now, worker, &ack);
                self.last_ack = Some((worker, ack));
            }
            bench.offer(offered);
            bench.switch.poll(bench.now, &mut bench.out);
            for ((worker, _), datagram) in bench.out.datagrams.iter() {
                if let Ok((Header::Bundle { demand, .. }, _)) = Header::read(datagram) {
                    self.demand = demand;
                    self.unread.push_back((worker, datagram.to_vec()));
                }
            }
            bench.out.datagrams.clear();
        }
        self.bench.switch.counters().iter().filter(|it| it.name == "shed_total").map(|it| it.value).sum()
    }
}

const OVERLOADED: Option<Load> = Some(Load::Overloaded);

/// All its packets are of one sender, whose deadline is the shortest but for SYNs.
#[test]
fn a_packet_is_shed_only_once_it_has_waited_for_its_deadline() {
    for (overloaded_ms, deadline_ms) in [(0, 113), (1000, 70)] {
        let mut worker = SlowWorker::new();
        worker.run(overloaded_ms, 1, OVERLOADED);
        worker.bench.offer(5000);
        assert_eq!(worker.run(deadline_ms - 1, 0, OVERLOADED), 0);
        // The worker has taken ten in each millisecond.
        assert!(worker.run(2, 0, OVERLOADED) > u64::from(4700 - 10 * deadline_ms));
    }
}

#[test]
fn nothing_is_shed_for_a_worker_that_is_silent_or_not_overloaded() {
    for load in [None, Some(Load::Light), Some(Load::Behind)] {
        assert_eq!(SlowWorker::new().run(300, 200, load), 0, "{load:?}");
    }
}

#[test]
fn shedding_stops_as_soon_as_the_worker_falls_silent_or_has_time_to_spare() {
    for load in [None, Some(Load::Light)] {
        let mut worker = SlowWorker::new();
        let shed = worker.run(200, 50, OVERLOADED);
        assert!(shed > 0 && worker.run(200, 50, load) == shed, "{load:?}");
    }
}

#[test]
fn an_ack_that_has_been_long_on_its_way_sheds_nothing() {
    let sheds = [Some(Load::Behind), None].map(|meanwhile| {
        let mut worker = SlowWorker::new();
        assert_eq!(worker.run(200, 50, meanwhile), 0);
        worker.run(30, 0, OVERLOADED) > 0
    });
    assert_eq!(sheds, [true, false]);
}

#[test]
fn nor_does_one_that_has_waited_for_a_frozen_switch() {
    let sheds = |frozen_ms, later_ms| {
        let mut worker = SlowWorker::new();
        worker.run(1000, 1, OVERLOADED);
        worker.run(2, 500, OVERLOADED);
        let arrived_at = worker.bench.now;
        worker.bench.now = arrived_at + frozen_ms * MS;
        worker.bench.read(1000, arrived_at);
        worker.run(later_ms, 0, OVERLOADED) > 0
    };
    for frozen_ms in [50, 174, 2000] {
        assert_eq!([sheds(0, frozen_ms + 20), sheds(frozen_ms, 20)], [true, false], "after {frozen_ms} ms");
    }
}

/// It still has news, of the packet that it acknowledges.
#[test]
fn an_ack_that_a_later_one_has_overtaken_sheds_nothing() {
    let sheds = [false, true].map(|is_overtaken| {
        let mut worker = SlowWorker::new();
        assert_eq!(worker.run(400, 50, Some(Load::Behind)), 0);
        let next_ack = |worker: &mut SlowWorker, load| {
            let (from, bundle) = worker.unread.pop_front().unwrap();
            (from, acknowledge(&bundle, Some(Admit { window: 200, load }), Duration::ZERO, u128::MAX).1)
        };
        // The larger window puts several datagrams on their way.
        let (from, ack) = next_ack(&mut worker, Load::Behind);
        worker.bench.switch.handle_datagram(worker.bench.now, from, &ack);
        worker.run(1, 0, None);
        let (_, late) = next_ack(&mut worker, Load::Overloaded);
        if is_overtaken {
            worker.run(1, 0, Some(Load::Behind));
        }
        worker.bench.switch.handle_datagram(worker.bench.now, from, &late);
        worker.run(1, 0, None) > 0
    });
    assert_eq!(sheds, [true, false]);
}

#[test]
fn a_late_copy_of_an_ack_sheds_nothing() {
    let mut worker = SlowWorker::new();
    worker.run(60, 50, OVERLOADED);
    let (from, ack) = worker.last_ack.clone().unwrap();
    for _ in 0..20 {
        worker.bench.switch.handle_datagram(worker.bench.now, from, &ack);
        assert_eq!(worker.run(20, 0, None), 0);
    }
}

#[test]
fn new_acks_that_come_as_seldom_as_those_copies_do_shed() {
    let mut worker = SlowWorker::new();
    assert_eq!(worker.run(60, 50, OVERLOADED), 0);
    let shed = (0..20).map(|_| worker.run(1, 0, OVERLOADED).max(worker.run(19, 0, None)));
    assert!(shed.max() > Some(0));
}

#[test]
fn a_switch_tells_its_worker_how_much_it_sheds() {
    let mut worker = SlowWorker::new();
    let (before, after) = (worker.run(500, 50, OVERLOADED), worker.run(1000, 50, OVERLOADED));
    let said = u64::from(worker.demand.shed_per_s);
    assert!(
        after - before > 30_000 && said.abs_diff(after - before) < said / 10,
        "{said}, and {}",
        after - before
    );
}

/// One of twenty switches, with a worker that takes 30 packets in a millisecond, and has a window of as many.
struct FullHost {
    bench: Bench,
    /// Whether the switch never rests.
    is_short: bool,
    /// How many packets of a second host come in each millisecond, and how many of those have been shed.
    light: (usize, usize),
    /// The bundles that have not been acknowledged, with the times at which they were sent.
    unread: Vec<(Time, Peer, Vec<u8>)>,
    round_trip: Duration,
    demand: Demand,
}

impl FullHost {
    fn new(is_short: bool, light: usize) -> Self {
        Self::on(Bench::among("", 20, 1), is_short, light)
    }

    fn on(bench: Bench, is_short: bool, light: usize) -> Self {
        let (unread, round_trip, demand) = Default::default();
        let mut host = Self { bench, is_short, light: (light, 0), unread, round_trip, demand };
        host.run(100, 25 - light, Some(Load::Light));
        host
    }

    /// Like [`SlowWorker::run`]. Returns how many packets it has shed meanwhile, and how many then wait.
    fn run(&mut self, span_ms: u32, offered: usize, load: Option<Load>) -> [u64; 2] {
        let count = |bench: &Bench, name| -> u64 {
            bench.switch.counters().iter().filter(|it| it.name == name).map(|it| it.value).sum()
        };
        let (bench, light_host) = (&mut self.bench, [10, 0, 0, 2]);
        let shed_before = count(bench, "shed_total");
        for _ in 0..span_ms {
            bench.now = bench.now + MS;
            if let Some(load) = load {
                let answered = self.unread.partition_point(|it| it.0 + self.round_trip <= bench.now);
                for (_, worker, packet) in self.unread.drain(..answered) {
                    let ack =
                        acknowledge(&packet, Some(Admit { window: 30, load }), Duration::ZERO, u128::MAX).1;
                    bench.switch.handle_datagram(bench.now, worker, &ack);
                }
            }
            bench.offer(offered);
            bench.read_from(light_host, self.light.0, bench.now);
            bench.switch.poll(bench.now, &mut bench.out);
            self.light.1 += bench.out.lost.iter().filter(|(_, packet)| packet[12..16] == light_host).count();
            for ((worker, _), datagram) in bench.out.datagrams.iter() {
                if let Ok((Header::Bundle { demand, .. }, _)) = Header::read(datagram) {
                    self.demand = demand;
                    self.unread.push((bench.now, worker, datagram.to_vec()));
                }
            }
            bench.out.datagrams.clear();
            let (on_core, (on_moves, neighbours)) =
                (if self.is_short { MS } else { MS / 10 }, Default::default());
            bench.switch.handle_work(Work {
                began: bench.now,
                ended: bench.now + on_core,
                on_core,
                on_moves,
                neighbours,
            });
        }
        [count(bench, "shed_total") - shed_before, count(bench, "waiting_packets")]
    }
}

#[test]
fn a_switch_that_is_short_of_time_sheds_an_overload_without_a_queue_and_tells_its_worker_so() {
    for (is_short, waiting) in [(true, 0..1), (false, 5000..15_000)] {
        let mut host = FullHost::new(is_short, 0);
        assert_eq!(host.run(100, 90, OVERLOADED)[0], 0, "none has waited for long yet");
        host.run(1000, 90, OVERLOADED);
        let [shed, left] = host.run(500, 90, OVERLOADED);
        assert!(shed.abs_diff(500 * 60) < 1500 && waiting.contains(&left), "{shed} shed, and {left} wait");
        assert!(host.demand.is_waiting && host.demand.shed_per_s > 50_000, "{:?}", host.demand);
    }
}

#[test]
fn it_sheds_only_the_heaviest_sender_if_that_is_enough() {
    let mut host = FullHost::new(true, 10);
    let [shed, waiting] = host.run(2000, 80, OVERLOADED);
    assert!(shed > 110_000 && waiting < 100, "{shed} shed, and {waiting} wait");
    assert_eq!(host.light.1, 0, "the light sender was shed");
}

/// A worker that the switches starve of its core runs out of packets whenever it runs, and never says that it is overloaded.
#[test]
fn it_sheds_a_queue_that_keeps_growing_whatever_the_worker_says_and_stops_with_the_excess() {
    let mut host = FullHost::new(true, 0);
    let [shed, waiting] = host.run(1000, 200, Some(Load::Behind));
    assert!(shed > 150_000 && waiting == 0, "{shed} shed, and {waiting} wait");
    host.run(400, 29, Some(Load::Behind));
    assert_eq!(host.run(300, 29, Some(Load::Behind)), [0, 0]);
    assert_eq!(host.run(1, 500, Some(Load::Behind))[0], 0, "a burst has no room yet");
}

/// The host of a switch loses much of its time, so that its acknowledgements come ever later for a while.
#[test]
fn it_sheds_nothing_for_a_slow_path_to_another_host_whose_worker_has_time_to_spare() {
    let shed = |instance, load| {
        let mut host = FullHost::on(Bench::with_workers_at(instance, "", 20, 1), true, 0);
        let steps = (1..=20).chain([0; 100]).map(|step| {
            host.round_trip = 10 * step * MS;
            host.run(20, 22, Some(load))
        });
        steps.fold([0, 0], |[all, _], [shed, waiting]| [all + shed, waiting])
    };
    assert_eq!(shed("192.0.2.2:1", Load::Light), [0, 0]);
    assert!(shed("192.0.2.2:1", Load::Behind)[0] > 0, "its worker is behind");
    assert!(shed("127.0.0.1:1", Load::Light)[0] > 0, "its worker may be waiting for the switch's core");
}

#[test]
fn but_it_sheds_nothing_for_a_silent_worker_or_for_the_backlog_of_a_stall() {
    for stall_ms in [120, 300, 2000] {
        let mut host = FullHost::new(true, 0);
        assert_eq!(host.run(stall_ms, 22, None)[0], 0);
        assert_eq!(host.run(4 * stall_ms, 22, Some(Load::Behind)), [0, 0], "after {stall_ms} ms");
    }
}

#[test]
fn a_worker_that_was_behind_is_not_taken_for_stalled_by_the_switches_that_starve_it() {
    let mut host = FullHost::new(true, 0);
    host.run(10, 90, Some(Load::Behind));
    let [shed, waiting] = host.run(400, 90, None);
    assert!(shed > 30_000 && waiting == 0, "{shed} shed, and {waiting} wait");
    host.run(400, 90, None);
    assert_eq!(host.run(1000, 90, None)[0], 0, "what comes for a dead worker's successor is shed");
}
