//! When a switch's packets leave: at once, in batches, or as a backlog at a pace that a network can take, whose memory is given back.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_protocol::{ClusterState, Machine, Outbox, Switch};
use ferry_wire::datagram::{Ack, Admit, Header, Label, Origin, Strain};
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::table::Applicant;
use ferry_wire::{ConfigFile, CoordinatorId, Epoch, NodeId, Side, SlotId, SwitchId, Time, WorkerId, edge};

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
        let config: ConfigFile = toml::from_str(config).unwrap();
        let address = "127.0.0.1:1".parse().unwrap();
        let applicant =
            Applicant { nonce: 0, process: 0, address, threads: 1, formats: ferry_flows::FORMATS };
        let mut cluster = ClusterState::new(0, config.resolve([1, 2]).unwrap());
        for node in [NodeId::Switch(SWITCH), NodeId::Worker(WorkerId(0))] {
            cluster.apply(&Record::Joined { node, applicant }, 0);
        }
        cluster.apply(&Record::VotersProposed { switches: [SWITCH].into() }, 0);
        cluster.apply(&Record::VotersAdopted, 0);
        let switch = Switch::new(SWITCH, applicant, 1);
        let mut bench =
            Self { cluster, switch, address, now: Time::ZERO, out: Outbox::default(), gap: Duration::ZERO };
        bench.inherit(Epoch(1));
        bench.millisecond(0, true);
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
        let (source, destination) = ("10.0.0.1:1000".parse().unwrap(), "192.0.2.1:53".parse().unwrap());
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

/// The word of a worker that is saturated just now.
fn admit(share: f32) -> Option<Admit> {
    Some(Admit { share, age: Duration::ZERO })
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
fn an_ack_that_has_been_long_on_its_way_sheds_nothing() {
    let shed = [1, 200].map(|late_ms| {
        let mut bench = Bench::new();
        (0..late_ms).for_each(|_| _ = bench.millisecond(1, false));
        let (worker, _) = bench.cluster.table.workers().next().unwrap();
        let mut ack = Vec::new();
        Header::Acks { mark: 1, admit: admit(0.1), gap: Duration::ZERO, releases: 0 }.write(&mut ack);
        bench.switch.handle_datagram(bench.now, worker.into(), &ack);
        bench.offer(100);
        bench.switch.counters().iter().any(|counter| counter.name == "shed_total" && counter.value > 0)
    });
    assert_eq!(shed, [true, false]);
}

/// An ack of forwarded packets brings no new mark, so no catch-up begins with it.
#[test]
fn a_late_ack_with_no_new_mark_sheds_nothing_either() {
    let shed = [1, 200].map(|late_ms| {
        let mut bench = Bench::new();
        let (worker, _) = bench.cluster.table.workers().next().unwrap();
        for (after_ms, admit) in [(1, None), (late_ms, admit(0.1))] {
            (0..after_ms).for_each(|_| _ = bench.millisecond(1, false));
            let mut ack = Vec::new();
            Header::Acks { mark: 1, admit, gap: Duration::ZERO, releases: 0 }.write(&mut ack);
            Ack { link: 0, bundle: 0, processed: admit.is_some().into() }.write(&mut ack);
            bench.switch.handle_datagram(bench.now, worker.into(), &ack);
        }
        bench.offer(100);
        bench.switch.counters().iter().any(|counter| counter.name == "shed_total" && counter.value > 0)
    });
    assert_eq!(shed, [true, false]);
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

/// Whether a switch sheds, so long after it has woken from a freeze and read the word that had waited for it.
/// The ack leaves the link with nothing to wait for, so only the switch's own lateness shows how old it is.
fn sheds_after_a_freeze(frozen_ms: u32, later_ms: u32) -> bool {
    let mut bench = Bench::new();
    bench.offer(1);
    bench.switch.poll(bench.now, &mut bench.out);
    bench.now = bench.now + frozen_ms * MS;
    for ((worker, _), datagram) in bench.out.datagrams.iter() {
        if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
            let (_, answer) = acknowledge(datagram, admit(0.1), Duration::ZERO, u128::MAX);
            bench.switch.handle_datagram(bench.now, worker, &answer);
        }
    }
    bench.now = bench.now + later_ms * MS;
    bench.offer(100);
    bench.switch.counters().iter().any(|counter| counter.name == "shed_total" && counter.value > 0)
}

#[test]
fn a_word_that_has_waited_for_a_frozen_switch_sheds_nothing() {
    assert_eq!([1, 174].map(|frozen_ms| sheds_after_a_freeze(frozen_ms, 0)), [true, false]);
}

/// The switch is no longer late when it reads the ack, and its link has not been silent: it had nothing to wait for.
#[test]
fn a_word_that_is_read_just_after_a_freeze_sheds_nothing_either() {
    let shed = [1, 174].map(|frozen_ms| {
        let mut bench = Bench::new();
        for (after_ms, word) in [(0, None), (frozen_ms, admit(0.1))] {
            bench.now = bench.now + after_ms * MS;
            bench.offer(1);
            bench.switch.poll(bench.now, &mut bench.out);
            for ((worker, _), datagram) in bench.out.datagrams.iter() {
                if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
                    let (_, answer) = acknowledge(datagram, word, Duration::ZERO, u128::MAX);
                    bench.switch.handle_datagram(bench.now, worker, &answer);
                }
            }
            bench.out.datagrams.clear();
        }
        bench.offer(100);
        bench.switch.counters().iter().any(|counter| counter.name == "shed_total" && counter.value > 0)
    });
    assert_eq!(shed, [true, false]);
}

#[test]
fn a_word_that_has_waited_through_a_short_freeze_lasts_no_longer_for_that() {
    assert!(!sheds_after_a_freeze(50, 20), "it sheds by a word that is 70 ms old");
}

/// The worker was 300 ms behind when the switch froze. It has long been idle when the switch reads its two acks.
#[test]
fn a_long_freeze_outdates_a_word_though_the_worker_was_far_behind() {
    let mut bench = Bench::new();
    bench.offer(3);
    bench.now = bench.now + 300 * MS;
    bench.switch.poll(bench.now, &mut bench.out);
    bench.now = bench.now + 2000 * MS;
    for ((worker, _), datagram) in bench.out.datagrams.iter() {
        if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
            for processed in [0b01, 0b10] {
                let (_, answer) = acknowledge(datagram, admit(0.1), Duration::ZERO, processed);
                bench.switch.handle_datagram(bench.now, worker, &answer);
            }
        }
    }
    bench.offer(100);
    assert!(bench.switch.counters().iter().all(|it| it.name != "shed_total" || it.value == 0));
}

/// How many of 10,000 packets a switch sheds if it runs only this often, as under a tight quota. The worker carries 60 of
/// each 100, and every ack asks for half.
fn shed_by_a_switch_that_runs_every(turn_ms: u32) -> u64 {
    let (mut bench, mut unread) = (Bench::new(), VecDeque::new());
    for _ in 0..100 {
        bench.now = bench.now + turn_ms * MS;
        let mut carried = 0;
        while carried < 60
            && let Some((worker, (packets, answer))) = unread.pop_front()
        {
            carried += packets;
            bench.switch.handle_datagram(bench.now, worker, Vec::as_slice(&answer));
        }
        bench.offer(100);
        for _ in 0..10 {
            bench.switch.poll(bench.now, &mut bench.out);
            bench.now = bench.now + MS;
        }
        for ((worker, _), datagram) in bench.out.datagrams.iter() {
            if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
                unread.push_back((worker, acknowledge(datagram, admit(0.5), Duration::ZERO, u128::MAX)));
            }
        }
        bench.out.datagrams.clear();
    }
    bench.switch.counters().iter().filter(|counter| counter.name == "shed_total").map(|it| it.value).sum()
}

#[test]
fn a_switch_that_keeps_stalling_still_sheds() {
    let shed = [1, 10, 20, 30, 40, 50, 60, 80, 200].map(shed_by_a_switch_that_runs_every);
    assert!(shed.iter().all(|shed| (3000..5500).contains(shed)), "{shed:?}");
}

/// Whether a switch sheds so long after the worker has acknowledged the first of its packets, and after a copy of that ack.
fn sheds_after_an_ack(packets: usize, age_ms: u32, later_ms: u32, is_copied: bool) -> bool {
    let mut bench = Bench::new();
    bench.offer(packets);
    bench.switch.poll(bench.now, &mut bench.out);
    let mut acks = Vec::new();
    for ((worker, _), datagram) in bench.out.datagrams.iter() {
        if let Ok((Header::Bundle { .. }, _)) = Header::read(datagram) {
            let word = Some(Admit { share: 0.1, age: age_ms * MS });
            acks.push((worker, acknowledge(datagram, word, Duration::ZERO, 1).1));
        }
    }
    acks.iter().for_each(|(worker, ack)| bench.switch.handle_datagram(bench.now, *worker, ack));
    (0..later_ms).for_each(|_| _ = bench.millisecond(0, false));
    if is_copied {
        acks.iter().for_each(|(worker, ack)| bench.switch.handle_datagram(bench.now, *worker, ack));
    }
    bench.offer(100);
    bench.switch.counters().iter().any(|counter| counter.name == "shed_total" && counter.value > 0)
}

#[test]
fn a_link_sheds_for_under_50_ms_from_when_its_worker_was_last_saturated() {
    for packets in [1, 2] {
        let shed = [(0, 44), (0, 46), (30, 14), (30, 16)]
            .map(|(age_ms, later_ms)| sheds_after_an_ack(packets, age_ms, later_ms, false));
        assert_eq!(shed, [true, false, true, false]);
    }
}

/// A link that has gone back to its ring, or has fallen quiet, sends no new mark that would show the ack's age.
#[test]
fn a_late_copy_of_an_ack_sheds_nothing() {
    assert!(!sheds_after_an_ack(1, 0, 500, true));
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

/// What a switch says it is offered. A packet comes in each millisecond. After a freeze of 2.4 s it reads five
/// times as fast, and so for 600 ms. So long into that, the slots may go to a worker that it has not heard of.
fn said_after_a_freeze(successor_after_ms: Option<u32>) -> Vec<u32> {
    let mut bench = Bench::new();
    (0..100).for_each(|_| _ = bench.millisecond(1, true));
    let mut arrived_at = bench.now;
    bench.now = bench.now + MS * 2400;
    let mut said = Vec::new();
    for turn in 0..3500 {
        bench.now = bench.now + MS / 5;
        if successor_after_ms.is_some_and(|after| turn == after * 5) {
            let applicant = Applicant {
                nonce: 1,
                process: 1,
                address: bench.address,
                threads: 1,
                formats: ferry_flows::FORMATS,
            };
            bench.cluster.apply(&Record::Joined { node: NodeId::Worker(WorkerId(1)), applicant }, 0);
            bench.inherit(Epoch(2));
        }
        if arrived_at + MS <= bench.now {
            arrived_at = arrived_at + MS;
            bench.read(1, arrived_at);
        }
        bench.switch.poll(bench.now, &mut bench.out);
        for ((worker, _), datagram) in bench.out.datagrams.iter() {
            if let Ok((Header::Bundle { demand, .. }, _)) = Header::read(datagram) {
                said.push(demand.packets_per_s);
                let (_, answer) = acknowledge(datagram, None, Duration::ZERO, u128::MAX);
                bench.switch.handle_datagram(bench.now, worker, &answer);
            }
        }
        bench.out.datagrams.clear();
    }
    said
}

fn most_said_after_a_freeze(successor_after_ms: Option<u32>) -> u32 {
    said_after_a_freeze(successor_after_ms).into_iter().max().unwrap()
}

#[test]
fn a_switch_that_is_slow_to_read_its_backlog_says_no_more_than_it_was_offered() {
    let most = most_said_after_a_freeze(None);
    assert!((900..1200).contains(&most), "it says that it is offered {most} packets a second");
}

#[test]
fn nor_does_it_to_a_worker_that_it_learns_of_meanwhile() {
    let most = [5, 100].map(|after| most_said_after_a_freeze(Some(after)));
    assert!(
        most.iter().all(|most| (900..1200).contains(most)),
        "it says that it is offered {most:?} packets a second"
    );
}

#[test]
fn a_switch_that_is_slow_to_read_its_backlog_says_no_less_either() {
    let least = said_after_a_freeze(None).into_iter().min().unwrap();
    assert!(least >= 900, "it says that it is offered {least} packets a second");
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
