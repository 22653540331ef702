//! Reassembly at a real switch, judged by what the worker behind it sends on.
//!
//! Blind changes to a datagram seldom make two fragments of one packet. So each step names a part of one of four known
//! packets instead: the packet, the offset in units of eight bytes, and the length. The odd packets are IPv6.

use std::time::Duration;

use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::ip::{self, Fragment};
use ferry_wire::packet::{Protocol, fragment};
use ferry_wire::{Side, edge};

use crate::Target;
use crate::packet::{CLIENT, IPV6_CLIENT, IPV6_VIP, SERVER};
use crate::script::{script, steps};
use crate::tier::{SWITCH, Sent, Tier, WORKERS, config};

pub const FRAGMENTS: Target = Target { name: "fragments", run: fragments, seeds };

/// With this bit of a choice, the fragment says that more follow.
const MORE: u8 = 1;

const UDP_BYTES: usize = 8;
const DATA_BYTES: usize = 56;

/// No two packets have a byte in common, and no byte comes twice in one.
fn data(number: u8) -> Vec<u8> {
    (0..DATA_BYTES as u8).map(|at| number << 6 | at).collect()
}

/// Beyond the packet's end it is filled with bytes that no packet has.
fn fragment(number: u8, offset: u8, bytes: u8, more: bool) -> Vec<u8> {
    let payload = &data(number);
    let (source, destination) = if number % 2 == 1 { (IPV6_CLIENT, IPV6_VIP) } else { (CLIENT, SERVER) };
    let mut fragment = IpPacket { source, destination, transport: Transport::Udp, payload }.to_vec();
    fragment::allow(&mut fragment, number.into());
    fragment[number_at(source.is_ipv6())] = number;
    let rest = fragment
        .split_off(fragment.len() - UDP_BYTES - DATA_BYTES)
        .into_iter()
        .chain(std::iter::repeat(0xFF));
    fragment.extend(rest.skip(usize::from(offset) * 8).take(bytes.into()));
    Fragment::place(&mut fragment, usize::from(offset) * 8, !more).expect("it is sound");
    fragment
}

/// Where a packet has its number: in the identification, or in the flow label.
fn number_at(is_ipv6: bool) -> usize {
    if is_ipv6 { 3 } else { 5 }
}

fn fragments(input: &[u8]) {
    let (mut tier, mut first_ones) = (Tier::default(), [0; 4]);
    for step in steps(input) {
        let [number, offset, bytes, ..] = *step.bytes else { continue };
        let (number, mut datagram) = (number % 4, Vec::new());
        let packet = fragment(number, offset, bytes, step.choice & MORE != 0);
        edge::write_vxlan(
            &mut datagram,
            config().edge.vni(if number % 2 == 1 { Side::Outside } else { Side::Tenants }),
            [2; 6],
            &packet,
        );
        first_ones[usize::from(number)] += usize::from(offset == 0);
        tier.now = tier.now + step.wait;
        tier.edge(&datagram);
    }
    let mut passed = [0; 4];
    for packet in sent_on(&mut tier).iter().flat_map(|datagram| edge::packets(datagram)) {
        let (_, packet) = packet.expect("it is framed");
        let (ip, payload) = ip::split(packet).expect("it is IP");
        if ip.protocol() == Some(Protocol::Udp) {
            // A sender may cut its own packet short, or pad it.
            let number = packet[number_at(ip.source().is_ipv6())];
            let expected = data(number).into_iter().chain(std::iter::repeat(0xFF));
            assert!(
                payload[UDP_BYTES..].iter().zip(expected).all(|(&got, sent)| got == sent),
                "bytes are mixed up"
            );
            passed[usize::from(number)] += 1;
        }
    }
    assert!(passed.iter().zip(first_ones).all(|(&passed, sent)| passed <= sent), "a packet is doubled");
    assert!(passed[..2] == [1; 2] || !seeds().iter().any(|seed| seed == input), "a whole packet is lost");
}

/// The worker's datagrams for its next hop, in the few turns that a new link needs.
fn sent_on(tier: &mut Tier) -> Vec<Vec<u8>> {
    let mut egress = Vec::new();
    for _ in 0..4 {
        let out = tier.poll(WORKERS[0]);
        egress.extend(out.egress.iter().map(|(_, datagram)| datagram.to_vec()));
        for (_, what) in out.datagrams.iter() {
            tier.datagram(Sent { from: WORKERS[0], to: SWITCH, what: what.to_vec() });
        }
        tier.now = tier.now + Duration::from_millis(1);
        tier.turn(SWITCH);
    }
    egress
}

/// Each has all of the first two packets: in order, backwards, with a doubled fragment, and interleaved.
fn seeds() -> Vec<Vec<u8>> {
    let parts = |number| [(MORE, vec![number, 0, 24]), (MORE, vec![number, 3, 16]), (0, vec![number, 5, 24])];
    let both = [parts(0), parts(1)].concat();
    let orders: [&[usize]; 4] =
        [&[0, 1, 2, 3, 4, 5], &[5, 4, 3, 2, 1, 0], &[1, 1, 0, 2, 4, 4, 3, 5], &[0, 5, 3, 2, 1, 4]];
    orders.map(|order| script(order.iter().map(|&at| both[at].clone()))).into()
}
