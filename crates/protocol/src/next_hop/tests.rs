//! What leaves a worker, and when: edge bundles, pings, and packets whose next hop is silent.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::log::Move;
use ferry_wire::message::Order;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::{icmp, ipv4};
use ferry_wire::table::{Applicant, Member, RoutingTable};
use ferry_wire::{
    Config, ConfigFile, CoordinatorId, Epoch, Incarnation, InstanceId, NodeId, Owner, Side, SlotId, Time,
    WorkerId, edge,
};

use super::egress::Egress;
use crate::Outbox;
use crate::membership::Membership;

const ME: Owner = Owner { worker: WorkerId::new(InstanceId(0), 0), incarnation: Incarnation(1) };
const ROUTE: &str = "[[edge.routes]]
    side = 'outside'\nprefix = '0.0.0.0/0'\nvia = ['127.0.0.1:4789']\nmac = '02:00:00:00:00:01'\nbundled = true";
/// They fill one bundle, and part of the next.
const PACKETS: [u8; 3] = [1, 2, 3];

fn at(us: u64) -> Time {
    Time::ZERO + Duration::from_micros(us)
}

fn config(routes: &str) -> Config {
    toml::from_str::<ConfigFile>(routes).unwrap().resolve([1, 2]).unwrap()
}

fn egress(routes: &str, payload_bytes: usize) -> Egress {
    Egress::new(&config(routes), payload_bytes)
}

fn membership() -> Membership {
    let address = ([127, 0, 0, 1], 1).into();
    let applicant = Applicant { nonce: 0, process: 0, address, threads: 1, formats: ferry_flows::FORMATS };
    let mut membership = Membership::new(NodeId::Worker(ME.worker), applicant, 1);
    let mut table = RoutingTable::new(0, config("slots = 4"));
    table.members.insert(NodeId::Worker(ME.worker), Member { incarnation: ME.incarnation, applicant });
    membership.handle_order(Time::ZERO, CoordinatorId(0), table.identity, Order::RoutingTable(table.into()));
    membership
}

/// It has the packets, and is in a pass that must end by 1,000 µs.
fn in_a_pass() -> Egress {
    let mut egress = egress(ROUTE, 1400);
    flush(&mut egress, at(0));
    PACKETS.into_iter().for_each(|number| send(&mut egress, SlotId(0), &[number; 600]));
    egress.wait_for_pass(Some(at(1000)));
    assert_eq!(flush(&mut egress, at(1)), (vec![], at(1000)));
    egress
}

fn send(egress: &mut Egress, slot: SlotId, payload: &[u8]) {
    let [source, destination] = ["10.0.0.1:1000", "192.0.2.1:443"].map(|it| it.parse().unwrap());
    let packet = Packet { source, destination, transport: Transport::Udp, payload };
    egress.send(Side::Outside.into(), slot, &packet.to_vec()).unwrap();
}

/// Gives those of the [`PACKETS`] that leave, and when to flush again.
fn flush(egress: &mut Egress, now: Time) -> (Vec<u8>, Time) {
    let (mut membership, mut out) = (membership(), Outbox::default());
    let wake = egress.flush(now, Duration::ZERO, ME, &mut membership, &mut out, &mut 0);
    let packets = out.egress.iter().flat_map(|(_, bundle)| edge::packets(bundle));
    (packets.filter_map(|it| it.unwrap().1.get(600).copied()).collect(), wake)
}

#[test]
fn bundles_leave_when_their_pass_ends_or_has_taken_too_long() {
    for (until, now) in [(None, at(2)), (Some(at(2000)), at(1000))] {
        let mut egress = in_a_pass();
        egress.wait_for_pass(until);
        assert_eq!(flush(&mut egress, now).0, PACKETS);
    }
}

#[test]
fn no_bundle_waits_for_its_pass_once_a_barrier_ping_is_behind_it() {
    let mut egress = in_a_pass();
    egress.next_hops.watch(&Move { epoch: Epoch(2), source: ME, destination: ME, slots: vec![SlotId(0)] });
    // The pass would be over if no other path had a bundle filling.
    (1..64).for_each(|slot| send(&mut egress, SlotId(slot), &[]));
    assert_eq!(flush(&mut egress, at(500)).0, PACKETS);
}

fn hop(number: u8) -> SocketAddr {
    ([127, 0, 0, number], 4789).into()
}

fn checked_route() -> String {
    let via = "'127.0.0.1:4789', '127.0.0.2:4789', '127.0.0.3:4789'";
    ROUTE.replace("'127.0.0.1:4789'", via).replace("bundled", "health_check")
}

/// Runs for these seconds. `answers` is given each ping's next hop and datagram.
fn ping(egress: &mut Egress, seconds: Range<u64>, answers: impl Fn(SocketAddr, &[u8]) -> bool) {
    for now in (seconds.start * 1000..seconds.end * 1000).map(|ms| at(ms * 1000)) {
        ping_at(egress, now, &answers);
    }
}

fn ping_at(egress: &mut Egress, now: Time, answers: impl Fn(SocketAddr, &[u8]) -> bool) {
    let (mut membership, mut out) = (membership(), Outbox::default());
    egress.flush(now, Duration::ZERO, ME, &mut membership, &mut out, &mut 0);
    for (_, datagram) in out.egress.iter().filter(|(exit, datagram)| answers(exit.path.via, datagram)) {
        let mut reply = edge::packets(datagram).next().unwrap().unwrap().1.to_vec();
        reply[size_of::<ipv4::Header>()] = icmp::ECHO_REPLY;
        egress.handle_answer(now, BarrierPing::answered_by([1, 2], &reply).unwrap(), &mut membership);
    }
}

/// Sends a packet of this payload in each of 64 slots. Returns each datagram's next hop and size.
fn datagrams(egress: &mut Egress, payload: &[u8]) -> Vec<(SocketAddr, usize)> {
    (0..64).for_each(|slot| send(egress, SlotId(slot), payload));
    let mut out = Outbox::default();
    egress.flush(Time::ZERO, Duration::ZERO, ME, &mut membership(), &mut out, &mut 0);
    out.egress.iter().map(|(exit, datagram)| (exit.path.via, datagram.len())).collect()
}

#[test]
fn a_worker_that_is_cut_off_sends_nothing_to_a_next_hop_that_was_dead_before() {
    let mut egress = egress(&checked_route(), 1400);
    ping(&mut egress, 0..2, |_, _| true);
    ping(&mut egress, 2..5, |via, _| via != hop(1));
    let before = datagrams(&mut egress, &[]);
    assert!(before.len() == 64 && before.iter().all(|&(via, _)| via != hop(1)));
    ping(&mut egress, 5..8, |_, _| false);
    assert_eq!((egress.next_hops.silent().count(), datagrams(&mut egress, &[])), (3, before));
}

/// The host of the earlier route is behind the same next hop, and answers no ping.
#[test]
fn a_next_hop_is_pinged_by_the_route_that_checks_it() {
    let earlier =
        ROUTE.replace("0.0.0.0/0", "198.51.100.1/32").replace(":01'", ":09'").replace("true", "false");
    let mut egress = egress(&format!("{earlier}\n{}", checked_route()), 1400);
    ping(&mut egress, 0..3, |via, datagram| via == hop(1) && datagram[8..14] == [2, 0, 0, 0, 0, 1]);
    assert!(datagrams(&mut egress, &[]).iter().all(|&(via, _)| via == hop(1)));
}

#[test]
fn bundles_fit_the_mtu_that_probes_have_found() {
    let mut egress = egress(ROUTE, 8900);
    egress.note_mtu(hop(1), 9000);
    ping(&mut egress, 0..29, |_, datagram| datagram.len() <= 1472);
    assert_eq!(egress.least_mtu(), 1450);
}

/// Runs for a minute, in which only pings of up to these outer sizes are answered in VNIs 11 and 12. Returns, for each second,
/// whether each tenant's packet of 1,400 bytes passes.
fn tenants_behind_one_next_hop(answered: [usize; 2]) -> Vec<[bool; 2]> {
    let route = "{ prefix = '10.0.0.0/24', via = ['127.0.0.1:4789'], mac = '02:00:00:00:00:07' }";
    let lines =
        [11, 12].map(|vni| format!("tenants.t{vni} = {{ vni = {vni}, routes = [{route}] }}\n")).concat();
    let (mut egress, mut routes) = (egress(&lines, 1400), ferry_wire::routes::Routes::default());
    routes.follow(&config(&lines));
    egress.note_mtu(hop(1), 1500);
    let [source, destination] = ["192.0.2.1:443", "10.0.0.1:1000"].map(|it| it.parse().unwrap());
    let mut packet = Packet { source, destination, transport: Transport::Udp, payload: &[0; 1372] }.to_vec();
    packet[6..8].copy_from_slice(&ipv4::DONT_FRAGMENT.to_be_bytes());
    let second = |second| {
        ping(&mut egress, second..second + 1, |_, datagram| {
            let (vni, packet) = edge::packets(datagram).next().unwrap().unwrap();
            packet[9] == 1 && 28 + datagram.len() <= answered[vni as usize - 11]
        });
        let network = |vni| routes.longest(vni, *destination.ip()).unwrap().1.network;
        [11, 12].map(|vni| egress.send(network(vni), SlotId(0), &packet).is_ok())
    };
    (0..60).map(second).collect()
}

#[test]
fn a_tenant_that_drops_large_pings_lowers_only_its_own_mtu() {
    let passes = tenants_behind_one_next_hop([1300, 1500]);
    assert!(passes.iter().all(|&[_, neighbours]| neighbours));
    assert_eq!(passes.last(), Some(&[false, true]));
}

#[test]
fn a_narrow_link_is_found_for_every_tenant_behind_it() {
    assert_eq!(tenants_behind_one_next_hop([1300, 1300])[15..], [[false; 2]; 45]);
}

#[test]
fn bundles_fit_their_routes_mtu() {
    let mut egress = egress(&format!("{ROUTE}\nmtu = 1450"), 8900);
    let largest = datagrams(&mut egress, &[0; 100]).iter().map(|&(_, bytes)| bytes).max().unwrap();
    assert!((1300..=1472).contains(&largest), "{largest}");
}

// Known issue: journal/bugs/hop-flap.md
#[test]
#[should_panic(expected = "flows have left a healthy next hop")]
fn a_worker_that_is_cut_off_keeps_its_flows_with_their_next_hops() {
    let mut egress = egress(&checked_route(), 1400);
    ping(&mut egress, 0..2, |_, _| true);
    let before = datagrams(&mut egress, &[]);
    for ms in 2000..7000 {
        ping_at(&mut egress, at(ms * 1000), |_, _| ms >= 5000);
        assert_eq!(datagrams(&mut egress, &[]), before, "flows have left a healthy next hop");
    }
}

/// Two networks have a router each behind the same next hops, and that of one is dead at the first.
// Known issue: journal/bugs/shared-check.md
#[test]
#[should_panic(expected = "another network's router decides")]
fn each_network_goes_by_its_own_routers_answers() {
    let routes = format!("{}\n{}", checked_route().replace("outside", "backends"), checked_route());
    let outside = config(&routes).edge.vni(Side::Outside);
    let avoids_the_first = [false, true].map(|is_outside_dead| {
        let mut egress = egress(&routes, 1400);
        let is_outside = |datagram: &[u8]| edge::packets(datagram).next().unwrap().unwrap().0 == outside;
        ping(&mut egress, 0..3, |via, datagram| via != hop(1) || is_outside(datagram) != is_outside_dead);
        datagrams(&mut egress, &[]).iter().all(|&(via, _)| via != hop(1))
    });
    assert_eq!(avoids_the_first, [false, true], "another network's router decides");
}
