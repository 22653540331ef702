//! The egress on a link that has a rate, with a clock that the test moves.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;

use ferry_protocol::{Charge, Exit};
use ferry_wire::NodeId;
use ferry_wire::message::Message;

use super::*;
use crate::sys::{LinkAddress, Neighbour, Progress, Sent};

const TURN: Duration = Duration::from_millis(1);
const PACKET_BYTES: usize = 1000;
/// How many packets the link carries in a turn, and so one percent of its rate is one of them.
const LINK_PACKETS: usize = 100;
const SOCKET_PACKETS: usize = 128;
/// In place of a packet's number.
const NO_PACKET: u32 = u32::MAX;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Default)]
struct Host {
    now: Cell<Time>,
    /// How long the thread stops after its next call.
    freeze: Cell<Duration>,
    descriptors: Cell<usize>,
    lends: Cell<bool>,
    /// The device's queue: each packet's socket and number.
    device: RefCell<VecDeque<(usize, u32)>>,
    /// How many of those each socket has.
    queued: RefCell<Vec<usize>>,
    /// Whether they wait for a link address instead.
    lacks_address: Cell<bool>,
    /// The sockets that have a timestamp to read.
    timestamps: RefCell<BTreeSet<usize>>,
}

impl Progress for (&Host, usize) {
    fn is_drained(&self) -> bool {
        self.0.queued.borrow()[self.1] == 0
    }

    fn take_timestamps(&self) -> bool {
        self.0.timestamps.borrow_mut().remove(&self.1)
    }
}

struct Fake(Rc<Host>, usize, Neighbour);

impl Fake {
    fn new(host: &Rc<Host>) -> Self {
        host.queued.borrow_mut().push(0);
        Self(host.clone(), host.queued.borrow().len() - 1, Neighbour::Known)
    }
}

impl Socket for Fake {
    fn open_another(&self) -> Option<Self> {
        self.0.descriptors.set(self.0.descriptors.get().checked_sub(1)?);
        Some(Self::new(&self.0))
    }

    fn lend_another(&self) -> Option<Self> {
        let Self(host, number, _) = self.0.lends.get().then(|| Self::new(&self.0))?;
        Some(Self(host, number, Neighbour::Unknown))
    }

    fn link_address(&self, _: SocketAddr) -> LinkAddress {
        match self.0.lacks_address.get() {
            false => LinkAddress::Known,
            true if self.0.device.borrow().is_empty() => LinkAddress::Missing,
            true => LinkAddress::Sought,
        }
    }

    fn solicit(&mut self, _: SocketAddr) -> bool {
        self.0.queued.borrow_mut()[self.1] += 1;
        self.0.device.borrow_mut().push_back((self.1, NO_PACKET));
        true
    }

    fn knows_neighbour(&self) -> bool {
        self.2 == Neighbour::Known
    }

    fn offer<'a>(
        &mut self,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
        may_send: &dyn Fn() -> bool,
        _: &mut UdpCounts,
    ) -> Vec<usize> {
        let (Self(host, socket, neighbour), datagrams) = (self, Vec::from_iter(datagrams));
        let send = |datagram: &Outgoing, asks_for_timestamp: bool| {
            let queued = &mut host.queued.borrow_mut()[*socket];
            if *queued == SOCKET_PACKETS || !may_send() {
                return Sent::Refused;
            }
            *queued += 1;
            let number = u32::from_be_bytes(*datagram.parts[1].first_chunk().unwrap());
            host.device.borrow_mut().push_back((*socket, number));
            if asks_for_timestamp && !host.lacks_address.get() {
                host.timestamps.borrow_mut().insert(*socket);
            }
            Sent::Taken
        };
        let is_taken = |datagram: &&Outgoing| match neighbour {
            Neighbour::Known => matches!(send(datagram, false), Sent::Taken),
            _ => neighbour.try_first(&(&**host, *socket), || send(datagram, true)),
        };
        let taken = datagrams.iter().take_while(is_taken).count();
        host.now.set(host.now.get() + host.freeze.take());
        (taken..datagrams.len()).collect()
    }

    fn take_failed(&mut self) -> Vec<usize> {
        Vec::new()
    }

    fn queued_bytes(&self) -> usize {
        self.0.queued.borrow()[self.1] * PACKET_BYTES
    }

    fn doubt_neighbour(&mut self) {
        self.2.doubt();
    }

    fn forget_first(&mut self) {
        self.2.forget_first();
    }

    fn awaits_neighbour(&self) -> bool {
        self.2.is_awaited()
    }
}

/// What the egress last said of its barrier pings, how many packets it has said were sent and were dropped, and the longest
/// wait for the link that it has told of.
#[derive(Default)]
struct Told(Option<[bool; 2]>, [usize; 2], Duration);

impl Machine for Told {
    fn handle_message(&mut self, _: Time, _: NodeId, _: Message) {}

    fn handle_sent(&mut self, charges: &[Charge]) {
        self.1[0] += charges.len();
    }

    fn handle_unsent(&mut self, charges: &[Charge], _: &'static str) {
        self.1[1] += charges.len();
    }

    fn handle_wait_for_link(&mut self, _: Time, _: SocketAddr, waited: Duration) {
        self.2 = self.2.max(waited);
    }

    fn handle_unsent_barrier_pings(&mut self, _: EgressPath, queued_since: Time, on_host_since: Time) {
        self.0 = Some([queued_since, on_host_since].map(|since| since < Time::NEVER));
    }

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::NEVER
    }

    fn counters(&self) -> Vec<Counter> {
        Vec::new()
    }
}

struct Bench {
    host: Rc<Host>,
    egress: Egress<Fake>,
    out: Outbox,
    told: Told,
    link_packets: usize,
    /// Packets take these source ports in turn.
    ports: &'static [u8],
    /// Each packet's port and time.
    given: Vec<(u8, Time)>,
    arrived: usize,
    /// The last packet to arrive from each port.
    last: BTreeMap<u8, u32>,
    last_delay: Duration,
    /// Which packets are the tier's own, by their numbers, and how many of those have arrived.
    is_urgent: fn(usize) -> bool,
    urgent_arrived: usize,
}

fn path(port: u8) -> EgressPath {
    EgressPath { via: SocketAddr::from(([192, 0, 2, 1], 4789)), port }
}

impl Bench {
    fn new(ports: &'static [u8]) -> Self {
        let host = Rc::new(Host { descriptors: Cell::new(usize::MAX), ..Host::default() });
        let egress = Egress::new((0..SOURCE_PORTS).map(|_| Fake::new(&host)).collect(), Box::new(|| false));
        let out = Outbox { leased_until: Time::NEVER, ..Outbox::default() };
        let (told, given, arrived, last, last_delay) = Default::default();
        Self {
            host,
            egress,
            out,
            told,
            link_packets: LINK_PACKETS,
            ports,
            given,
            arrived,
            last,
            last_delay,
            is_urgent: |_| false,
            urgent_arrived: 0,
        }
    }

    fn give(&mut self, packets: usize) -> &mut Self {
        for number in self.given.len()..self.given.len() + packets {
            let port = self.ports[number % self.ports.len()];
            self.out.charges.push(Charge::default());
            self.given.push((port, self.host.now.get()));
            self.out.egress.push(
                Exit { path: path(port), flow: None, charges: 1, is_urgent: (self.is_urgent)(number) },
                |bytes| {
                    bytes.extend((number as u32).to_be_bytes());
                    bytes.extend([0; PACKET_BYTES - 4]);
                },
            );
        }
        self
    }

    /// The kernel tells of some lost link address four times a second, as it does beside a dozen dead next hops.
    fn keep_losing_neighbours(&mut self) {
        let mut turns = (0..250).cycle();
        self.egress.has_lost_a_neighbour = Box::new(move || turns.next() == Some(1));
    }

    fn mark(&mut self) -> &mut Self {
        self.out.marked.push(path(0));
        self
    }

    /// The link goes on, and the worker does not.
    fn stall(&mut self, span: Duration) -> &mut Self {
        for _ in 0..span.as_millis() as usize * self.link_packets {
            let Some((socket, number)) = self.host.device.borrow_mut().pop_front() else { break };
            self.host.queued.borrow_mut()[socket] -= 1;
            if number == NO_PACKET {
                continue;
            }
            self.urgent_arrived += usize::from((self.is_urgent)(number as usize));
            let (port, given_at) = self.given[number as usize];
            assert!(self.last.insert(port, number) < Some(number), "out of order");
            (self.arrived, self.last_delay) = (self.arrived + 1, self.host.now.get() - given_at);
        }
        self.host.now.set(self.host.now.get() + span);
        self
    }

    /// With traffic of so many percent of the link's rate.
    fn run(&mut self, span: Duration, percent: usize) -> &mut Self {
        for _ in 0..span.as_millis() {
            self.give(percent);
            self.egress.send(&self.out, &mut self.told, || self.host.now.get());
            self.out.clear_egress();
            self.stall(TURN);
        }
        self
    }

    /// What a switch has kept for so long comes in a twelfth of that, beside the traffic.
    fn backlog(&mut self, span: Duration, percent: usize) -> &mut Self {
        self.run(span / 12, percent * 13)
    }

    #[track_caller]
    fn loses_nothing(&mut self) {
        self.run(ms(5000), 0);
        assert_eq!((self.egress.dropped, self.arrived), (0, self.given.len()));
    }
}

#[test]
fn what_holds_have_gathered_is_not_dropped_by_a_link_with_room() {
    let mut bench = Bench::new(&[0]);
    for _ in 0..30 {
        bench.run(ms(40), 0).give(40 * 85).run(ms(100), 85);
    }
    bench.loses_nothing();
}

#[test]
fn nor_is_the_backlog_of_a_stall_whenever_it_comes() {
    for (stall, percent) in [(100, 50), (1000, 30), (1000, 85), (4800, 30)] {
        for phase in [0, 100, 200, 240].map(ms) {
            let mut bench = Bench::new(&[0, 1, 2, 3]);
            bench.run(phase, percent).stall(ms(stall)).backlog(ms(stall), percent).run(ms(2000), percent);
            bench.loses_nothing();
        }
    }
}

#[test]
fn nor_is_a_switchs_backlog_that_comes_while_another_is_worked_off() {
    let mut bench = Bench::new(&[0]);
    bench.stall(ms(2000)).backlog(ms(2000), 60).run(ms(400), 60);
    bench.run(ms(600), 0).backlog(ms(600), 60).run(ms(2000), 60).loses_nothing();
}

#[test]
fn nor_is_a_heavy_paths_while_lighter_ones_take_their_part_of_the_link() {
    let mut bench = Bench::new(&[0, 1, 0, 2, 3]);
    bench.stall(ms(1500)).backlog(ms(1500), 80).run(ms(4000), 80).loses_nothing();
}

#[test]
fn nor_is_what_piles_up_behind_a_worker_that_stalls_again_and_again() {
    let mut bench = Bench::new(&[0]);
    for _ in 0..12 {
        bench.stall(ms(200)).give(200 * 60).run(ms(200), 60);
    }
    bench.loses_nothing();
}

#[test]
fn a_link_that_is_full_soon_keeps_a_short_queue_and_later_takes_bursts_again() {
    for percent in [100, 105, 300] {
        let mut bench = Bench::new(&[0]);
        bench.give(10_000).run(ms(1300), percent);
        assert!(bench.egress.dropped > 0 && bench.last_delay < ms(25), "{percent}: {:?}", bench.last_delay);
        let dropped = bench.run(ms(1500), 50).egress.dropped;
        assert_eq!(bench.give(10_000).run(ms(500), 50).egress.dropped, dropped);
    }
}

#[test]
fn the_worker_is_told_how_long_packets_wait_for_a_link_in_its_own_queue_or_the_kernels() {
    assert_eq!(Bench::new(&[0]).run(ms(500), 90).told.2, Duration::ZERO);
    let mut bench = Bench::new(&[1]);
    let delay = bench.run(ms(800), 200).last_delay;
    assert!(
        delay > ms(350) && delay.abs_diff(bench.told.2) < ms(20),
        "{delay:?}, told as {:?}",
        bench.told.2
    );
    let mut bench = Bench::new(&[0]);
    bench.link_packets = 1;
    bench.give(40).mark().run(ms(100), 0);
    assert!(bench.told.2.abs_diff(ms(40)) < ms(3), "{:?}", bench.told.2);
}

// Known issue: journal/bugs/slow-to-drop.md
#[test]
#[should_panic(expected = "a full link's packets waited")]
fn a_link_that_has_just_become_full_keeps_a_short_queue_too() {
    let delay = Bench::new(&[0]).run(ms(500), 200).last_delay;
    assert!(delay < ms(25), "a full link's packets waited for {delay:?}");
}

/// It gets a fifth too much, but for 50 ms in each second.
// Known issue: journal/bugs/slow-to-drop.md
#[test]
#[should_panic(expected = "a full link's packets waited")]
fn and_so_does_one_whose_traffic_pauses_now_and_then() {
    let mut bench = Bench::new(&[0]);
    for _ in 0..3 {
        bench.run(ms(800), 120).run(ms(50), 0).run(ms(150), 120);
    }
    assert!(bench.last_delay < ms(25), "a full link's packets waited for {:?}", bench.last_delay);
}

/// This worker needs half of the link, and another's backlog takes three quarters for half a second. All that this one
/// sees meanwhile is what it would if the link had just become full, at twice its rate.
#[test]
fn fresh_packets_are_not_dropped_behind_another_workers_backlog() {
    let mut bench = Bench::new(&[0]);
    bench.link_packets = LINK_PACKETS / 4;
    bench.run(ms(500), 50).link_packets = LINK_PACKETS;
    bench.run(ms(2000), 50).loses_nothing();
}

#[test]
fn nor_is_a_backlog_that_comes_soon_after_another() {
    for phase in [0, 100, 200].map(ms) {
        let mut bench = Bench::new(&[0]);
        bench.run(phase, 30);
        for _ in 0..2 {
            bench.run(ms(400), 300).run(ms(500), 30);
        }
        bench.loses_nothing();
    }
}

/// Each call takes a millisecond here.
#[test]
fn the_time_of_barrier_pings_is_told_from_that_of_packets() {
    let time_on_barrier_pings = |packets: usize, barrier_pings: usize| {
        let mut bench = Bench::new(&[0]);
        bench.host.freeze.set(ms(1));
        (0..barrier_pings).for_each(|_| _ = bench.mark());
        bench.run(TURN, packets + barrier_pings).egress.on_barrier_pings()
    };
    assert_eq!(
        [time_on_barrier_pings(4, 0), time_on_barrier_pings(0, 1), time_on_barrier_pings(3, 1)],
        [ms(0), ms(1), ms(1) / 4]
    );
}

#[test]
fn a_queue_is_bounded_in_time_and_in_size() {
    let mut bench = Bench::new(&[0]);
    bench.link_packets = 1;
    assert_eq!(bench.give(10_000).run(ms(4900), 0).egress.dropped, 0);
    assert!(bench.run(ms(400), 0).egress.dropped > 0);
    assert!(Bench::new(&[0]).give(MOST_BYTES / PACKET_BYTES + 1000).run(ms(30), 0).egress.dropped > 0);
}

#[test]
fn paths_that_get_no_socket_of_their_own_lose_nothing() {
    let mut bench = Bench::new(&[0, 1, 2, 3]);
    bench.host.descriptors.set(1);
    bench.give(10_000).run(ms(10), 50).host.descriptors.set(100);
    bench.run(ms(100), 50).loses_nothing();
}

/// A has a packet for each of four paths. It freezes after the first call, for longer than its lease.
fn woken() -> Bench {
    let mut bench = Bench::new(&[0, 1, 2, 3]);
    bench.out.leased_until = Time::ZERO + ms(2000);
    bench.host.freeze.set(ms(4000));
    assert_eq!(bench.give(4).run(ms(10), 0).arrived, 1);
    bench
}

#[test]
fn a_worker_that_wakes_with_no_lease_sends_nothing_more_of_that_life() {
    let mut bench = woken();
    bench.egress.end_life();
    bench.out.leased_until = Time::NEVER;
    assert_eq!(bench.run(ms(10), 0).arrived, 1);
}

#[test]
fn a_lease_that_lapses_and_returns_loses_no_packet() {
    let mut bench = woken();
    bench.give(60_000).run(ms(10_000), 0).out.leased_until = Time::NEVER;
    bench.loses_nothing();
}

#[test]
fn a_barrier_ping_is_reported_until_it_has_left_the_queue_and_the_kernel() {
    let mut bench = Bench::new(&[0]);
    assert_eq!(bench.give(1000).mark().run(ms(5), 50).told.0, Some([true, true]));
    while bench.run(TURN, 50).told.0 == Some([true, true]) {}
    assert_eq!(bench.told.0, Some([false, true]));
    assert_eq!(bench.run(ms(3), 50).told.0, Some([false, false]));
}

#[test]
fn what_a_full_link_drops_does_not_count_as_having_left_the_kernel() {
    let mut bench = Bench::new(&[0]);
    bench.run(ms(1300), 200).link_packets = 1;
    assert_eq!(bench.run(ms(30), 200).mark().run(ms(100), 200).told.0, Some([false, true]));
    assert_eq!(bench.run(ms(100), 200).told.0, Some([false, false]));
}

#[test]
fn a_next_hop_beside_dead_ones_still_gets_all_that_its_link_can_carry() {
    let mut bench = Bench::new(&[0]);
    bench.keep_losing_neighbours();
    bench.run(ms(8000), 90);
    assert!(bench.last_delay < ms(10), "packets wait for {:?}", bench.last_delay);
    bench.loses_nothing();
}

#[test]
fn and_its_full_link_keeps_a_short_queue() {
    let mut bench = Bench::new(&[0, 1, 2, 3]);
    bench.keep_losing_neighbours();
    bench.run(ms(2000), 150);
    assert!(bench.last_delay < ms(40), "packets wait for {:?}", bench.last_delay);
}

/// How many of 100 packets the kernel is given while it looks for their next hop's link address.
fn given_during_arp(descriptors: usize) -> usize {
    let mut bench = Bench::new(&[0]);
    bench.host.descriptors.set(descriptors);
    bench.keep_losing_neighbours();
    bench.run(TURN, 1).link_packets = 0;
    bench.host.lacks_address.set(true);
    bench.run(ms(100), 1).host.device.borrow().len()
}

#[test]
fn only_one_packet_waits_in_the_kernel_for_arp() {
    assert_eq!(given_during_arp(1), 1);
}

#[test]
fn so_it_is_for_a_path_with_no_socket_of_its_own() {
    assert_eq!(given_during_arp(0), 1, "the kernel may drop them");
}

/// Another sender's queue delays each packet by up to 20 ms.
#[test]
fn notices_about_other_neighbours_do_not_starve_a_path_on_a_shared_link() {
    for every in [250, 10] {
        let (mut bench, mut turns) = (Bench::new(&[0]), (0..every).cycle());
        bench.egress.has_lost_a_neighbour = Box::new(move || turns.next() == Some(1));
        for turn in 1..=8000 {
            bench.link_packets = if turn % 20 == 0 { LINK_PACKETS } else { 0 };
            bench.run(TURN, 1);
        }
        assert_eq!(bench.egress.dropped, 0, "starved by a notice every {every} ms");
    }
}

#[test]
fn nor_do_they_take_any_of_a_links_rate() {
    let mut bench = Bench::new(&[0]);
    bench.egress.has_lost_a_neighbour = Box::new(|| true);
    assert_eq!(bench.run(ms(1000), 100).arrived, 1000 * LINK_PACKETS);
}

/// Ten packets wait for ARP, the first of them in the kernel too.
fn awaiting_arp() -> Bench {
    let (mut bench, mut has_lost) = (Bench::new(&[0]), true);
    bench.egress.has_lost_a_neighbour = Box::new(move || std::mem::take(&mut has_lost));
    bench.link_packets = 0;
    bench.host.lacks_address.set(true);
    bench.run(ms(10), 1);
    bench
}

fn answer_arp(bench: &mut Bench) -> &mut Bench {
    bench.link_packets = LINK_PACKETS;
    bench.host.lacks_address.set(false);
    bench.host.timestamps.borrow_mut().extend(bench.host.device.borrow().iter().map(|&(socket, _)| socket));
    bench
}

#[test]
fn a_packet_that_the_kernel_discards_for_want_of_an_address_is_sent_again_and_leaves_once() {
    let mut bench = awaiting_arp();
    for _ in 0..3 {
        // The kernel's notice of this comes later than its discarding, and here never.
        assert!(matches!(bench.host.device.take().make_contiguous(), [(_, 0)]));
        bench.host.queued.borrow_mut().fill(0);
        bench.run(ms(10), 1);
    }
    answer_arp(&mut bench).loses_nothing();
}

#[test]
fn so_it_is_on_a_borrowed_socket_which_is_then_given_back() {
    let mut bench = Bench::new(&[0]);
    bench.host.descriptors.set(0);
    [&bench.host.lends, &bench.host.lacks_address].into_iter().for_each(|it| it.set(true));
    bench.link_packets = 0;
    assert!(matches!(bench.run(ms(2000), 1).host.device.take().make_contiguous(), [(_, 0)]));
    bench.host.queued.borrow_mut().fill(0);
    answer_arp(bench.run(ms(10), 1)).run(ms(100), 1).loses_nothing();
    assert!(bench.egress.paths[&path(0)].socket.is_none());
}

#[test]
fn so_it_is_with_no_socket_left_to_borrow() {
    let mut bench = Bench::new(&[0]);
    bench.host.descriptors.set(0);
    bench.host.lacks_address.set(true);
    bench.link_packets = 0;
    bench.run(ms(2000), 1).host.device.take();
    bench.host.queued.borrow_mut().fill(0);
    answer_arp(bench.run(ms(10), 1)).run(ms(100), 1).run(ms(5000), 0);
    assert_eq!(bench.egress.dropped, 0);
    assert_eq!(bench.arrived, bench.given.len(), "the discarded packet was not sent again");
}

#[test]
fn the_departure_of_a_packet_that_the_worker_has_dropped_is_not_taken_for_the_next_ones() {
    let drops: [fn(&mut Bench); 2] = [|bench| bench.egress.end_life(), |bench| _ = bench.run(ms(7000), 0)];
    for drop_all in drops {
        let mut bench = awaiting_arp();
        drop_all(&mut bench);
        assert_eq!(answer_arp(&mut bench).give(5).run(ms(10), 0).arrived, 1 + 5);
    }
}

#[test]
fn a_full_link_bills_what_it_carries_and_counts_the_rest_as_dropped() {
    let mut bench = Bench::new(&[0]);
    bench.run(ms(3000), 200).run(ms(1000), 0);
    let [sent, dropped] = bench.told.1;
    assert!(dropped > 0);
    assert_eq!([sent, sent + dropped], [bench.arrived, bench.given.len()]);
}

#[test]
fn a_full_link_drops_none_of_the_tiers_own_packets_and_still_keeps_its_queue_short() {
    let mut bench = Bench { is_urgent: |number| number % 10 == 0, ..Bench::new(&[0]) };
    assert!(bench.run(ms(4000), 200).last_delay < ms(25) && bench.egress.dropped > 0);
    bench.run(ms(100), 0);
    assert_eq!(bench.urgent_arrived, bench.given.len() / 10);
}

#[test]
fn if_those_alone_are_too_many_it_keeps_none_for_over_five_seconds() {
    let mut bench = Bench { is_urgent: |_| true, ..Bench::new(&[0]) };
    bench.link_packets = 1;
    assert!(bench.run(ms(8000), 4).last_delay < ms(5200) && bench.egress.dropped > 0);
}

#[test]
fn a_datagram_that_the_kernel_will_not_send_is_not_billed() {
    let next_hop = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (mut egress, mut told) = (Egress::bind([127, 0, 0, 1].into()).unwrap(), Told::default());
    let mut out = Outbox { leased_until: Time::NEVER, ..Outbox::default() };
    let path = EgressPath { via: next_hop.local_addr().unwrap(), port: 0 };
    for (bytes, charges) in [(100, 1), (70_000, 2), (100, 4)] {
        out.egress
            .push(Exit { path, flow: None, charges, is_urgent: false }, |out| out.extend(vec![0; bytes]));
        out.charges.extend(vec![Charge::default(); charges.into()]);
    }
    // The first may have to wait for the link address.
    for turn in 0..1000 {
        egress.send(&out, &mut told, || Time::ZERO + TURN * turn);
        out.clear_egress();
    }
    assert_eq!(told.1, [5, 2]);
}
