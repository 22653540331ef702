//! Tenants that are folded onto a few home slots.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Ordinary, SlotBatch, Verdict};
use ferry_wire::config::{Backend, Timeouts, Vip, VipProtocol};
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Network, Side, VERSION};

use crate::moving::moved;
use crate::tenants::{NOISY, QUIET, open, opened, syn, with_addresses, with_tenants};
use crate::tier::*;

pub const WEB: SocketAddrV4 = end([10, 0, 0, 9], 5060);
const FORWARDED: SocketAddrV4 = end([203, 0, 113, 2], 8080);

/// The first tenant has these of ten addresses.
pub fn with_own(slots: u32, hosts: &[u8], tenant: Tenant) -> Config {
    let tenant = Tenant { public: hosts.iter().map(|&host| public(host).address).collect(), ..tenant };
    let mut config =
        with_tenants(Config { timeouts: Timeouts::default(), ..with_addresses(slots, 10) }, tenant);
    config.settle_homes(None, VERSION).unwrap();
    config
}

pub fn and_vip(mut config: Config, address: SocketAddrV4) -> Config {
    let backends = vec![Backend::new(WEB.into(), 1)];
    config.vips.push(Vip { tenant: Some("noisy".into()), ..Vip::new(address.into(), backends) });
    config
}

/// Gives the packet that leaves, if it is forwarded.
pub fn pass(tier: &mut Tier, from: impl Into<Network>, mut packet: Vec<u8>) -> Result<Seen, Discard> {
    let (from, policy) = (from.into(), &tier.cx.policy);
    let (slot, lookup) = (policy.steer(from, &packet)?, policy.classify(from, &packet)?);
    match tier.slots[slot.index()].process(&lookup, &mut packet, &mut tier.cx) {
        Verdict::Forward(_) => Ok(Seen::read(&packet)),
        Verdict::Reply(_, why) | Verdict::Discard(why) => Err(why),
    }
}

#[test]
fn one_host_has_over_nine_tenths_of_its_tenants_address_before_it_is_refused_and_every_answer_finds_it() {
    for (slots, hosts) in [(16_384, &[2][..]), (5000, &[2, 7])] {
        let config = with_own(slots, hosts, Tenant::default());
        let mut tier = Tier::new(&config);
        let flow =
            |n: u32| (SocketAddrV4::new(*TENANT.ip(), 1024 + (n % 64_000) as u16), nth(SERVER, n / 64_000));
        let ports = (0..).map_while(|n| Some(pass(&mut tier, NOISY, syn(flow(n).0, flow(n).1)).ok()?.source));
        let ports = Vec::from_iter(ports);
        assert!(ports.len() > hosts.len() * 64_000 * 93 / 100, "{}", ports.len());
        assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
        let mut tier = moved(tier, &config, MILLISECOND);
        assert_eq!(tier.slots.iter().map(|it| it.folded_ports_used()).sum::<u32>(), ports.len() as u32);
        for (n, port) in (0..).zip(ports) {
            let answer = pass(&mut tier, Side::Outside, tcp(flow(n).1, port, SYN_ACK, 7, 1));
            assert_eq!(answer.unwrap().destination, flow(n).0);
        }
    }
}

#[test]
fn tenants_with_the_same_home_slots_each_have_all_their_ports_and_so_has_the_shared_pool() {
    let mut config = with_own(4, &[2], Tenant { home_slots: Some(3), ..Tenant::default() });
    let old = config.clone();
    let added = Tenant {
        vni: 5003,
        public: vec![public(11).address],
        home_slots: Some(2),
        ..old.tenants.get("quiet").unwrap().tenant.clone()
    };
    config.public.push(public(11));
    config.tenants.apply(&[("third".into(), Some(added))].into());
    config.settle_homes(Some(&old), VERSION).unwrap();
    let (mut tier, third) = (Tier::new(&config), config.tenants.get("third").unwrap().id);
    let flows = |count| (0..count).map(|n| syn(nth_of_many(TENANT, n), nth(SERVER, n)));
    assert_eq!([NOISY, third].map(|it| opened(&mut tier, it, flows(70_000))), [64_000; 2]);
    let shared = BTreeSet::from_iter(flows(500).map(|it| open(&mut tier, QUIET, it).unwrap().octets()[3]));
    assert_eq!(shared, [1, 3, 4, 5, 6, 7, 8, 9, 10].into());
}

#[test]
fn its_vips_and_forwards_are_answered_and_their_former_backends_can_call_out() {
    let plain = with_own(2048, &[2], Tenant::default());
    for address in [end([192, 0, 2, 9], 5060), FORWARDED] {
        let config = and_vip(plain.clone(), address);
        let mut tier = Tier::new(&config);
        let clients = || (0..300).map(|n| nth(CLIENT, n));
        for client in clients() {
            assert_eq!(pass(&mut tier, Side::Outside, udp(client, address)).unwrap().destination, WEB);
        }
        tier.follow(&[&config, &plain]);
        for client in clients() {
            assert_eq!(pass(&mut tier, NOISY, udp(WEB, client)).unwrap().source, address);
            assert_eq!(pass(&mut tier, Side::Outside, udp(client, address)).unwrap().destination, WEB);
        }
        assert_eq!(opened(&mut tier, NOISY, (0..300).map(|n| syn(WEB, nth(SERVER, n)))), 300);
    }
}

#[test]
fn a_vips_two_protocols_may_lead_to_tenants_with_different_homes() {
    let mut config = and_vip(with_own(2048, &[2], Tenant::default()), VIP);
    (config.vips[0].protocol, config.vips[2].protocol) = (VipProtocol::Tcp, VipProtocol::Udp);
    let mut tier = Tier::new(&config);
    for client in (0..100).map(|n| nth(CLIENT, n)) {
        assert_eq!(tier.balances(&syn(client, VIP)), BACKEND);
        tier.forwards(Side::Backends, &tcp(BACKEND, client, SYN_ACK, 7, 1), Side::Outside);
        pass(&mut tier, Side::Outside, udp(client, VIP)).unwrap();
        assert_eq!(pass(&mut tier, NOISY, udp(WEB, client)).unwrap().source, VIP);
    }
}

#[test]
fn a_client_that_reaches_one_backend_through_two_vips_gets_another_port_of_its_home_slot() {
    let vips = [9, 10].map(|host| end([192, 0, 2, host], 5060));
    let mut tier = Tier::new(&vips.into_iter().fold(with_own(16_384, &[2], Tenant::default()), and_vip));
    for client in (0..200).map(|n| nth_of_many(CLIENT, n)) {
        let seen = vips.map(|vip| pass(&mut tier, Side::Outside, udp(client, vip)).unwrap().source);
        assert_eq!(seen.map(|it| pass(&mut tier, NOISY, udp(WEB, it)).unwrap().source), vips);
    }
}

#[test]
fn its_vips_limit_is_divided_among_its_home_slots() {
    let vip = end([192, 0, 2, 9], 5060);
    let mut config = and_vip(with_own(2048, &[2], Tenant::default()), vip);
    config.vips[2].max_flows = Some(100);
    let mut tier = Tier::new(&config);
    assert_eq!(
        (0..2000).filter(|&n| pass(&mut tier, Side::Outside, udp(nth(CLIENT, n), vip)).is_ok()).count(),
        100
    );
}

#[test]
fn a_switch_that_lacks_its_vips_home_opens_no_flow_elsewhere() {
    let (plain, vip) = (with_own(2048, &[2], Tenant::default()), end([192, 0, 2, 9], 5060));
    let (stale, mut tier) = (Tier::new(&plain), Tier::new(&and_vip(plain, vip)));
    let packet = udp(CLIENT, vip);
    let slot = stale.cx.policy.steer(Side::Outside, &packet).unwrap();
    let (verdict, _) = process(&mut tier.slots[slot.index()], &mut tier.cx, Side::Outside, &packet);
    assert_eq!(verdict, Verdict::Discard(Discard::WrongSlot));
}

#[test]
fn a_switchs_fast_path_gives_its_packets_the_same_slots() {
    let vip = end([192, 0, 2, 9], 5060);
    let config = and_vip(with_own(2048, &[2], Tenant::default()), vip);
    let policy = Tier::new(&config).cx.policy;
    for to in [vip, VIP, FORWARDED, end([203, 0, 113, 3], 8080)] {
        let (packet, mut batch) = (syn(CLIENT, to), SlotBatch::new(config.hash_key));
        batch.push((), Ordinary::read(Side::Outside, config.edge.outside_vni, &packet).unwrap());
        let slot = batch.take_slots(&policy, |_, _| true).next().unwrap().1.ok().map(|(slot, _)| slot);
        assert_eq!(slot, (to != vip).then(|| policy.steer(Side::Outside, &packet).unwrap()));
    }
    let named = config.tenants.iter().find(|it| it.tenant.home.is_some()).unwrap();
    let (vni, backend) = (named.tenant.vni, config.vips.last().unwrap().backends[0].address);
    let std::net::SocketAddr::V4(backend) = backend else { unreachable!() };
    for port in (1000..1050).chain([backend.port()]) {
        let (packet, mut batch) =
            (syn(SocketAddrV4::new(*backend.ip(), port), CLIENT), SlotBatch::new(config.hash_key));
        batch.push((), Ordinary::read(Side::Tenants, vni, &packet).unwrap());
        let (_, found) = batch.take_slots(&policy, |_, _| true).next().unwrap();
        assert_eq!(found, Ok((policy.steer(named.id, &packet).unwrap(), named.id.into())));
    }
}

#[test]
fn a_health_check_of_its_backend_comes_from_a_port_whose_answers_reach_the_worker() {
    let config = and_vip(with_own(2048, &[2], Tenant::default()), FORWARDED);
    let (mut tier, home) = (Tier::new(&config), config.public[1].home.unwrap());
    let from = (*FORWARDED.ip()).into();
    for served in home.slots(2048) {
        let (source, slot, _) = tier.cx.health_check_source(from, NOISY.into(), |it| it == served).unwrap();
        let answer = tcp(WEB, v4(source), SYN_ACK, 0, 0);
        assert_eq!((slot, tier.cx.policy.steer(NOISY, &answer)), (served, Ok(served)));
    }
}

#[test]
fn a_successor_gives_udp_no_port_that_the_dead_owner_had_towards_that_server() {
    let config = with_own(2048, &[2], Tenant::default());
    let ports = |mut tier: Tier| {
        tier.wait(config.timeouts.dns_ntp + Duration::from_secs(1));
        let query = |n| udp(nth_of_many(TENANT, n), end([198, 51, 100, 53], 53));
        BTreeSet::from_iter((0..50_000).filter_map(|n| Some(pass(&mut tier, NOISY, query(n)).ok()?.source)))
    };
    let [dead, successors] = [Tier::new(&config), Tier::nth_successor(1, &config)].map(ports);
    assert_eq!((dead.len(), successors.len()), (40_000, 8000));
    assert!(dead.is_disjoint(&successors));
}

#[test]
fn a_port_that_is_forwarded_and_released_before_its_flow_has_ended_is_not_counted_afterwards() {
    let plain = with_own(2048, &[2], Tenant::default());
    let mut tier = Tier::new(&plain);
    let port = pass(&mut tier, NOISY, syn(TENANT, SERVER)).unwrap().source;
    tier.configure(&and_vip(plain.clone(), port));
    tier.wait(plain.timeouts.tcp_transitory);
    tier.expire();
    assert!(tier.slots.iter().all(|it| (it.ports_used(), it.folded_ports_used()) == (0, 0)));
}
