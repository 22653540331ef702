//! A port rests for its whole hold-down before it serves the same server again, however its connection ended.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const SERVERS_FIRST: u32 = 7000;
const GIB: u32 = 1 << 30;

/// Slot 0 has 125 ports, which are too few to be rationed.
fn small() -> Config {
    Config { timeouts: Timeouts::default(), ..config(512) }
}

/// Those whose connections to the server lie in slot 0.
fn clients(tier: &Tier) -> impl Iterator<Item = SocketAddrV4> + use<> {
    let policy = tier.cx.policy.clone();
    let is_there =
        move |&it: &SocketAddrV4| policy.steer(Tenants, &tcp(it, SERVER, SYN, 0, 0)).unwrap().0 == 0;
    (0..).map(|n| nth_of_many(TENANT, n)).filter(is_there)
}

fn connect(tier: &mut Tier, client: SocketAddrV4, first: u32) -> Option<SocketAddrV4> {
    let (verdict, syn) = tier.send(Tenants, &tcp(client, SERVER, SYN, first, 0));
    let port = (verdict != Verdict::Reply(Tenants, Discard::PortsFull)).then(|| Seen::read(&syn).source)?;
    tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, SERVERS_FIRST, first.wrapping_add(1)), Tenants);
    assert_eq!(tier.maps(&tcp(client, SERVER, ACK, first.wrapping_add(1), SERVERS_FIRST + 1)), port);
    Some(port)
}

fn close(tier: &mut Tier, client: SocketAddrV4, port: SocketAddrV4, first: u32) {
    tier.maps(&tcp(client, SERVER, FIN_ACK, first.wrapping_add(1), SERVERS_FIRST + 1));
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, SERVERS_FIRST + 1, first.wrapping_add(2)), Tenants);
    tier.maps(&tcp(client, SERVER, ACK, first.wrapping_add(2), SERVERS_FIRST + 2));
}

fn server_closes(tier: &mut Tier, client: SocketAddrV4, port: SocketAddrV4, first: u32) {
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, SERVERS_FIRST + 1, first + 1), Tenants);
    tier.maps(&tcp(client, SERVER, FIN_ACK, first + 1, SERVERS_FIRST + 2));
    tier.forwards(Outside, &tcp(SERVER, port, ACK, SERVERS_FIRST + 2, first + 2), Tenants);
}

fn reset(tier: &mut Tier, client: SocketAddrV4, _: SocketAddrV4, first: u32) {
    tier.maps(&tcp(client, SERVER, RST, first.wrapping_add(1), 0));
}

type End = fn(&mut Tier, SocketAddrV4, SocketAddrV4, u32);

/// Every port of slot 0 has had a connection from the number 0, a tenth of a second apart, and has then been moved.
fn worn_out(end: End) -> (Tier, impl Iterator<Item = SocketAddrV4>, Vec<SocketAddrV4>) {
    let mut tier = Tier::new(&small());
    let (mut clients, mut ports) = (clients(&tier), Vec::new());
    for client in clients.by_ref().take(125) {
        ports.extend(connect(&mut tier, client, 0));
        end(&mut tier, client, *ports.last().unwrap(), 0);
        tier.wait(SECOND / 10);
    }
    assert_eq!(ports.len(), 125);
    tier.wait(SECOND * 2);
    tier.expire();
    (moved(tier, &small(), Duration::ZERO), clients, ports)
}

/// Its server may be in TIME-WAIT, and a late segment may fit the next connection's numbers.
#[test]
fn a_syn_that_finds_only_ports_that_are_held_down_is_refused_at_once() {
    for end in [close, server_closes, reset] {
        let (mut tier, mut clients, ports) = worn_out(end);
        for first in [0, GIB, 2 * GIB, 3 * GIB] {
            tier.answers(Tenants, &tcp(clients.next().unwrap(), SERVER, SYN, first, 0), Discard::PortsFull)
                .reset();
        }
        tier.wait(small().timeouts.port_hold_down);
        assert!(connect(&mut tier, clients.next().unwrap(), GIB).is_some_and(|it| ports.contains(&it)));
    }
}
