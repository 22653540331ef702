//! Which flows `ferry flow` finds and kills, and what their ends are told.

use std::net::SocketAddrV4;

use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::{Backend, Vip};
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::icmp;
use ferry_wire::selector::Selector;
use ferry_wire::survey::{Purpose, Wanted};

use crate::tier::*;

const FORWARDED: SocketAddrV4 = end([203, 0, 113, 1], 2222);
const CALLING_BACKEND: SocketAddrV4 = end([172, 16, 0, 1], 40_000);

/// The client and the server of each flow that is taken, from one of each kind.
fn taken(purpose: Purpose) -> Vec<[SocketAddrV4; 2]> {
    let mut config = config(1);
    let host = Backend::new(end([10, 0, 0, 1], 22).into(), 1);
    config.vips.push(Vip { tenant: Some("default".into()), ..Vip::new(FORWARDED.into(), vec![host]) });
    let mut tier = Tier::new(&config);
    tier.maps(&udp(TENANT, SERVER));
    tier.forwards(Backends, &udp(CALLING_BACKEND, SERVER), Outside);
    tier.forwards(Outside, &tcp(CLIENT, FORWARDED, SYN, 1, 0), Tenants);
    tier.balances(&udp(CLIENT, VIP));
    let flows = tier.slots[0].walk(0, purpose, &mut tier.cx).flows;
    let mut ends: Vec<_> = flows.iter().map(|it| [it.ends.client, it.ends.server].map(v4)).collect();
    ends.sort();
    ends
}

#[test]
fn the_default_tenant_has_its_forwards_and_not_what_backends_open() {
    let selector = Selector { tenant: "default".parse().ok(), ..Selector::default() };
    assert_eq!(taken(Purpose::List(selector, 9)), [[TENANT, SERVER], [CLIENT, FORWARDED]]);
}

#[test]
fn a_flow_is_found_by_the_address_that_its_client_called() {
    let find = |address: SocketAddrV4| taken(Purpose::Find(Wanted { address: address.into(), remote: None }));
    assert_eq!([FORWARDED, VIP].map(find), [[[CLIENT, FORWARDED]], [[CLIENT, VIP]]]);
    assert_eq!(find(SERVER), [[TENANT, SERVER], [CALLING_BACKEND, SERVER]]);
}

#[test]
fn both_ends_of_a_killed_ping_get_an_error_about_their_own_packets() {
    let (mut tier, remote) = (Tier::new(&config(1)), SocketAddrV4::new(*SERVER.ip(), 0));
    let request = packet(TENANT, remote, Transport::EchoRequest, &[]);
    let reply = packet(remote, tier.maps(&request), Transport::EchoReply, &[]);
    tier.slots[0].walk(0, Purpose::Kill(Selector::default()), &mut tier.cx);
    let told = tier
        .notices()
        .into_iter()
        .map(|(side, it)| (side, *it.destination.ip(), it.payload.clone(), it.icmp()[0]));
    assert_eq!(
        Vec::from_iter(told),
        [
            (Tenants, *TENANT.ip(), request, icmp::UNREACHABLE),
            (Outside, *SERVER.ip(), reply, icmp::UNREACHABLE)
        ]
    );
}

#[test]
fn a_backends_flow_is_told_from_that_of_a_tenants_host_with_the_same_address() {
    let mut tier = Tier::new(&config(1));
    tier.cx.port_notes = Some(Vec::new());
    [Tenants, Backends].into_iter().for_each(|side| _ = tier.forwards(side, &udp(TENANT, SERVER), Outside));
    let notes = tier.cx.port_notes.unwrap();
    assert_eq!(Vec::from_iter(notes.iter().map(|it| it.flow.to_string().contains("backends"))), [false, true]);
}
