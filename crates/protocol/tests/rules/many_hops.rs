//! A drain with the routes and traffic of `a_move_with_many_next_hops_keeps_its_bound` in `make links`, but no wall clock.
//!
//! A switch feeds A through a ring. Every echo is answered at once, nothing is lost, and nobody stalls. All that takes
//! time is the sending of A's datagrams.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use ferry_protocol::ring::{Memory, Offer, Ring};
use ferry_protocol::{Machine, Outbox, Switch, Work};
use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::datagram::Header;
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order, Progress};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::{NodeId, Side, Time, WorkerId, edge};

use crate::tier::*;
use crate::workers::*;

const NEXT_HOPS: u32 = 1000;
const FLOWS: u32 = 16_000;
const PACKET_GAP: Duration = Duration::from_micros(50);
/// A real worker sent a barrier ping every 14 to 34 µs.
const DATAGRAM_TAKES: Duration = Duration::from_micros(20);
const COALESCING_DELAY: Duration = Duration::from_micros(250);
const RING_BYTES: usize = 1 << 20;

struct Bench {
    workers: Workers,
    switch: Switch,
    began: Time,
    /// How many packets have gone in, and come out.
    sent: u32,
    arrived: u32,
    longest_delay: Duration,
    is_installed: bool,
    barrier_ping_takes: Duration,
}

fn server(number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 0).to_bits() + number % NEXT_HOPS)
}

impl Bench {
    fn new() -> Self {
        let route = |number: u32| {
            let (prefix, port) = (format!("{}/32", server(number)), (5000 + number).to_string());
            ROUTE.replace("4789", &port).replace("0.0.0.0/0", &prefix)
        };
        let (mut workers, mut switch) = (Workers::new(ROUTE), Switch::new(SWITCHES[0], applicant(0), 1));
        let routes = config(&Vec::from_iter((0..NEXT_HOPS).map(route)).join("\n"));
        workers.tier.log(Record::Configured { config: routes.into() });
        [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
        workers.of.slots = SLOTS.into();
        workers.tell_clock(A, workers.origin());

        let (tier, began) = (&workers.tier, workers.tier.now);
        tier.order(&mut switch, tier.table());
        let offer = Offer {
            identity: tier.cluster.table.identity,
            switch: tier.life(NodeId::Switch(SWITCHES[0])),
            worker: tier.owner(A).into(),
            address: address(1),
            link: 0,
            bytes: RING_BYTES,
        };
        let [packets, receipts] = [(); 2].map(|()| Memory::zeroed(Ring::words(RING_BYTES)));
        let ring = Ring { packets, receipts };
        switch.handle_ring(began, offer, ring.clone());
        workers.machine(A).handle_ring(began, offer, ring);
        workers.machine(A).read_rings(began);
        let (sent, arrived, longest_delay, is_installed) = Default::default();
        Self {
            workers,
            switch,
            began,
            sent,
            arrived,
            longest_delay,
            is_installed,
            barrier_ping_takes: DATAGRAM_TAKES,
        }
    }

    fn due_at(&self, packet: u32) -> Time {
        self.began + PACKET_GAP * packet
    }

    /// Each packet carries its number. The switch has time to spare, so it passes each on by itself.
    fn send_what_is_due(&mut self) {
        let tier = &self.workers.tier;
        while self.due_at(self.sent) <= tier.now {
            let (flow, payload, mut datagram) = (self.sent % FLOWS, &self.sent.to_be_bytes(), Vec::new());
            let source = SocketAddrV4::new([10, 0, 0, 2].into(), 2000 + flow as u16);
            let destination = SocketAddrV4::new(server(flow), 9);
            let packet = Packet { source, destination, transport: Transport::Udp, payload }.to_vec();
            edge::write_vxlan(
                &mut datagram,
                tier.cluster.table.config.edge.vni(Side::Tenants),
                [2; 6],
                &packet,
            );
            self.switch.handle_edge(tier.now, tier.now, address(1), &datagram);
            tier.poll(&mut self.switch);
            self.sent += 1;
        }
    }

    /// As the driver takes one: read the ring, poll, send, and say how long that took.
    fn turn(&mut self) {
        self.send_what_is_due();
        let began = self.workers.tier.now;
        self.workers.tell_clock(A, self.workers.origin());
        self.workers.machine(A).read_rings(began);
        self.workers.machine(A).work_off(began);
        let out = self.workers.renew(A);
        let on_barrier_pings = self.barrier_ping_takes * out.marked.len() as u32;
        let on_core =
            DATAGRAM_TAKES * (out.egress.iter().count() - out.marked.len()) as u32 + on_barrier_pings;
        let on_moves = if out.marks_for_move { on_barrier_pings } else { Duration::ZERO };
        let ended = began + on_core;
        self.workers.tier.now = ended;
        self.workers.machine(A).handle_work(Work { began, ended, on_core, on_moves, neighbours: ms(0) });
        self.deliver(A, out);
        let out = self.workers.renew(B);
        self.deliver(B, out);
        if self.arrived == self.sent {
            self.workers.tier.now = ended.max(began + COALESCING_DELAY);
        }
        self.workers.tier.now = self.workers.tier.now.max(began + DATAGRAM_TAKES);
    }

    fn deliver(&mut self, who: WorkerId, out: Outbox) {
        let (now, other) = (self.workers.tier.now, if who == A { B } else { A });
        let switch = self.workers.tier.life(NodeId::Switch(SWITCHES[0]));
        for (exit, datagram) in out.egress.iter() {
            let mut packet = edge::packets(datagram).next().unwrap().unwrap().1.to_vec();
            if exit.flow.is_some() {
                let number = u32::from_be_bytes(*packet.last_chunk().unwrap());
                self.longest_delay = self.longest_delay.max(now - self.due_at(number));
                self.arrived += 1;
                continue;
            }
            // After the IP header comes the type, and 0 is a reply.
            packet[20] = 0;
            let (key, mut answer) = (self.workers.tier.cluster.table.config.hash_key, Vec::new());
            Header::BarrierPing.write_with(&BarrierPing::answered_by(key, &packet).unwrap(), &mut answer);
            self.workers.machine(who).handle_datagram(now, switch, &answer);
        }
        for (.., message) in out.messages.iter().filter(|it| matches!(it.2, Message::Transfer { .. })) {
            self.workers.machine(other).handle_message(now, NodeId::Worker(who), message.clone());
        }
        for progress in Said::from(out).progress {
            assert!(matches!(progress, Progress::PreCopied { .. }), "{progress:?}");
            self.is_installed = true;
        }
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.workers.tier.now + span;
        while self.workers.tier.now < end {
            self.turn();
        }
    }
}

/// The longest that a packet takes after the offer. The move is never granted, so nothing is held or held for order.
fn delay_after_an_offer(barrier_ping_takes: Duration, within: Duration) -> Duration {
    let mut bench = Bench { barrier_ping_takes, ..Bench::new() };
    bench.run_for(ms(1000));
    assert!(bench.arrived == bench.sent && bench.longest_delay < ms(1), "it is behind at rest");
    let offer = bench.workers.order(A, Order::PreCopy(bench.workers.of.clone()));
    bench.deliver(A, offer);
    bench.run_for(within);
    assert!(bench.is_installed && bench.arrived == bench.sent, "it has not caught up");
    bench.longest_delay
}

#[test]
fn the_barrier_pings_of_a_thousand_next_hops_delay_no_packet_by_over_50_ms() {
    let delay = delay_after_an_offer(DATAGRAM_TAKES, ms(1000));
    assert!(delay < ms(50), "a packet waited behind the offer's markers for {delay:?}");
}

/// With 32 in every turn, barrier pings that take so long leave the packets less of the worker's time than they need.
#[test]
fn nor_do_barrier_pings_that_take_longer_than_packets() {
    let delays = [34, 60].map(|us| delay_after_an_offer(Duration::from_micros(us), ms(2000)));
    assert!(delays.iter().all(|&it| it < ms(50)), "a packet waited behind the offer's markers: {delays:?}");
}

#[test]
fn the_barrier_pings_of_an_offer_are_work_of_its_move() {
    let mut bench = Bench::new();
    bench.run_for(ms(1000));
    let offer = bench.workers.order(A, Order::PreCopy(bench.workers.of.clone()));
    assert!(!offer.marked.is_empty() && offer.marks_for_move);
}

/// A worker that seemed always to be moving something would be slow to shed, and would rest from copying for nothing.
#[test]
fn probes_are_no_work_of_a_moves() {
    let mut workers = Bench::new().workers;
    let turn = |_| {
        workers.tier.now = workers.tier.now + ms(1);
        let out = workers.renew(A);
        assert!(!out.marks_for_move);
        out.marked.len()
    };
    assert!((0..1100).map(turn).sum::<usize>() > 0);
}

/// So many next hops, of which the last few have a health check. They answer A's barrier pings at once until the last few
/// die, at this time. A's turns are so far apart. Returns how long it takes to find them all silent.
fn time_to_find_dead(
    [next_hops, checked, dying]: [u16; 3],
    turn: Duration,
    dies_after: Duration,
    mut meanwhile: impl FnMut(Duration, &mut Vec<String>) -> bool,
) -> Duration {
    let route = |number: u16| {
        let (prefix, port) = (format!("{}/32", server(number.into())), (5000 + number).to_string());
        let check = if number >= next_hops - checked { "\nhealth_check = true" } else { "" };
        ROUTE.replace("4789", &port).replace("0.0.0.0/0", &prefix) + check
    };
    let (mut workers, mut routes) = (Workers::new(ROUTE), Vec::from_iter((0..next_hops).map(route)));
    let (began, switch) = (workers.tier.now, workers.tier.life(NodeId::Switch(SWITCHES[0])));
    loop {
        let now = workers.tier.now;
        if now == began || meanwhile(now - began, &mut routes) {
            workers.tier.log(Record::Configured { config: config(&routes.join("\n")).into() });
            workers.send_table(A);
        }
        let key = workers.tier.cluster.table.config.hash_key;
        for (exit, datagram) in workers.renew(A).egress.iter() {
            if now - began < dies_after || exit.path.via.port() < 5000 + next_hops - dying {
                let mut answer = Vec::new();
                Header::BarrierPing
                    .write_with(&super::next_hops::barrier_ping_in(datagram, key), &mut answer);
                workers.machine(A).handle_datagram(now, switch, &answer);
            }
        }
        if now - began >= dies_after && workers.count(A, "silent_next_hops") == u64::from(dying) {
            return now - began - dies_after;
        }
        assert!(now - began < dies_after + ms(10_000), "they are never found");
        workers.tier.now = now + turn;
    }
}

fn assert_found_in_time(time_to_find: impl Fn(Duration) -> Duration) {
    let times = [0, 250, 500, 750].map(|phase| time_to_find(ms(2100 + phase)));
    assert!(times.iter().all(|&it| it <= ms(1500)), "a dead next hop was found late: {times:?}");
}

#[test]
fn a_health_check_finds_a_dead_next_hop_in_time_among_hundreds() {
    for counts in [[600, 2, 1], [600, 600, 1], [600, 600, 300]] {
        assert_found_in_time(|after| time_to_find_dead(counts, ms(1), after, |_, _| false));
    }
}

/// Each of 200 probes would be a millisecond late, and put off all that follow it.
#[test]
fn so_it_does_if_the_workers_turns_are_late() {
    assert_found_in_time(|after| time_to_find_dead([200, 200, 1], ms(4), after, |_, _| false));
}

#[test]
fn so_it_does_while_the_routes_change() {
    let shift = |since: Duration, routes: &mut Vec<String>| {
        let is_due = since.as_millis().is_multiple_of(100);
        routes.rotate_right(is_due.into());
        is_due
    };
    assert_found_in_time(|after| time_to_find_dead([10, 10, 1], ms(1), after, shift));
}

/// Their repeats would be more than the 4,000 a second that a worker allows itself.
#[test]
fn so_it_does_if_a_thousand_die_at_once() {
    assert_found_in_time(|after| time_to_find_dead([1000, 1000, 1000], ms(1), after, |_, _| false));
}
