//! Switches and one worker, with a link between them that has a rate and a queue, as every real one has.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_protocol::{Machine, Outbox, Switch, Worker};
use ferry_wire::datagram::MAX_PACKET_BYTES;
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::{CoordinatorId, NodeId, Peer, Side, SwitchId, Time, edge};

use crate::tier::*;

const TURN: Duration = Duration::from_micros(100);
/// Ethernet, IP, UDP and the seal.
const OVERHEAD_BYTES: usize = 14 + 20 + 8 + 32;
const PACKET_BYTES: usize = 1328;

pub struct Bench {
    pub tier: Tier,
    /// Each with when it next wants a turn.
    pub switches: Vec<(Switch, Time)>,
    pub worker: Worker,
    /// The size of each packet that has left the tier.
    pub left: Vec<usize>,
    /// The link to the worker drops what its queue has no room for. The way back loses nothing.
    bytes_per_turn: usize,
    queue_bytes: usize,
    queue: VecDeque<(Peer, Vec<u8>)>,
    queued_bytes: usize,
    credit: usize,
    offered: usize,
    owed_bytes: usize,
    /// The share of datagrams that it loses however short its queue is.
    loss: f64,
    random: fastrand::Rng,
    /// All of the round trip is spent on the way back.
    way_back: VecDeque<(Time, SwitchId, Vec<u8>)>,
    round_trip: Duration,
    /// Past the queue, and on the way back, each datagram takes up to this much longer. So they overtake each other.
    jitter: Duration,
    way_there: VecDeque<(Time, Peer, Vec<u8>)>,
    packet_bytes: usize,
    /// A longer datagram is dropped. But a virtual link passes a run whole: some of one size, and one that is shorter.
    path_mtu: usize,
    passes_runs: bool,
    /// How many of the switches have traffic.
    busy_switches: usize,
}

impl Bench {
    pub fn new(switches: u16, mtu: u16, megabits: usize, queue_bytes: usize) -> Self {
        let mut bench = Self::just_started(switches, mtu, megabits, queue_bytes);
        bench.run(ms(1000), 0, true);
        bench
    }

    fn just_started(switches: u16, mtu: u16, megabits: usize, queue_bytes: usize) -> Self {
        let mut tier = Tier::new(&format!("mtu = {mtu}\n{ROUTE}"));
        let ids = Vec::from_iter((0..switches).map(SwitchId));
        for &id in &ids[SWITCHES.len()..] {
            tier.log(Record::Joined { node: NodeId::Switch(id), applicant: applicant(0) });
        }
        tier.log(Record::VotersProposed { switches: ids.iter().copied().collect() });
        tier.log(Record::VotersAdopted);
        assert_eq!(tier.cluster.table.fan_in(), switches);
        let mut switches =
            Vec::from_iter(ids.iter().map(|&id| (Switch::new(id, applicant(0), 1), Time::ZERO)));
        let mut worker = Worker::new(A, applicant(0), 1, [0; 32]);
        switches.iter_mut().for_each(|(switch, _)| _ = tier.order(switch, tier.table()));
        tier.order(&mut worker, tier.table());
        let (bytes_per_turn, queue) = (megabits * 100 / 8, VecDeque::new());
        let [queued_bytes, credit, offered, owed_bytes] = [0; 4];
        Self {
            tier,
            busy_switches: switches.len(),
            switches,
            worker,
            left: Vec::new(),
            bytes_per_turn,
            queue_bytes,
            queue,
            queued_bytes,
            credit,
            offered,
            owed_bytes,
            loss: 0.0,
            random: fastrand::Rng::with_seed(0),
            way_back: VecDeque::new(),
            round_trip: Duration::ZERO,
            jitter: Duration::ZERO,
            way_there: VecDeque::new(),
            packet_bytes: PACKET_BYTES,
            path_mtu: usize::MAX,
            passes_runs: false,
        }
    }

    /// The switches take turns, and there are 60 flows.
    fn offer(&mut self, bytes: usize) {
        self.offered += 1;
        self.offer_at(self.offered % self.busy_switches, (self.offered % 60) as u16, bytes);
    }

    pub fn offer_at(&mut self, switch: usize, flow: u16, bytes: usize) {
        let source = std::net::SocketAddrV4::new([10, 0, 0, 1].into(), 1000 + flow);
        let (destination, payload) = ("192.0.2.1:443".parse().unwrap(), &vec![0; bytes - 28]);
        let (packet, mut datagram) =
            (Packet { source, destination, transport: Transport::Udp, payload }, Vec::new());
        let vni = self.tier.cluster.table.config.edge.vni(Side::Tenants);
        edge::write_vxlan(&mut datagram, vni, [2; 6], &packet.to_vec());
        let now = self.tier.now;
        self.switch(switch).handle_edge(now, now, address(1), &datagram);
    }

    /// One that is about to be given some input.
    fn switch(&mut self, at: usize) -> &mut Switch {
        self.switches[at].1 = Time::ZERO;
        &mut self.switches[at].0
    }

    /// With traffic of so many percent of the link's rate.
    pub fn run(&mut self, span: Duration, percent: usize, is_up: bool) {
        let (until, mut out): (Time, _) = (self.tier.now + span, Outbox::default());
        while self.tier.now < until {
            self.tier.now = self.tier.now + TURN;
            let now = self.tier.now;
            self.owed_bytes += self.bytes_per_turn * percent / 100;
            while self.owed_bytes >= self.packet_bytes {
                self.owed_bytes -= self.packet_bytes;
                self.offer(self.packet_bytes);
            }
            for (id, (switch, due)) in (0..).map(SwitchId).zip(&mut self.switches) {
                if now < *due {
                    continue;
                }
                *due = switch.poll(now, &mut out);
                let sizes = out.datagrams.iter().filter(|((to, _), _)| to.node == NodeId::Worker(A));
                let mut in_run = in_runs(sizes.map(|(_, payload)| payload.len())).into_iter();
                for ((to, _), payload) in out.datagrams.iter() {
                    let bytes = OVERHEAD_BYTES + payload.len();
                    let is_up = is_up && self.random.f64() >= self.loss;
                    if to.node != NodeId::Worker(A) {
                        continue;
                    }
                    let fits = in_run.next().unwrap() && self.passes_runs || bytes - 14 <= self.path_mtu;
                    if is_up && fits && self.queued_bytes + bytes <= self.queue_bytes {
                        self.queued_bytes += bytes;
                        self.queue.push_back((self.tier.life(NodeId::Switch(id)), payload.to_vec()));
                    }
                }
                out = Outbox::default();
            }
            self.credit = if self.queue.is_empty() { 0 } else { self.credit + self.bytes_per_turn };
            while let Some((from, payload)) =
                self.queue.pop_front_if(|(_, it)| OVERHEAD_BYTES + it.len() <= self.credit)
            {
                self.credit -= OVERHEAD_BYTES + payload.len();
                self.queued_bytes -= OVERHEAD_BYTES + payload.len();
                let at = now + self.draw_jitter();
                self.way_there.insert(self.way_there.partition_point(|it| it.0 <= at), (at, from, payload));
            }
            while let Some((_, from, payload)) = self.way_there.pop_front_if(|(at, ..)| *at <= now) {
                self.worker.handle_datagram(now, from, &payload);
            }
            // The leader's renewals come by another way, so the lease has no part in this.
            if now.as_nanos().is_multiple_of(100_000_000) {
                let lease = Order::Lease {
                    incarnation: self.tier.owner(A).incarnation,
                    asked_at: now,
                    version: 0,
                    held: Default::default(),
                    clock: Default::default(),
                };
                let message = Message::Order(self.tier.cluster.table.identity, lease);
                self.worker.handle_message(now, NodeId::Coordinator(CoordinatorId(0)), message);
            }
            self.worker.work_off(now);
            self.worker.poll(now, &mut out);
            let packets = out.egress.iter().filter(|(exit, _)| exit.flow.is_some());
            self.left.extend(packets.map(|(_, datagram)| datagram.len() - edge::VXLAN_OVERHEAD));
            for ((to, _), payload) in out.datagrams.iter() {
                if let NodeId::Switch(id) = to.node {
                    let at = now + self.round_trip + self.draw_jitter();
                    let position = self.way_back.partition_point(|it| it.0 <= at);
                    self.way_back.insert(position, (at, id, payload.to_vec()));
                }
            }
            while let Some((_, id, payload)) = self.way_back.pop_front_if(|(at, ..)| *at <= now) {
                let from = self.tier.owner(A).into();
                self.switch(id.index()).handle_datagram(now, from, &payload);
            }
            out = Outbox::default();
        }
    }

    fn draw_jitter(&mut self) -> Duration {
        if self.jitter.is_zero() { self.jitter } else { self.jitter.mul_f64(self.random.f64()) }
    }

    fn sum(&self, name: &str) -> u64 {
        self.switches.iter().map(|(switch, _)| counter(switch, name)).sum()
    }

    /// The packets that have been accepted or wait to be, and have not been processed.
    fn waiting(&self) -> u64 {
        self.sum("packets_total") + self.sum("waiting_packets") - self.worker.processed_packets()
    }
}

/// Which of a turn's datagrams a node would leave to the kernel as part of a run.
fn in_runs(sizes: impl Iterator<Item = usize>) -> Vec<bool> {
    let (mut in_run, mut open) = (Vec::new(), 0);
    for bytes in sizes {
        let joins = bytes <= open;
        if let (true, Some(last)) = (joins, in_run.last_mut()) {
            *last = true;
        }
        in_run.push(joins);
        open = if bytes < open { 0 } else { bytes };
    }
    in_run
}

/// The link is half idle, so it could make up for a cut in as long again.
fn recovers(mut bench: Bench, cut: Duration) {
    bench.run(ms(100), 50, true);
    let at_rest = bench.waiting();
    assert!(
        at_rest < 10.max(bench.switches.len() as u64) && bench.sum("resent_packets_total") == 0,
        "the link carries this traffic"
    );
    bench.run(cut, 50, false);
    let mut waiting = vec![bench.waiting()];
    for _ in 0..4 {
        bench.run(ms(500), 50, true);
        waiting.push(bench.waiting());
    }
    let (resent, accepted) = (bench.sum("resent_packets_total"), bench.sum("packets_total"));
    assert!(
        waiting[4] < at_rest + 90,
        "waiting, every half second: {waiting:?}; {resent} resent of {accepted} accepted"
    );
}

/// No later datagram shows the worker that one is missing, and with 200 switches it gathers acks for 64 ms.
#[test]
fn the_loss_of_the_last_datagram_before_a_lull_is_made_good_within_35_ms() {
    let mut bench = Bench::new(200, 1500, 1000, 1500 << 10);
    bench.offer_at(7, 0, PACKET_BYTES);
    bench.run(ms(1), 0, false);
    bench.run(ms(10), 0, true);
    assert_eq!(bench.waiting(), 1, "the datagram was not lost");
    bench.run(ms(24), 0, true);
    assert_eq!(bench.waiting(), 0, "the packet is still waiting");
}

#[test]
fn a_gigabit_link_with_a_queue_of_a_thousand_packets_recovers_from_a_short_cut() {
    recovers(Bench::new(3, 1500, 1000, 1500 << 10), ms(100));
}

#[test]
fn so_does_one_with_jumbo_frames() {
    recovers(Bench::new(3, 8900, 1000, 1500 << 10), ms(100));
}

#[test]
fn so_does_one_that_two_hundred_switches_share() {
    for (queue_bytes, cut) in [(1500 << 10, 100), (1500 << 10, 500), (150 << 10, 100), (150 << 10, 500)] {
        recovers(Bench::new(200, 1500, 1000, queue_bytes), ms(cut));
    }
}

/// A link with any room to spare should at least gain on what a cut has left.
fn gains_on_its_backlog(mut bench: Bench, percent: usize) {
    bench.run(ms(100), percent, true);
    assert!(bench.waiting() < 10, "the link carries this traffic");
    gains_after_a_cut(bench, percent);
}

/// With no cut at all, four seconds of traffic leave less than a twentieth of it waiting.
fn keeps_up(mut bench: Bench, percent: usize) {
    bench.run(ms(4000), percent, true);
    let (waiting, accepted) = (bench.waiting(), bench.sum("packets_total"));
    assert!(waiting < accepted / 20, "the link falls behind: {waiting} of {accepted} wait");
}

fn gains_after_a_cut(mut bench: Bench, percent: usize) {
    bench.run(ms(500), percent, false);
    let backlog = bench.waiting();
    bench.run(ms(4000), percent, true);
    assert!(
        bench.waiting() < backlog,
        "the link stays jammed: {backlog} waited, and now {}",
        bench.waiting()
    );
}

#[test]
fn so_does_a_busy_one() {
    gains_on_its_backlog(Bench::new(3, 1500, 100, 150 << 10), 85);
}

#[test]
fn so_does_a_slow_one_that_many_switches_share() {
    gains_on_its_backlog(Bench::new(200, 1500, 20, 64 << 10), 50);
}

/// A probe of the path is then six times as large as a packet.
#[test]
fn so_does_a_slow_one_with_jumbo_frames() {
    for switches in [3, 30, 200] {
        gains_on_its_backlog(Bench::new(switches, 8900, 100, 150 << 10), 50);
    }
}

#[test]
fn so_does_one_whose_queue_is_an_eighth_of_its_round_trip() {
    let mut bench = Bench::new(3, 1500, 1000, 32 << 10);
    bench.round_trip = ms(2);
    recovers(bench, ms(200));
}

/// Each packet takes two pieces, and waits at the worker for a long time.
#[test]
fn so_does_a_far_one_with_packets_that_are_split() {
    let mut bench = Bench::new(3, 1500, 100, 150 << 10);
    (bench.round_trip, bench.packet_bytes) = (ms(20), 1450);
    gains_on_its_backlog(bench, 70);
}

/// Each switch has a window of one datagram, and must not wait for a probe whenever that is lost.
#[test]
fn so_does_a_busy_one_with_a_queue_of_four_packets_that_many_switches_share() {
    gains_on_its_backlog(Bench::new(200, 1500, 100, 6 << 10), 85);
}

/// Their full queues pass for narrow paths, and pieces would take the room that they have to spare.
#[test]
fn so_do_busy_ones_that_must_soon_go_back_to_whole_packets() {
    gains_on_its_backlog(Bench::new(3, 1500, 100, 6 << 10), 85);
    gains_on_its_backlog(Bench::new(30, 1500, 20, 64 << 10), 85);
    // With jumbo frames the first 100 ms lose a few datagrams, so one look at that instant says little.
    let new_bench = || Bench::new(30, 8900, 100, 6 << 10);
    let [mut uncut, mut bench] = [new_bench(), new_bench()];
    [&mut uncut, &mut bench].into_iter().for_each(|it| it.run(ms(100), 85, true));
    let looks = (0..20).map(|_| {
        uncut.run(ms(10), 85, true);
        uncut.waiting()
    });
    assert!(looks.sum::<u64>() < 20 * 10, "the link carries this traffic");
    gains_after_a_cut(bench, 85);
}

/// Its switches are still searching their paths, so it loses a few datagrams even before the cut.
#[test]
fn so_does_a_busy_one_with_jumbo_frames_that_has_only_just_started() {
    let mut bench = Bench::new(30, 8900, 100, 32 << 10);
    bench.run(ms(100), 85, true);
    assert!(bench.waiting() < bench.switches.len() as u64, "the link carries this traffic");
    gains_after_a_cut(bench, 85);
}

// Known issue: journal/bugs/jammed-link.md
#[test]
#[should_panic(expected = "the link stays jammed")]
fn so_does_a_busy_and_slow_one_that_many_switches_share() {
    let mut bench = Bench::new(200, 1500, 20, 64 << 10);
    // Until its switches' first searches are over, it falls behind with no cut.
    bench.run(ms(30_000), 0, true);
    gains_on_its_backlog(bench, 85);
}

// Known issue: journal/bugs/jammed-link.md
#[test]
#[should_panic(expected = "the link falls behind")]
fn a_busy_and_slow_link_with_jumbo_frames_keeps_up_if_nothing_fails() {
    let mut bench = Bench::new(200, 8900, 20, 64 << 10);
    bench.run(ms(30_000), 0, true);
    keeps_up(bench, 85);
}

/// Its full queue passes for a narrow path, and the switches' searches must not take what room there was.
#[test]
fn so_does_a_slow_one_that_many_switches_fill_to_two_thirds() {
    gains_on_its_backlog(Bench::new(200, 1500, 20, 64 << 10), 65);
}

/// It stands idle while the switches wait to probe.
#[test]
fn so_does_one_with_a_queue_of_four_packets_that_many_switches_fill_to_two_thirds() {
    gains_on_its_backlog(Bench::new(200, 1500, 100, 6 << 10), 65);
}

/// With early probes its full queue passed for a narrow path.
#[test]
fn so_does_a_busy_gigabit_one_with_a_short_queue_that_few_switches_share() {
    gains_on_its_backlog(Bench::new(3, 1500, 1000, 32 << 10), 85);
}

#[test]
fn a_full_link_is_not_sent_much_more_than_it_carries() {
    let mut bench = Bench::new(3, 1500, 100, 150 << 10);
    bench.run(ms(500), 85, false);
    bench.run(ms(2000), 85, true);
    let (resent, accepted) = (bench.sum("resent_packets_total"), bench.sum("packets_total"));
    assert!(resent < accepted, "{resent} resent of {accepted} accepted");
}

// Known issue: journal/bugs/largest-datagram.md
#[test]
#[should_panic(expected = "the longest IPv4 packet was dropped")]
fn the_longest_packet_that_ipv4_allows_gets_through() {
    let mut bench = Bench::new(3, 1500, 100, 1 << 20);
    bench.offer(u16::MAX.into());
    bench.run(ms(1000), 0, true);
    assert!(!bench.left.is_empty(), "the longest IPv4 packet was dropped");
}

#[test]
fn the_longest_packet_gets_through_a_queue_that_takes_one_piece() {
    for (switches, mtu) in [(3, 1500), (3, 1280), (200, 1500), (3, 8900)] {
        let mut bench = Bench::new(switches, mtu, 100, 2 << 10);
        bench.offer(MAX_PACKET_BYTES);
        bench.run(ms(5000), 0, true);
        assert_eq!(bench.left, [MAX_PACKET_BYTES], "{switches} switches at {mtu}");
    }
}

/// This link takes a burst of 32 KiB.
#[test]
fn no_packet_is_accepted_that_a_shallow_queue_would_always_cut_short() {
    let mut bench = Bench::new(3, 1500, 100, 32 << 10);
    [9000, 64_000].into_iter().for_each(|bytes| bench.offer(bytes));
    bench.run(ms(500), 5, true);
    bench.run(ms(500), 0, true);
    assert_eq!(bench.waiting(), 0);
}

#[test]
fn nor_one_that_a_still_shallower_queue_would() {
    let mut bench = Bench::new(3, 1500, 100, 6 << 10);
    bench.offer(1000);
    bench.run(ms(500), 0, true);
    assert_eq!(bench.waiting(), 0);
    bench.offer(9000);
    bench.run(ms(5000), 0, true);
    assert_eq!(bench.waiting(), 0, "stuck behind a jumbo packet");
}

#[test]
fn a_link_that_loses_one_datagram_in_a_hundred_still_carries_its_traffic() {
    let mut bench = Bench::new(3, 1500, 1000, 1500 << 10);
    (bench.loss, bench.round_trip) = (0.01, ms(2));
    bench.run(ms(1000), 50, true);
    assert!(bench.sum("resent_packets_total") > 100);
    assert!(bench.waiting() < 500, "{} packets wait", bench.waiting());
}

/// Losses cut the window of a fast link, and then its acks are held up for a moment. Returns it a little later, idle.
fn after_losses_and_late_acks(seed: u64) -> Bench {
    let mut bench = Bench::new(3, 1500, 10_000, 1500 << 10);
    (bench.busy_switches, bench.random) = (1, fastrand::Rng::with_seed(seed));
    for (loss, round_trip, span) in [(0.3, 0, 100), (0.0, 0, 20), (0.0, 60, 70), (0.0, 0, 30)] {
        (bench.loss, bench.round_trip) = (loss, ms(round_trip));
        bench.run(ms(span), 1, true);
    }
    bench
}

/// The link could carry each burst in a millisecond.
#[test]
fn one_slow_round_trip_does_not_go_on_pacing_a_link() {
    for seed in 0..20 {
        let mut bench = after_losses_and_late_acks(seed);
        (0..500).for_each(|_| bench.offer(PACKET_BYTES));
        let took = (1..5000).find(|_| {
            bench.run(ms(1), 0, true);
            bench.waiting() == 0
        });
        assert!(took.is_some_and(|it| it < 50), "a burst took {took:?} ms, with seed {seed}");
    }
}

/// Offers some 3,000 packets a second to one switch, in bursts and of mixed sizes. Returns how long they waited, at least.
fn longest_wait(bench: &mut Bench, span: Duration, is_up: bool) -> Duration {
    let (until, mut longest) = (bench.tier.now + span, Duration::ZERO);
    let mut accepted = VecDeque::from(vec![bench.tier.now; bench.waiting() as usize]);
    while bench.tier.now < until {
        let (count, bytes) =
            if bench.random.u8(..10) == 0 { (bench.random.u8(2..12), bench.packet_bytes) } else { (2, 100) };
        for _ in 0..count {
            let (flow, less) = (bench.random.u16(..60), bench.random.usize(..40));
            bench.offer_at(0, flow, bytes - less);
            accepted.push_back(bench.tier.now);
        }
        bench.run(ms(1), 0, is_up);
        accepted.drain(..accepted.len() - bench.waiting() as usize);
        longest = longest.max(accepted.front().map_or(Duration::ZERO, |&at| bench.tier.now - at));
    }
    longest
}

/// Traffic meets a path of 1,500 bytes as a cut ends, and from then on no packet waits as long as `bound`.
fn finds_the_black_hole(new: impl Fn() -> Bench, passes_runs: bool, cut: Duration, bound: Duration) {
    for seed in 0..40 {
        let mut bench = new();
        (bench.path_mtu, bench.passes_runs) = (1500, passes_runs);
        (bench.random, bench.round_trip) = (fastrand::Rng::with_seed(seed), 3 * TURN);
        longest_wait(&mut bench, cut, false);
        let waited = longest_wait(&mut bench, ms(6000), true);
        assert!(waited < bound, "a packet waited {waited:?}, with seed {seed}");
    }
}

fn wide(packet_bytes: usize) -> Bench {
    Bench { packet_bytes, ..Bench::new(3, 8900, 10_000, 1500 << 10) }
}

#[test]
fn a_black_hole_is_soon_found_though_runs_of_large_datagrams_cross_it() {
    finds_the_black_hole(|| wide(1400), true, ms(0), ms(50));
}

#[test]
fn so_is_one_that_runs_of_pieces_cross() {
    finds_the_black_hole(|| wide(9000), true, ms(0), ms(50));
}

/// Its first round of probes is lost, so the search begins 100 ms late.
#[test]
fn so_is_one_that_a_switch_meets_as_it_starts() {
    let new = || Bench { packet_bytes: 1400, ..Bench::just_started(3, 8900, 10_000, 1500 << 10) };
    finds_the_black_hole(new, true, ms(30), ms(150));
}

/// A retransmit is put together in the turn in which its size is given up, and so arrives in pieces.
#[test]
fn so_is_one_that_a_large_retransmit_crosses_in_pieces() {
    finds_the_black_hole(|| wide(1400), false, ms(30), ms(50));
}

// Known issue: journal/bugs/slow-search.md
#[test]
#[should_panic(expected = "a packet waited")]
fn so_is_one_in_a_tier_of_two_hundred_switches() {
    finds_the_black_hole(|| Bench::new(200, 8900, 10_000, 1500 << 10), false, ms(0), ms(50));
}

// Known issue: journal/bugs/slow-search.md
#[test]
#[should_panic(expected = "a packet waited")]
fn so_is_one_on_a_far_path_with_a_short_queue() {
    for seed in 0..16 {
        let mut bench = Bench::new(3, 8900, 1000, 32 << 10);
        (bench.packet_bytes, bench.path_mtu, bench.passes_runs, bench.round_trip) =
            (9000, 1499, true, ms(10));
        bench.random = fastrand::Rng::with_seed(seed);
        let waited = longest_wait(&mut bench, ms(3000), true);
        assert!(waited < ms(50), "a packet waited {waited:?}, with seed {seed}");
    }
}

/// One switch has all the traffic, so that its datagrams are close enough to overtake each other.
fn disorderly(switches: u16, megabits: usize, queue_bytes: usize, jitter: Duration) -> Bench {
    let mut bench = Bench::new(switches, 1500, megabits, queue_bytes);
    (bench.busy_switches, bench.round_trip, bench.jitter) = (1, ms(1), jitter);
    bench
}

#[test]
fn so_does_one_that_reorders_whether_or_not_it_loses_any() {
    for switches in [3, 40, 200] {
        for (jitter, loss) in [(TURN * 4, 0.0), (ms(2), 0.0), (ms(10), 0.0), (TURN * 4, 0.01), (ms(2), 0.01)]
        {
            let mut bench = Bench { loss, ..disorderly(switches, 1000, 1500 << 10, jitter) };
            bench.run(ms(1000), 25, true);
            // With 200 switches, each loss holds traffic up for 20 ms on any path.
            let (waiting, in_50_ms) = (bench.waiting(), bench.sum("packets_total") / 20);
            assert!(
                waiting < in_50_ms,
                "{waiting} wait with {switches} switches, {jitter:?} and a loss of {loss}"
            );
        }
    }
}

#[test]
fn a_full_link_that_reorders_gains_on_its_backlog() {
    for switches in [3, 40, 200] {
        for jitter in [TURN * 4, ms(2), ms(10)] {
            let mut bench = disorderly(switches, 100, 150 << 10, jitter);
            bench.run(ms(100), 70, true);
            bench.run(ms(500), 70, false);
            let backlog = bench.waiting();
            bench.run(ms(4000), 70, true);
            let waiting = bench.waiting();
            assert!(
                waiting < backlog,
                "{backlog} waited, and now {waiting}: {switches} switches, {jitter:?}"
            );
        }
    }
}

#[test]
fn a_half_used_link_keeps_up_though_every_datagram_is_up_to_30_ms_late() {
    keeps_up(Bench { jitter: ms(30), ..Bench::new(3, 1500, 100, 150 << 10) }, 50);
}

// Known issue: journal/bugs/reordered-link.md
#[test]
#[should_panic(expected = "the link falls behind")]
fn so_does_a_lightly_used_one_with_up_to_40_ms() {
    // That is near the edge, so it depends on the order in which datagrams come.
    for seed in 0..12 {
        let mut bench = Bench { jitter: ms(40), ..Bench::new(3, 1500, 100, 150 << 10) };
        (0..seed).for_each(|_| _ = bench.random.u64(..));
        keeps_up(bench, 20);
    }
}
