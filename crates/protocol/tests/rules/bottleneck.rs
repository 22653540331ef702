//! Switches and one worker, with a link between them that has a rate and a queue, as every real one has.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_protocol::{Machine, Outbox, Switch, Worker};
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::{CoordinatorId, NodeId, Peer, Side, Time, edge};

use crate::tier::*;

const TURN: Duration = Duration::from_micros(100);
/// Ethernet, IP, UDP and the seal.
const OVERHEAD_BYTES: usize = 14 + 20 + 8 + 32;
const PACKET_BYTES: usize = 1328;

struct Bench {
    tier: Tier,
    switches: [Switch; 3],
    worker: Worker,
    /// The link to the worker drops what its queue has no room for. The way back is perfect.
    bytes_per_turn: usize,
    queue_bytes: usize,
    queue: VecDeque<(Peer, Vec<u8>)>,
    queued_bytes: usize,
    credit: usize,
    offered: usize,
    owed_bytes: usize,
}

impl Bench {
    fn new(mtu: u16, megabits: usize, queue_bytes: usize) -> Self {
        let tier = Tier::new(&format!("mtu = {mtu}\n{ROUTE}"));
        let mut switches = SWITCHES.map(|id| Switch::new(id, applicant(0), 1));
        let mut worker = Worker::new(A, applicant(0), 1, [0; 32]);
        switches.iter_mut().for_each(|switch| _ = tier.order(switch, tier.table()));
        tier.order(&mut worker, tier.table());
        let (bytes_per_turn, queue) = (megabits * 100 / 8, VecDeque::new());
        let [queued_bytes, credit, offered, owed_bytes] = [0; 4];
        let mut bench = Self {
            tier,
            switches,
            worker,
            bytes_per_turn,
            queue_bytes,
            queue,
            queued_bytes,
            credit,
            offered,
            owed_bytes,
        };
        bench.run(ms(1000), 0, true);
        bench
    }

    /// The switches take turns, and there are 60 flows.
    fn offer(&mut self, bytes: usize) {
        self.offered += 1;
        let source = std::net::SocketAddrV4::new([10, 0, 0, 1].into(), 1000 + (self.offered % 60) as u16);
        let (destination, payload) = ("192.0.2.1:443".parse().unwrap(), &vec![0; bytes - 28]);
        let (packet, mut datagram) =
            (Packet { source, destination, transport: Transport::Udp, payload }, Vec::new());
        let vni = self.tier.ledger.table.config.edge.vni(Side::Tenants);
        edge::write_vxlan(&mut datagram, vni, [2; 6], &packet.to_vec());
        self.switches[self.offered % 3].handle_edge(self.tier.now, self.tier.now, address(1), &datagram);
    }

    /// With traffic of so many percent of the link's rate.
    fn run(&mut self, span: Duration, percent: usize, is_up: bool) {
        let (until, mut out): (Time, _) = (self.tier.now + span, Outbox::default());
        while self.tier.now < until {
            self.tier.now = self.tier.now + TURN;
            let now = self.tier.now;
            self.owed_bytes += self.bytes_per_turn * percent / 100;
            while self.owed_bytes >= PACKET_BYTES {
                self.owed_bytes -= PACKET_BYTES;
                self.offer(PACKET_BYTES);
            }
            for (id, switch) in SWITCHES.into_iter().zip(&mut self.switches) {
                switch.poll(now, &mut out);
                for ((to, _), payload) in out.datagrams.iter() {
                    let bytes = OVERHEAD_BYTES + payload.len();
                    if is_up && to.node == NodeId::Worker(A) && self.queued_bytes + bytes <= self.queue_bytes
                    {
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
                self.worker.handle_datagram(now, from, &payload);
            }
            // The leader's renewals come by another way, so the lease has no part in this.
            if now.as_nanos().is_multiple_of(100_000_000) {
                let lease =
                    Order::Lease { incarnation: self.tier.owner(A).incarnation, asked_at: now, version: 0 };
                let message = Message::Order(self.tier.ledger.table.identity, lease);
                self.worker.handle_message(now, NodeId::Coordinator(CoordinatorId(0)), message);
            }
            self.worker.work_off(now);
            self.worker.poll(now, &mut out);
            for ((to, _), payload) in out.datagrams.iter() {
                if let NodeId::Switch(id) = to.node {
                    self.switches[id.index()].handle_datagram(now, self.tier.owner(A).into(), payload);
                }
            }
            out = Outbox::default();
        }
    }

    fn sum(&self, name: &str) -> u64 {
        self.switches.iter().map(|switch| counter(switch, name)).sum()
    }

    /// The packets that have been accepted, and not processed.
    fn waiting(&self) -> u64 {
        self.sum("packets_total") - self.worker.processed_packets()
    }
}

/// The link is half idle, so it could make up for a cut in as long again.
fn recovers(mtu: u16, megabits: usize, queue_bytes: usize, cut: Duration) {
    let mut bench = Bench::new(mtu, megabits, queue_bytes);
    bench.run(ms(100), 50, true);
    assert!(bench.waiting() < 10 && bench.sum("resent_packets_total") == 0, "the link carries this traffic");
    bench.run(cut, 50, false);
    let mut waiting = vec![bench.waiting()];
    for _ in 0..4 {
        bench.run(ms(500), 50, true);
        waiting.push(bench.waiting());
    }
    let (resent, accepted) = (bench.sum("resent_packets_total"), bench.sum("packets_total"));
    assert!(
        waiting[4] < 100,
        "waiting, every half second: {waiting:?}; {resent} resent of {accepted} accepted"
    );
}

#[test]
fn a_gigabit_link_with_a_queue_of_a_thousand_packets_recovers_from_a_short_cut() {
    recovers(1500, 1000, 1500 << 10, ms(100));
}

#[test]
fn so_does_one_with_jumbo_frames() {
    recovers(8900, 1000, 1500 << 10, ms(100));
}
