//! One party's trickle of packets must not keep everybody else's new connections out.

use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_protocol::{Machine, Switch, Worker};
use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::tcp::Flags;
use ferry_wire::{Epoch, NodeId, Side, SlotId, WorkerId, edge};

use crate::tier::*;

const STEPS_PER_S: u32 = 20;
const MAX_FLOWS: u32 = 20_000;
const VIP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 1), 80);
const OTHER_VIP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 2), 80);
const BACKEND: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(172, 16, 0, 2), 80);
const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443);
const SYN: Transport =
    Transport::Tcp { flags: Flags::SYN, sequence: 1, acknowledgement: 0, window: 1000, window_scale: None };

/// One switch, and the worker that has every slot. All timeouts are the defaults.
struct Bench {
    tier: Tier,
    switch: Switch,
    worker: Worker,
}

impl Bench {
    /// The table lists two more switches, which are dead.
    fn new(max_flows: u32) -> Self {
        Self::after(&[], max_flows, "")
    }

    fn with_no_silent_switch(max_flows: u32) -> Self {
        let [_, first, second] = SWITCHES.map(|switch| Record::Forgot { switch });
        let proposed = Record::VotersProposed { switches: [SWITCHES[0]].into() };
        Self::after(&[first, second, proposed, Record::VotersAdopted], max_flows, "")
    }

    fn after(records: &[Record], max_flows: u32, vip_keys: &str) -> Self {
        let routes = ["tenants", "outside", "backends"].map(|side| ROUTE.replace("outside", side)).join("\n");
        let mut tier = Tier::new(&format!(
            "public = ['203.0.113.1']\n{routes}\n[limits]\nmax_flows_per_instance = {max_flows}
            [[vips]]\naddress = '{VIP}'\n{vip_keys}\nbackends = [{{ address = '{BACKEND}' }}]
            [[vips]]\naddress = '{OTHER_VIP}'\nbackends = [{{ address = '172.16.0.3:80' }}]"
        ));
        records.iter().for_each(|record| tier.log(record.clone()));
        let (mut switch, mut worker) =
            (Switch::new(SWITCHES[0], applicant(0), 1), Worker::new(A, applicant(0), 1, [0; 32]));
        tier.order(&mut switch, tier.table());
        tier.order(&mut worker, tier.table());
        let mut bench = Self { tier, switch, worker };
        (0..40 * STEPS_PER_S).for_each(|_| _ = bench.step(Side::Outside, []));
        bench
    }

    /// Names a successor for some slots, which starts them empty.
    fn hand(&mut self, successor: WorkerId, epoch: Epoch, slots: &[SlotId]) {
        let Self { tier, switch, worker } = self;
        tier.inherit(successor, epoch, slots);
        tier.order(switch, tier.table());
        tier.order(worker, tier.table());
        (0..STEPS_PER_S / 2).for_each(|_| _ = self.step(Side::Outside, []));
    }

    /// Sends packets from one side, and gives the side of each that leaves.
    fn step(&mut self, side: Side, packets: impl IntoIterator<Item = Vec<u8>>) -> Vec<Side> {
        let (Self { tier, switch, worker }, mut left) = (self, Vec::new());
        let sides = tier.cluster.table.config.edge.clone();
        for packet in packets {
            let mut datagram = Vec::new();
            edge::write_vxlan(&mut datagram, sides.vni(side), [2; 6], &packet);
            switch.handle_edge(tier.now, tier.now, address(1), &datagram);
        }
        let [of_switch, of_worker] = [NodeId::Switch(SWITCHES[0]), NodeId::Worker(A)].map(|it| tier.life(it));
        for _ in 0..5 {
            tier.now = tier.now + ms(1000) / STEPS_PER_S / 5;
            for (_, payload) in tier.poll(switch).datagrams.iter().filter(|(to, _)| to.0 == of_worker) {
                worker.handle_datagram(tier.now, of_switch, payload);
            }
            worker.work_off(tier.now);
            let out = tier.order(
                worker,
                Order::Lease {
                    incarnation: of_worker.incarnation,
                    asked_at: tier.now,
                    version: 0,
                    held: Default::default(),
                    clock: Default::default(),
                },
            );
            for (_, payload) in out.datagrams.iter().filter(|(to, _)| to.0 == of_switch) {
                switch.handle_datagram(tier.now, of_worker, payload);
            }
            let packets = out.egress.iter().flat_map(|(_, datagram)| edge::packets(datagram).flatten());
            // Barrier pings and refusals of UDP are ICMP.
            left.extend(packets.filter(|(_, packet)| packet[9] != 1).filter_map(|(vni, _)| sides.side(vni)));
        }
        left
    }

    fn flood(&mut self, side: Side, per_s: u32, seconds: u32, packet: impl Fn(u32) -> Vec<u8>) {
        let each = per_s / STEPS_PER_S;
        for step in 0..seconds * STEPS_PER_S {
            self.step(side, (step * each..(step + 1) * each).map(&packet));
        }
    }

    /// Of 100 new connections of an honest host, how many the tier passes on.
    fn opens(&mut self, from: Side, host: [u8; 4], to: SocketAddrV4, transport: Transport) -> usize {
        let packets = (0..100).map(|n| build(SocketAddrV4::new(host.into(), 2000 + n), to, transport));
        self.step(from, packets).into_iter().filter(|&side| side != from).count()
    }

    /// TCP by NAT, TCP to the VIP, and UDP to the other.
    fn honest(&mut self) -> [usize; 3] {
        [
            self.opens(Side::Tenants, [10, 1, 0, 1], SERVER, SYN),
            self.opens(Side::Outside, [192, 0, 2, 9], VIP, SYN),
            self.opens(Side::Outside, [192, 0, 2, 9], OTHER_VIP, Transport::Udp),
        ]
    }

    fn flows(&self) -> u64 {
        counter(&self.worker, "flows")
    }
}

fn build(source: SocketAddrV4, destination: SocketAddrV4, transport: Transport) -> Vec<u8> {
    Packet { source, destination, transport, payload: &[] }.to_vec()
}

fn far(n: u32) -> SocketAddrV4 {
    SocketAddrV4::new((0x6440_0000 + n).into(), 80)
}

/// The table and the rate are both a 400th of an instance's 8 million flows and 80,000 packets a second.
fn flooded(vips: &[SocketAddrV4], transport: Transport) -> Bench {
    let mut bench = Bench::new(MAX_FLOWS);
    bench.flood(Side::Outside, 200, 110, |n| build(far(n), vips[n as usize % vips.len()], transport));
    bench
}

#[test]
fn with_no_flood_all_connect() {
    assert_eq!(Bench::new(MAX_FLOWS).honest(), [100; 3]);
}

#[test]
fn a_slow_flood_of_forged_syns_at_a_vip_keeps_no_connection_out() {
    let mut bench = Bench::with_no_silent_switch(MAX_FLOWS);
    bench.flood(Side::Outside, 200, 110, |n| build(far(n), VIP, SYN));
    assert!(bench.flows() < u64::from(MAX_FLOWS) / 8);
    assert_eq!(bench.honest(), [100; 3]);
}

#[test]
fn beside_a_silent_switch_it_keeps_out_none_but_that_vips_tcp() {
    let mut bench = flooded(&[VIP], SYN);
    let [translated, _, udp] = bench.honest();
    assert_eq!([translated, udp, bench.opens(Side::Outside, [192, 0, 2, 9], OTHER_VIP, SYN)], [100; 3]);
}

/// The router has long left that switch, so it has the next step of none of the flood's handshakes.
#[test]
fn nor_does_it_keep_out_that() {
    assert_eq!(flooded(&[VIP], SYN).honest(), [100; 3], "the kept handshakes keep others out");
}

/// Every VIP takes UDP too, whatever its backends listen for.
#[test]
fn nor_does_one_of_udp_keep_out_any_but_that_vips_udp() {
    assert_eq!(flooded(&[VIP], Transport::Udp).honest(), [100; 3]);
    assert_eq!(flooded(&[VIP, OTHER_VIP], Transport::Udp).honest()[..2], [100; 2]);
}

/// A drain must find room for all that its instance holds.
#[test]
fn a_flood_of_syns_holds_little_room() {
    assert!(flooded(&[VIP], SYN).flows() < u64::from(MAX_FLOWS) / 8);
}

/// Syslog, say. The autoscaler lets a tier be 88% full at its highest target, and counts a VIP with no limit three times.
#[test]
fn a_one_way_service_can_fill_a_worker_until_the_autoscaler_acts() {
    for (keys, clients) in [("", MAX_FLOWS * 33 / 100), ("max_flows = 100000", MAX_FLOWS * 89 / 100)] {
        let mut bench = Bench::after(&[], MAX_FLOWS, keys);
        bench.flood(Side::Outside, 200, clients / 200, |n| build(far(n), VIP, Transport::Udp));
        assert_eq!(bench.flows(), u64::from(clients));
    }
}

#[test]
fn one_flooded_vip_has_a_third_of_the_room_and_two_have_half() {
    for (vips, share) in [(&[VIP][..], MAX_FLOWS / 3), (&[VIP, OTHER_VIP], MAX_FLOWS / 2)] {
        let flows = flooded(vips, Transport::Udp).flows();
        assert!(flows.abs_diff(share.into()) < 20, "{flows} flows at {vips:?}");
    }
}

#[test]
fn a_vip_with_under_an_eighth_of_the_room_is_not_refused_for_what_others_hold() {
    let (mut bench, host) =
        (Bench::new(MAX_FLOWS), |n: u32| SocketAddrV4::new((0x0A00_0000 + n).into(), 2000));
    bench.flood(Side::Tenants, 1000, 15, |n| build(host(n), far(n), Transport::Udp));
    bench.flood(Side::Outside, 200, 12, |n| build(far(n), VIP, Transport::Udp));
    assert_eq!(bench.flows(), 15_000 + 2400);
}

/// The worker has 1,600 of the VIP's flows in two slots, and inherits the other two. Their clients return to all four alike.
/// Also returns how many of those are taken back.
fn after_a_death() -> (Bench, u64) {
    let (ours, theirs) = SLOTS.split_at(2);
    let mut bench = Bench::after(&[], MAX_FLOWS, "max_flows = 4000");
    bench.hand(B, Epoch(10), theirs);
    bench.flood(Side::Outside, 1600, 2, |n| build(far(n), VIP, SYN));
    assert!((1500..1700).contains(&bench.flows()), "{} in {ours:?}", bench.flows());
    bench.hand(A, Epoch(11), theirs);
    let before = bench.flows();
    bench.flood(Side::Outside, 1600, 1, |n| build(far(10_000 + n), VIP, SYN));
    let taken_back = bench.flows() - before;
    (bench, taken_back)
}

// Known issue: journal/bugs/limit-after-death.md
#[test]
#[should_panic(expected = "returning clients are refused")]
fn after_a_death_a_vip_takes_back_its_clients() {
    assert_eq!(after_a_death().1, 1600, "returning clients are refused");
}

#[test]
fn after_a_death_a_vip_takes_no_more_than_its_limit() {
    let (mut bench, _) = after_a_death();
    bench.step(Side::Outside, (0..2000).map(|n| build(far(30_000 + n), VIP, SYN)));
    bench.step(Side::Outside, (0..2000).map(|n| build(far(20_000 + n), VIP, SYN)));
    assert_eq!(bench.flows(), 4000);
}

#[test]
fn a_flood_of_udp_is_refused_before_it_takes_of_the_reserve() {
    let mut bench = Bench::after(&[], MAX_FLOWS, "max_flows = 100000");
    bench.flood(Side::Outside, 200, 110, |n| build(far(n), VIP, Transport::Udp));
    assert!(bench.flows() <= u64::from(MAX_FLOWS) * 91 / 100);
}

#[test]
fn a_flood_of_udp_leaves_room_to_drain_one_instance_of_two() {
    let flows = flooded(&[VIP], Transport::Udp).flows();
    assert!(flows <= u64::from(MAX_FLOWS) / 2, "the flood holds {flows} flows");
}

/// If it did at both ends of a drain, the last slots would not fit. Here two workers have four slots, and this one has one of them.
#[test]
fn a_flood_does_not_fill_a_workers_room_again_as_its_slots_leave() {
    let mut bench = Bench::new(MAX_FLOWS);
    bench.hand(B, Epoch(10), &SLOTS[1..]);
    bench.flood(Side::Outside, 6000, 6, |n| build(far(n), VIP, Transport::Udp));
    assert_eq!(bench.flows(), u64::from(MAX_FLOWS) / 3 / 2);
}

#[test]
fn so_does_any_flood_at_a_vip_that_has_a_limit_or_takes_no_udp() {
    for (keys, held) in [("max_flows = 8000", 7800..=8100), ("protocol = 'tcp'", 0..=0)] {
        let mut bench = Bench::after(&[], MAX_FLOWS, keys);
        for clients in (0..MAX_FLOWS).step_by(20).map(|first| (first..first + 20).map(far)) {
            bench.step(Side::Outside, clients.clone().map(|client| build(client, VIP, Transport::Udp)));
            bench.step(Side::Backends, clients.map(|client| build(BACKEND, client, Transport::Udp)));
        }
        assert!(held.contains(&bench.flows()), "with {keys} the flood holds {} flows", bench.flows());
    }
}

/// A web server, say. Its host answers only one datagram in twenty, since it limits its errors.
#[test]
fn but_one_at_a_port_that_the_backend_calls_closed_does() {
    let mut bench = Bench::new(MAX_FLOWS);
    for clients in (0..MAX_FLOWS).step_by(20).map(|first| (first..first + 20).map(far)) {
        let opened =
            bench.step(Side::Outside, clients.clone().map(|client| build(client, VIP, Transport::Udp)));
        let errors = clients.take(opened.len() / 20).map(|client| {
            let (transport, payload) =
                (Transport::IcmpError { kind: 3, code: 3 }, &build(client, BACKEND, Transport::Udp));
            Packet { source: BACKEND, destination: client, transport, payload }.to_vec()
        });
        bench.step(Side::Backends, errors);
    }
    let flows = bench.flows();
    assert!(flows <= u64::from(MAX_FLOWS) / 2, "the flood holds {flows} flows");
}

fn flooded_and_answered() -> Bench {
    let mut bench = Bench::new(MAX_FLOWS);
    for clients in (0..MAX_FLOWS).step_by(20).map(|first| (first..first + 20).map(far)) {
        bench.step(Side::Outside, clients.clone().map(|client| build(client, VIP, Transport::Udp)));
        bench.step(Side::Backends, clients.map(|client| build(BACKEND, client, Transport::Udp)));
    }
    bench
}

#[test]
fn a_flood_of_udp_that_the_backend_answers_keeps_no_connection_out() {
    assert_eq!(flooded_and_answered().honest(), [100; 3], "the answered flood keeps others out");
}

#[test]
fn it_leaves_room_for_a_drain_too() {
    let flows = flooded_and_answered().flows();
    assert!(flows <= u64::from(MAX_FLOWS) / 2, "the answered flood holds {flows} flows");
}

#[test]
fn a_flood_of_whole_handshakes_keeps_out_only_that_vips_tcp() {
    let mut bench = Bench::new(MAX_FLOWS);
    let segment = |flags, sequence| Transport::Tcp {
        flags,
        sequence,
        acknowledgement: 2,
        window: 1000,
        window_scale: None,
    };
    let (syn_ack, ack) = (segment(Flags::SYN | Flags::ACK, 1), segment(Flags::ACK, 2));
    for clients in (0..MAX_FLOWS).step_by(20).map(|first| (first..first + 20).map(far)) {
        bench.step(Side::Outside, clients.clone().map(|client| build(client, VIP, SYN)));
        bench.step(Side::Backends, clients.clone().map(|client| build(BACKEND, client, syn_ack)));
        bench.step(Side::Outside, clients.map(|client| build(client, VIP, ack)));
    }
    assert_eq!(bench.honest(), [100, 0, 100]);
}

#[test]
fn one_tenant_that_scans_leaves_ports_for_the_others() {
    let scanner = SocketAddrV4::new([10, 0, 0, 66].into(), 2000);
    for transport in [SYN, Transport::Udp] {
        let mut bench = Bench::new(8_000_000);
        bench.flood(Side::Tenants, 640, 110, |n| build(scanner, far(n), transport));
        assert_eq!(bench.honest(), [100; 3]);
    }
}

#[test]
fn it_leaves_room_too_if_the_pool_is_larger_than_the_table() {
    let (mut bench, scanner) = (Bench::new(MAX_FLOWS), SocketAddrV4::new([10, 0, 0, 66].into(), 2000));
    bench.flood(Side::Tenants, 200, 110, |n| build(scanner, far(n), SYN));
    assert_eq!(bench.honest(), [100; 3]);
}
