//! A connection's MSS is kept if the pieces that a switch cuts may exceed it.

use std::net::SocketAddrV4;
use std::time::Duration;

use etherparse::{PacketBuilder, TcpOptionElement};
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::format::FORMAT_9;
use ferry_wire::packet::tcp::Flags;

use crate::moving::moved;
use crate::tier::*;

fn syn(from: SocketAddrV4, to: SocketAddrV4, sequence: u32, is_answer: bool, mss: u16) -> Vec<u8> {
    let ip = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64);
    let syn = ip.tcp(from.port(), to.port(), sequence, 1000).syn();
    let (syn, mut packet) = (if is_answer { syn.ack(1) } else { syn }, Vec::new());
    syn.options(&[TcpOptionElement::MaximumSegmentSize(mss)]).unwrap().write(&mut packet, &[]).unwrap();
    packet
}

/// Opens a connection whose ends announce these.
fn connect(tier: &mut Tier, client: SocketAddrV4, [of_client, of_server]: [u16; 2]) -> SocketAddrV4 {
    let public = tier.maps(&syn(client, SERVER, 0, false, of_client));
    tier.forwards(Outside, &syn(SERVER, public, 500, true, of_server), Tenants);
    tier.maps(&tcp(client, SERVER, Flags::ACK, 1, 501));
    public
}

/// What the client's next segment is to be cut to. None if it takes a short way.
fn mss(tier: &mut Tier, client: SocketAddrV4) -> Option<u16> {
    let packet = tcp(client, SERVER, Flags::ACK, 1, 501);
    if take_fast_path(&mut tier.slots[0], &mut tier.cx, Tenants, &mut packet.clone()).is_some() {
        return None;
    }
    tier.maps(&packet);
    Some(tier.cx.small_mss().expect("it takes the long way for nothing"))
}

#[test]
fn the_smaller_mss_of_the_two_ends_is_kept_and_moves_with_its_flow() {
    let config = config(1);
    let announced =
        [[1460, 1240], [1063, 1460], [1460, 1239], [300, 900], [900, 300], [1, 1460], [1460, 1460]];
    let mut tier = Tier::new(&config);
    (0..).zip(announced).for_each(|(n, both)| _ = connect(&mut tier, nth(TENANT, n), both));
    for _ in 0..3 {
        let kept = [0, 1, 2, 3, 4, 5, 6].map(|n| mss(&mut tier, nth(TENANT, n)));
        assert_eq!(kept, [None, Some(1063), Some(1239), Some(300), Some(300), Some(216), None]);
        tier = moved(tier, &config, Duration::ZERO);
    }
}

#[test]
fn an_mss_that_is_announced_during_the_pre_copy_comes_with_the_final_copy_in_format_9() {
    for (format, expected) in [(FORMAT_9 - 1, None), (FORMAT_9, Some(700))] {
        let [mut from, mut to] = [(); 2].map(|()| Tier::new(&config(1)));
        let mut copy = |from: &mut Tier| {
            let mut patch = Vec::new();
            from.slots[0].export_as(format, from.cx.now, usize::MAX, &mut patch);
            to.slots[0].import(&patch, &to.cx.policy, to.cx.now).unwrap();
        };
        from.maps(&syn(TENANT, SERVER, 0, false, 1460));
        from.slots[0].begin_export();
        copy(&mut from);
        connect(&mut from, TENANT, [1460, 700]);
        copy(&mut from);
        assert_eq!(mss(&mut to, TENANT), expected);
    }
}

#[test]
fn no_later_syn_lowers_it_and_the_next_flow_in_its_place_does_not_inherit_it() {
    let config = config(1);
    let mut tier = Tier::new(&config);
    connect(&mut tier, TENANT, [300, 300]);
    tier.forwards(Tenants, &tcp(TENANT, SERVER, Flags::RST, 1, 0), Outside);
    tier.wait(Duration::from_hours(1));
    tier.expire();
    assert_eq!(tier.counts(), (0, 0));
    let public = connect(&mut tier, TENANT, [1460, 1460]);
    tier.send(Tenants, &syn(TENANT, SERVER, 77_777, false, 300));
    tier.send(Outside, &syn(SERVER, public, 500, true, 300));
    tier.send(Outside, &syn(SERVER, public, 99_999, false, 300));
    assert_eq!(mss(&mut tier, TENANT), None);
}
