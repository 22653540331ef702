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

#[test]
fn at_a_full_link_the_tiers_own_packets_share_no_bundle_with_those_of_flows() {
    let [source, destination] = ["10.0.0.1:1000", "192.0.2.1:443"].map(|it| it.parse().unwrap());
    let packet = Packet { source, destination, transport: Transport::Udp, payload: &[] }.to_vec();
    let mut egress = egress(ROUTE, 1400);
    flush(&mut egress, at(0));
    let bundles = [false, true].map(|is_full| {
        is_full.then(|| egress.next_hops.note_full(at(0), hop(1)));
        egress.send_translated(Side::Outside.into(), SlotId(0), &packet, Default::default()).unwrap();
        send(&mut egress, SlotId(0), &[]);
        egress.send_translated(Side::Outside.into(), SlotId(0), &packet, Default::default()).unwrap();
        let mut out = Outbox::default();
        egress.flush(at(1), Duration::ZERO, ME, &mut membership(), &mut out, &mut 0);
        Vec::from_iter(out.egress.iter().map(|(exit, _)| (exit.charges, exit.is_urgent)))
    });
    assert_eq!(bundles, [vec![(2, true)], vec![(1, false), (0, true), (1, false)]]);
}

#[test]
fn a_packet_that_is_held_for_order_leaves_when_the_nat_log_is_told_that_its_port_is_free() {
    let mut egress = egress(ROUTE, 1400);
    let of = Move { epoch: Epoch(2), source: ME, destination: ME, slots: vec![SlotId(0)] };
    egress.lend_to_moves().1.begin(at(0), &of, [hop(1)].into_iter());
    send(&mut egress, SlotId(0), &[1; 600]);
    let [client, server] = ["10.9.9.9:1", "192.0.2.1:443"].map(|it| it.parse().unwrap());
    let mut notes = Vec::new();
    let left = [(1001, 1_000), (1000, 12_000)].map(|(port, us)| {
        let (protocol, mapping) = (ferry_wire::packet::Protocol::Udp, ([10, 0, 0, 1], port).into());
        let flow =
            ferry_wire::survey::Ends { protocol, client, server, mapping, tenant: None, from_backend: false };
        notes.push(ferry_flows::PortNote {
            at: at(us),
            slot: SlotId(0),
            flow,
            inside: ferry_wire::TenantId::DEFAULT.into(),
            opened: false,
            cause: None,
        });
        egress.read_port_notes(&notes);
        egress.poll_held_for_order(at(us), &mut membership(), |_, why| panic!("{why}"));
        flush(&mut egress, at(us)).0
    });
    assert_eq!(left, [vec![], vec![1]]);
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
    take_turn(egress, &mut membership(), now, answers);
}

/// Returns how many pings went, and when the worker would wake.
fn take_turn(
    egress: &mut Egress,
    membership: &mut Membership,
    now: Time,
    answers: impl Fn(SocketAddr, &[u8]) -> bool,
) -> (u64, Time) {
    let (mut out, mut pings) = (Outbox::default(), 0);
    let wake = egress.flush(now, Duration::ZERO, ME, membership, &mut out, &mut pings);
    for (_, datagram) in out.egress.iter().filter(|(exit, datagram)| answers(exit.path.via, datagram)) {
        let mut reply = edge::packets(datagram).next().unwrap().unwrap().1.to_vec();
        reply[size_of::<ipv4::Header>()] = icmp::ECHO_REPLY;
        egress.handle_answer(now, BarrierPing::answered_by([1, 2], &reply).unwrap(), membership);
    }
    (pings, wake)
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

/// Ten tenants are behind a link of 1,400 bytes, and those from this VNI on answer no pings. The worker has had no packet for any. After so
/// many seconds it gets one of 1,400 bytes for each. Returns the largest outer packet that leaves, and how many are refused.
fn first_large_packets_behind_a_narrow_link(seconds: u64, flags: u16, deaf_from_vni: u32) -> (usize, usize) {
    let route = "{ prefix = '10.0.0.0/24', via = ['127.0.0.1:4789'], mac = '02:00:00:00:00:07' }";
    let tenants = config(&String::from_iter(
        (10..20).map(|vni| format!("tenants.t{vni} = {{ vni = {vni}, routes = [{route}] }}\n")),
    ));
    let mut egress = Egress::new(&tenants, 1400);
    egress.note_mtu(hop(1), 1500);
    ping(&mut egress, 0..seconds, |_, datagram| {
        28 + datagram.len() <= 1400 && vni_of(datagram) < deaf_from_vni
    });
    let [source, destination] = ["192.0.2.1:443", "10.0.0.1:1000"].map(|it| it.parse().unwrap());
    let mut packet = Packet { source, destination, transport: Transport::Udp, payload: &[0; 1372] }.to_vec();
    packet[6..8].copy_from_slice(&flags.to_be_bytes());
    let refused =
        tenants.tenants.iter().filter(|it| egress.send(it.id.into(), SlotId(0), &packet).is_err()).count();
    let mut out = Outbox::default();
    egress.flush(Time::ZERO, Duration::ZERO, ME, &mut membership(), &mut out, &mut 0);
    (out.egress.iter().map(|(_, datagram)| 28 + datagram.len()).max().unwrap_or(0), refused)
}

#[test]
fn a_worker_that_is_given_slots_loses_no_tenants_first_large_packet_at_a_narrow_link() {
    let (largest, refused) = first_large_packets_behind_a_narrow_link(7, 0, 19);
    assert!((1200..=1400).contains(&largest) && refused == 0, "{largest} bytes, {refused} refused");
    assert_eq!(first_large_packets_behind_a_narrow_link(15, ipv4::DONT_FRAGMENT, 19), (0, 10));
}

// Known issue: journal/bugs/narrow-link-one-answers.md
#[test]
#[should_panic(expected = "was sent into the narrow link")]
fn nor_one_that_may_not_be_fragmented_if_only_the_pinged_tenant_answers() {
    let (largest, _) = first_large_packets_behind_a_narrow_link(25, ipv4::DONT_FRAGMENT, 11);
    assert!(largest <= 1400, "a packet of {largest} bytes was sent into the narrow link");
}

#[test]
fn bundles_fit_their_routes_mtu() {
    let mut egress = egress(&format!("{ROUTE}\nmtu = 1450"), 8900);
    let largest = datagrams(&mut egress, &[0; 100]).iter().map(|&(_, bytes)| bytes).max().unwrap();
    assert!((1300..=1472).contains(&largest), "{largest}");
}

#[test]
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
/// Returns the result if that is the backends' router, and if it is the outside's.
fn outside_avoids_the_first_next_hop(routes: &str) -> [bool; 2] {
    let outside = config(routes).edge.vni(Side::Outside);
    [false, true].map(|is_outside_dead| {
        let mut egress = egress(routes, 1400);
        let is_outside = |datagram: &[u8]| edge::packets(datagram).next().unwrap().unwrap().0 == outside;
        ping(&mut egress, 0..3, |via, datagram| via != hop(1) || is_outside(datagram) != is_outside_dead);
        datagrams(&mut egress, &[]).iter().all(|&(via, _)| via != hop(1))
    })
}

#[test]
fn each_network_goes_by_its_own_routers_answers() {
    let (backends, outside) = (checked_route().replace("outside", "backends"), checked_route());
    for routes in [format!("{backends}\n{outside}"), format!("{outside}\n{backends}")] {
        assert_eq!(
            outside_avoids_the_first_next_hop(&routes),
            [false, true],
            "another network's router decides"
        );
    }
}

/// The outside's route is the second to check its next hops. Also returns whether a datagram is in its VNI.
fn with_shared_next_hops() -> (Egress, impl Fn(&[u8]) -> bool) {
    let routes = format!("{}\n{}", checked_route().replace("outside", "backends"), checked_route());
    let outside = config(&routes).edge.vni(Side::Outside);
    (egress(&routes, 1400), move |datagram: &[u8]| {
        edge::packets(datagram).next().unwrap().unwrap().0 == outside
    })
}

fn uses(egress: &mut Egress, next_hop: SocketAddr) -> bool {
    datagrams(egress, &[]).iter().any(|&(via, _)| via == next_hop)
}

#[test]
fn no_cut_changes_a_flows_next_hop_whenever_it_begins_and_ends() {
    for (from, lasts) in [1990, 2003, 2008, 2500]
        .into_iter()
        .flat_map(|from| [300, 430, 445, 470, 520, 1010, 1460].map(|it| (from, it)))
    {
        let (mut egress, _) = with_shared_next_hops();
        ping(&mut egress, 0..1, |_, _| true);
        let before = datagrams(&mut egress, &[]);
        for ms in 1000..5500 {
            ping_at(&mut egress, at(ms * 1000), |_, _| !(from..from + lasts).contains(&ms));
            assert!(
                ms % 4 > 0 || datagrams(&mut egress, &[]) == before,
                "at {ms}, cut for {lasts} from {from}"
            );
        }
    }
}

#[test]
fn flows_leave_a_dead_router_or_a_dead_next_hop_in_time_and_return() {
    for (dies_at, is_all_dead) in [2001, 2020, 2990].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut egress, is_outside) = with_shared_next_hops();
        for ms in 0..dies_at + 1500 {
            let is_dead = |it: &[u8]| ms >= dies_at && (is_all_dead || is_outside(it));
            ping_at(&mut egress, at(ms * 1000), |via, it| via != hop(1) || !is_dead(it));
        }
        assert!(!uses(&mut egress, hop(1)), "{dies_at}, {is_all_dead}");
        ping(&mut egress, 5..6, |_, _| true);
        assert!(uses(&mut egress, hop(1)));
    }
}

#[test]
fn the_death_of_another_networks_router_moves_no_flow_even_for_a_moment() {
    let (mut egress, is_outside) = with_shared_next_hops();
    for ms in 0..5000 {
        ping_at(&mut egress, at(ms * 1000), |via, it| ms < 1500 || via != hop(1) || is_outside(it));
        assert!(uses(&mut egress, hop(1)), "at {ms}");
    }
}

#[test]
fn a_network_whose_routers_never_answer_still_leaves_a_dead_next_hop() {
    let (mut egress, is_outside) = with_shared_next_hops();
    ping(&mut egress, 0..2, |_, it| !is_outside(it));
    assert!(uses(&mut egress, hop(1)));
    ping(&mut egress, 2..4, |via, it| via != hop(1) && !is_outside(it));
    assert!(!uses(&mut egress, hop(1)));
}

#[test]
fn a_next_hop_that_has_died_during_a_cut_is_left_after_it() {
    let mut egress = egress(&checked_route(), 1400);
    for ms in 0..6600 {
        ping_at(&mut egress, at(ms * 1000), |via, _| ms < 2000 || ms >= 5100 && via != hop(1));
    }
    assert!(!uses(&mut egress, hop(1)));
}

/// So many tenants, in VNIs 100 and up, each with a checked route by the first two next hops.
fn tenants_with_checked_routes(count: u32) -> String {
    let route = "{ prefix = '10.0.0.0/24', via = ['127.0.0.1:4789', '127.0.0.2:4789'], mac = '02:00:00:00:00:07', \
                 health_check = true }";
    (100..100 + count)
        .map(|vni| format!("tenants.t{vni} = {{ vni = {vni}, routes = [{route}] }}\n"))
        .collect()
}

fn vni_of(datagram: &[u8]) -> u32 {
    edge::packets(datagram).next().unwrap().unwrap().0
}

/// The VNIs of those tenants that send nothing to the first next hop.
fn tenants_that_avoid_the_first_next_hop(egress: &Egress, tenants: &Config) -> Vec<u32> {
    let avoids = |named: &&std::sync::Arc<ferry_wire::tenant::Named>| {
        let via = |slot| egress.next_hop(named.id.into(), SlotId(slot), [10, 0, 0, 1].into());
        (0..4).all(|slot| via(slot) == Ok(hop(2)))
    };
    let mut vnis: Vec<_> = tenants.tenants.iter().filter(avoids).map(|named| named.tenant.vni).collect();
    vnis.sort_unstable();
    vnis
}

#[test]
fn just_those_of_300_tenants_whose_routers_die_leave_their_next_hop_and_in_time() {
    let tenants = config(&tenants_with_checked_routes(300));
    for dead in [100..101, 399..400, 100..200, 100..400] {
        let mut egress = Egress::new(&tenants, 1400);
        ping(&mut egress, 0..3, |_, _| true);
        for ms in 3000..4500 {
            ping_at(&mut egress, at(ms * 1000), |via, it| via != hop(1) || !dead.contains(&vni_of(it)));
        }
        assert_eq!(tenants_that_avoid_the_first_next_hop(&egress, &tenants), Vec::from_iter(dead));
    }
}

#[test]
fn thousands_of_routers_are_probed_in_few_turns_and_only_slowly_while_none_answers() {
    let tenants = config(&tenants_with_checked_routes(3000));
    let (mut egress, mut membership, mut now) = (Egress::new(&tenants, 1400), membership(), Time::ZERO);
    let mut run_for_a_second = |egress: &mut Egress, is_first_dead: bool| {
        let (end, mut turns, mut pings) = (now + Duration::from_secs(1), 0, 0);
        while now < end {
            let (sent, wake) =
                take_turn(egress, &mut membership, now, |via, _| !is_first_dead || via != hop(1));
            (now, turns, pings) = (wake.max(now + Duration::from_micros(10)), turns + 1, pings + sent);
        }
        (turns, pings)
    };
    let (turns, pings) = [false; 3].map(|it| run_for_a_second(&mut egress, it))[2];
    assert!(turns < 1500 && (5900..6100).contains(&pings), "{turns} turns, {pings} pings");
    let (_, pings) = [true; 8].map(|it| run_for_a_second(&mut egress, it))[7];
    assert!(pings < 3300, "{pings} pings, of which 3,000 are for the live next hop");
    assert_eq!(tenants_that_avoid_the_first_next_hop(&egress, &tenants).len(), 3000);
    (0..2).for_each(|_| _ = run_for_a_second(&mut egress, false));
    assert_eq!(tenants_that_avoid_the_first_next_hop(&egress, &tenants).len(), 0);
}

#[test]
fn all_tenants_keep_a_live_next_hop_when_their_two_are_restarted_in_turn() {
    let tenants = config(&tenants_with_checked_routes(300));
    for away_ms in [1200, 5000] {
        let (mut egress, mut membership, back_at) =
            (Egress::new(&tenants, 1400), membership(), 2000 + away_ms);
        for ms in 0..back_at + 3500 {
            let away =
                [(2000..back_at).contains(&ms).then(|| hop(2)), (ms >= back_at + 2000).then(|| hop(1))];
            take_turn(&mut egress, &mut membership, at(ms * 1000), |via, _| !away.contains(&Some(via)));
        }
        assert_eq!(tenants_that_avoid_the_first_next_hop(&egress, &tenants).len(), 300, "{away_ms}");
    }
}

/// The limit is a token bucket, as in a hardware router.
#[test]
fn no_flow_leaves_a_next_hop_because_its_tenants_are_more_than_it_answers_pings() {
    let tenants = config(&tenants_with_checked_routes(300));
    let (mut egress, tokens) = (Egress::new(&tenants, 1400), std::cell::Cell::new(100_u32));
    let take_token = || tokens.get().checked_sub(10).map(|left| tokens.set(left)).is_some();
    for ms in 0..11_500 {
        tokens.set((tokens.get() + 1).min(100));
        ping_at(&mut egress, at(ms * 1000), |via, _| via != hop(1) || ms < 10_000 && take_token());
        if ms % 50 == 0 && ms < 10_000 {
            assert_eq!(tenants_that_avoid_the_first_next_hop(&egress, &tenants), [0; 0], "at {ms}");
        }
    }
    assert_eq!(
        tenants_that_avoid_the_first_next_hop(&egress, &tenants).len(),
        300,
        "all leave it once it has died"
    );
}
