//! Balancing: the choice of a backend, and the bounds on a table that anyone can fill.

use std::net::{SocketAddr, SocketAddrV4};

use ferry_flows::{Discard, Policy, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::{Affinity, Backend, PublicAddress, Timeouts, Vip, VipProtocol};
use ferry_wire::format::FORMAT_9;
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::icmp;
use ferry_wire::table::{Change, RoutingTable};

use crate::tier::*;

impl Tier {
    /// These backends fail their health checks, at each VIP that has any.
    pub fn avoid(&mut self, down: &[SocketAddrV4], config: &Config) {
        self.cx
            .policy
            .avoid(&config.checks().map(|(it, _)| it).filter(|it| down.contains(&v4(it.address))).collect());
    }
}

fn tier_with(backends: &[Backend]) -> Tier {
    let mut config = config(16);
    config.vips.iter_mut().for_each(|vip| vip.backends = backends.to_vec());
    Tier::new(&config)
}

#[test]
fn keeps_the_clients_address_and_hides_the_backends() {
    let mut tier = Tier::new(&config(64));
    assert_eq!(tier.forwards(Outside, &udp(CLIENT, VIP), Backends).bytes, routed(&udp(CLIENT, BACKEND)));
    assert_eq!(tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside).bytes, routed(&udp(VIP, CLIENT)));
    assert_eq!(tier.counts(), (1, 0));
}

#[test]
fn a_backend_that_is_down_keeps_its_flows_and_gets_no_new_ones_while_another_is_up() {
    let mut config = config(16);
    (config.vips[0].backends, config.vips[0].health_check) = (vec![backend(1, 1), backend(2, 1)], true);
    let mut tier = Tier::new(&config);
    let mut chosen_with = |down: &[u8], clients: std::ops::Range<u32>| {
        tier.configure(&config);
        tier.avoid(&Vec::from_iter(down.iter().map(|&host| v4(backend(host, 1).address))), &config);
        clients.map(|n| tier.balances(&udp(nth(CLIENT, n), VIP))).collect::<Vec<_>>()
    };
    let open = chosen_with(&[], 0..100);
    assert!(open.contains(&BACKEND) && chosen_with(&[1], 0..100) == open);
    assert!(!chosen_with(&[1], 100..200).contains(&BACKEND));
    assert!(chosen_with(&[1, 2], 200..300).contains(&BACKEND));
}

#[test]
fn verdicts_that_come_one_by_one_give_the_same_choices_as_a_new_policy() {
    let mut config = config(16);
    config.vips[0].backends = (1..4).map(|host| backend(host, host.into())).collect();
    config.vips[0].health_check = true;
    let (mut patched, vips) = (Tier::new(&config), [config.vips[0].id()].into());
    for (round, down) in (0..).zip([&[1][..], &[1, 3], &[1, 2, 3], &[2, 3], &[2], &[]]) {
        let down = down.iter().map(|&host| config.vips[0].id_of(&backend(host, 1))).collect();
        let mut new = Tier::new(&config);
        new.cx.policy.avoid(&down);
        patched.cx.policy.follow_verdicts(&vips, &down);
        for packet in (100 * round..100 * round + 100).map(|n| udp(nth(CLIENT, n), VIP)) {
            assert_eq!(patched.balances(&packet), new.balances(&packet));
        }
    }
}

#[test]
fn shares_follow_weights_and_a_removal_moves_only_its_own_share() {
    let choices = |backends: &[Backend]| -> Vec<_> {
        let mut tier = tier_with(backends);
        (0..20_000).map(|n| tier.balances(&udp(nth(CLIENT, n), VIP))).collect()
    };
    let backends = [backend(1, 1), backend(2, 3), backend(3, 6), backend(4, 0)];
    let before = choices(&backends);
    for Backend { address, weight, .. } in backends {
        let share = before.iter().filter(|&&chosen| chosen == v4(address)).count();
        assert!(
            share.abs_diff(2000 * usize::from(weight)) <= 100 * usize::from(weight),
            "{address}: {share}"
        );
    }
    let after = choices(&backends[1..]);
    assert!(before.iter().zip(after).all(|(&was, is)| (was == is) == (was != BACKEND)));
}

#[test]
fn an_open_flow_outlives_its_backend_and_its_vip() {
    let mut config = config(64);
    let mut tier = Tier::new(&config);
    tier.balances(&udp(CLIENT, VIP));
    config.vips[0].backends.clear();
    tier.configure(&config);
    tier.answers(Outside, &udp(SERVER, VIP), Discard::NoBackend);
    tier.follow(&[&config, &Config { vips: Vec::new(), ..config.clone() }]);
    tier.answers(Outside, &udp(SERVER, VIP), Discard::NoVip);
    assert_eq!(tier.balances(&udp(CLIENT, VIP)), BACKEND);
    assert_eq!(tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside).source, VIP);
}

#[test]
fn one_client_port_on_two_vips_gets_two_backends() {
    let mut tier = tier_with(&[backend(1, 1), backend(2, 1)]);
    for client in (0..100).map(|n| nth(CLIENT, n)) {
        for (vip, backend) in [VIP, OTHER_VIP].map(|vip| (vip, tier.balances(&udp(client, vip)))) {
            assert_eq!(tier.forwards(Backends, &udp(backend, client), Outside).source, vip);
        }
    }
}

#[test]
fn a_shared_last_backend_sees_the_clients_own_port_once_the_first_flow_has_closed() {
    let mut tier = Tier::new(&config(64));
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    tier.balances(&tcp(CLIENT, VIP, RST, 1, 0));
    tier.balances(&tcp(CLIENT, OTHER_VIP, SYN, 9, 0));
    assert_eq!(tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 10), Outside).source, OTHER_VIP);
}

/// The client's kernel uses each port towards both VIPs, and so also takes ports that the tier has given to other flows.
#[test]
fn two_vips_with_one_backend_refuse_no_connection_and_mix_none_up() {
    for (slots, is_tcp) in [(1, true), (64, true), (64, false), (1024, true)] {
        let (config, mut seen) = (config(slots), std::collections::BTreeMap::new());
        let mut tier = Tier::new(&config);
        let send = |from, to, flags, ack| if is_tcp { tcp(from, to, flags, 0, ack) } else { udp(from, to) };
        for (client, vip) in (0..4000).map(|n| (nth(CLIENT, n / 2), [VIP, OTHER_VIP][n as usize % 2])) {
            tier.wait(MILLISECOND);
            let at_backend = tier.forwards(Outside, &send(client, vip, SYN, 0), Backends).source;
            assert_eq!((at_backend.ip(), seen.insert(at_backend, (vip, client))), (client.ip(), None));
        }
        let mut tier = crate::moving::moved(tier, &config, Default::default());
        for (at_backend, (vip, client)) in seen {
            let answer = tier.forwards(Backends, &send(BACKEND, at_backend, SYN_ACK, 1), Outside);
            assert_eq!((answer.source, answer.destination), (vip, client));
            let too_big = Transport::IcmpError { kind: icmp::UNREACHABLE, code: icmp::FRAGMENTATION_NEEDED };
            let error = tier.forwards(Outside, &packet(SERVER, vip, too_big, &answer.bytes), Backends);
            assert_eq!(Seen::read(&error.payload).destination, at_backend);
            assert_eq!(tier.forwards(Outside, &send(client, vip, ACK, 1), Backends).source, at_backend);
        }
    }
}

#[test]
fn a_flood_of_syns_stops_at_the_limit_and_harms_no_open_flow() {
    let mut tier = Tier::new(&config(1));
    tier.balances(&tcp(CLIENT, OTHER_VIP, SYN, 0, 0));
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 1), Outside);
    for n in 0..120_000 {
        tier.cx.refusal = (tier.counts().0 >= 100_000).then_some(Discard::TableFull);
        tier.send(Outside, &tcp(nth(SERVER, n), VIP, SYN, 0, 0));
        tier.balances(&tcp(CLIENT, OTHER_VIP, ACK, 1, 1));
    }
    tier.discards(Outside, &tcp(TENANT, VIP, SYN, 0, 0), Discard::TableFull);
    tier.wait(MILLISECOND * 5);
    tier.answers(Outside, &tcp(TENANT, VIP, SYN, 0, 0), Discard::TableFull).reset();
    assert_eq!(tier.counts(), (100_000, 0));
    tier.wait(Timeouts::default().tcp_transitory);
    tier.expire();
    assert_eq!(tier.counts(), (1, 0));
    tier.balances(&tcp(CLIENT, OTHER_VIP, ACK, 1, 1));
}

#[test]
fn closed_flows_count_only_once_they_are_a_flood() {
    let mut tier = Tier::new(&config(1));
    let mut open_and_reset = |clients: std::ops::Range<u32>| {
        for n in clients {
            tier.balances(&tcp(nth(CLIENT, n), VIP, SYN, 0, 0));
            tier.balances(&tcp(nth(CLIENT, n), VIP, RST, 1, 0));
        }
        tier.counts().0
    };
    assert_eq!(open_and_reset(0..4000), 0);
    assert!(open_and_reset(4000..20_000) > 15_000);
}

#[test]
fn a_retired_vip_keeps_its_port_when_its_address_joins_the_pool() {
    // The first slot has one port of each address, and that of the VIP's address is the VIP's.
    let (vip, mut with_vip) = (end([203, 0, 113, 2], 1536), config(64_000));
    with_vip.vips[0].address = vip.into();
    let retired = Config { vips: Vec::new(), ..with_vip.clone() };
    let mut pooled = retired.clone();
    pooled.public = vec![PublicAddress { retired: true, ..public(1) }, public(2)];

    let mut tier = Tier::new(&with_vip);
    tier.forwards(Outside, &udp(CLIENT, vip), Backends);
    tier.follow(&[&with_vip, &retired, &pooled]);
    tier.forwards(Outside, &udp(CLIENT, vip), Backends);
    assert_eq!(tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside).source, vip);

    let mut open_in =
        |slot: usize| process(&mut tier.slots[slot], &mut tier.cx, Tenants, &udp(TENANT, SERVER)).0;
    assert_eq!(
        [open_in(0), open_in(1)],
        [Verdict::Reply(Tenants, Discard::PortsFull), Verdict::Forward(Outside)]
    );
}

#[test]
fn a_vip_takes_only_its_protocol_and_each_protocol_may_have_its_own_backends() {
    let mut old = config(4);
    old.vips[0].protocol = VipProtocol::Tcp;
    let (mut tier, syn) = (Tier::new(&old), tcp(CLIENT, VIP, SYN, 1, 0));
    assert_eq!(tier.answers(Outside, &udp(CLIENT, VIP), Discard::NoVip).icmp(), [3, 3]);
    old.vips[1] = Vip { protocol: VipProtocol::Udp, ..Vip::new(VIP.into(), vec![backend(2, 1)]) };
    tier.configure(&old);
    assert_eq!([tier.balances(&syn), tier.balances(&udp(CLIENT, VIP))], [BACKEND, v4(backend(2, 1).address)]);
}

#[test]
fn a_backend_that_is_gone_for_one_protocol_keeps_the_flows_of_the_other() {
    let mut old = config(1);
    old.vips =
        [VipProtocol::Tcp, VipProtocol::Udp].map(|protocol| Vip { protocol, ..old.vips[0].clone() }).into();
    let (mut tier, mut new) = (Tier::new(&old), old.clone());
    tier.balances(&tcp(CLIENT, VIP, SYN, 1, 0));
    tier.balances(&udp(CLIENT, VIP));
    new.vips[0].backends[0].make_gone();
    tier.follow(&[&old, &new]);
    tier.answers(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 9, 2), Discard::NoFlow);
    tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside);
}

#[test]
fn with_affinity_a_client_meets_one_host_at_every_port_and_clients_are_spread_by_weight() {
    let mut config = config(16);
    let third = end([192, 0, 2, 1], 5060);
    let at =
        |port| [1, 2, 3].map(|host| Backend::new(end([172, 16, 0, host], port).into(), host.into())).to_vec();
    config.vips = [(VIP, 8080), (OTHER_VIP, 8080), (third, 5060)]
        .map(|(address, port)| Vip { affinity: Affinity::ClientIp, ..Vip::new(address.into(), at(port)) })
        .into();
    let (mut tier, mut clients) = (Tier::new(&config), [0_u32; 3]);
    for n in 0..3000 {
        let client = |port| SocketAddrV4::new((CLIENT.ip().to_bits() + n).into(), port);
        // The second has the first one's port, and so would have been given another backend.
        let packets = [udp(client(7), VIP), udp(client(7), OTHER_VIP), tcp(client(8), third, SYN, 1, 0)];
        let hosts = packets.map(|packet| tier.balances(&packet).ip().octets()[3]);
        assert_eq!(hosts, [hosts[0]; 3]);
        clients[usize::from(hosts[0]) - 1] += 1;
    }
    assert!(
        clients.into_iter().zip([500, 1000, 1500]).all(|(got, fair)| got.abs_diff(fair) < 100),
        "{clients:?}"
    );
}

#[test]
fn with_affinity_backends_on_one_host_still_share_the_clients() {
    let mut config = config(1);
    config.vips[0].affinity = Affinity::ClientIp;
    config.vips[0].backends.push(Backend::new(SocketAddrV4::new(*BACKEND.ip(), 8081).into(), 1));
    let mut tier = Tier::new(&config);
    let first = (0..1000).filter(|&n| tier.balances(&udp(nth_of_many(CLIENT, n), VIP)) == BACKEND).count();
    assert!(first.abs_diff(500) < 60, "{first}");
}

#[test]
fn a_vip_at_its_limit_refuses_new_flows_wherever_its_slot_moves_and_keeps_its_open_ones() {
    let mut config = config(1);
    config.vips[0].max_flows = Some(50);
    let mut tier = Tier::new(&config);
    (0..50).for_each(|n| _ = tier.balances(&udp(nth(CLIENT, n), VIP)));
    for _ in 0..2 {
        tier.answers(Outside, &tcp(CLIENT, VIP, SYN, 1, 0), Discard::VipFull).reset();
        tier.balances(&udp(nth(CLIENT, 0), VIP));
        tier.balances(&udp(CLIENT, OTHER_VIP));
        tier = crate::moving::moved(tier, &config, MILLISECOND);
    }
}

#[test]
fn backends_that_take_no_connections_do_not_change_a_clients_host() {
    let hosts = |old_port: Option<u16>| -> Vec<_> {
        let mut config = config(1);
        let vip = &mut config.vips[0];
        (vip.affinity, vip.backends) = (Affinity::ClientIp, (1..=3).map(|host| backend(host, 1)).collect());
        let old = |host| {
            old_port.map(|port| ferry_wire::config::Backend::new(end([172, 16, 0, host], port).into(), 0))
        };
        vip.backends.extend((1..=3).filter_map(old));
        let mut tier = Tier::new(&config);
        (0..200).map(|n| tier.balances(&udp(nth_of_many(CLIENT, n), VIP))).collect()
    };
    assert_eq!(hosts(Some(80)), hosts(None));
}

#[test]
fn a_client_that_came_through_the_nat_is_shown_no_other_port_of_the_pool() {
    let mut tier = Tier::new(&config(8));
    for client in (2000..2020).map(|port| end([203, 0, 113, 1], port)) {
        tier.balances(&udp(client, VIP));
        assert!(tier.forwards(Outside, &udp(client, OTHER_VIP), Backends).source.port() < 1536);
    }
}

/// Two hosts serve on 8080 and 8081. Returns how many clients each step has sent from one backend that it left alone to another.
fn clients_moved_between_untouched_backends(format: u8) -> Vec<usize> {
    let at = |host, port| SocketAddr::from(end([172, 16, 0, host], port));
    let mut config = config(1);
    config.vips[0].affinity = Affinity::ClientIp;
    config.vips[0].backends =
        [at(1, 8080), at(1, 8081), at(2, 8080), at(2, 8081)].map(|it| Backend::new(it, 1)).into();
    let mut table = RoutingTable { format, ..RoutingTable::new(0, config.clone()) };
    let choices = |table: &RoutingTable| -> Vec<SocketAddr> {
        let mut tier = Tier::new(&table.config);
        // As a worker that has only just been sent the table.
        tier.cx.policy = Policy::of(&ferry_wire::decode(&ferry_wire::encode(table)).unwrap());
        (0..600).map(|n| tier.balances(&udp(nth_of_many(CLIENT, n), VIP)).into()).collect()
    };
    // Each with the backend's new weight, or None if it is removed.
    let steps = [
        (at(1, 8080), Some(0)),
        (at(1, 8080), Some(1)),
        (at(1, 8079), Some(1)),
        (at(2, 8081), Some(5)),
        (at(1, 8080), None),
    ];
    let moved = steps.map(|(touched, weight)| {
        let before = choices(&table);
        config.vips[0].backends.retain(|it| it.address != touched);
        config.vips[0].backends.extend(weight.map(|weight| Backend::new(touched, weight)));
        table.apply(&Change::Configured { config: config.clone().into() });
        before
            .into_iter()
            .zip(choices(&table))
            .filter(|&(was, is)| was != is && was != touched && is != touched)
            .count()
    });
    moved.into()
}

#[test]
fn with_affinity_a_change_to_one_port_of_a_host_moves_no_other_backends_clients() {
    assert_eq!(clients_moved_between_untouched_backends(FORMAT_9), [0; 5]);
}

/// Until the upgrade is finalized, a worker must choose as those of the last release do.
#[test]
fn format_8_keeps_no_ranks() {
    let has_moved =
        Vec::from_iter(clients_moved_between_untouched_backends(8).iter().map(|&moved| moved > 0));
    assert_eq!(has_moved, [true, true, true, false, true]);
}
