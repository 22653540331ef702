//! A switch's fast path: the slots of many ordinary packets at once.
//!
//! [`Policy::steering`] takes any packet, and branches on its direction and its protocol, which come in no order that a
//! processor can predict. This takes only sound TCP and UDP in IPv4 without options, has no such branch, and hashes
//! a whole batch with vector instructions. Every other packet is left to [`Policy::steering`], which must give the same slots.

use std::hint::select_unpredictable;
use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_wire::packet::tcp::{self, Flags};
use ferry_wire::packet::{Protocol, ipv4, udp};
use ferry_wire::{Network, SlotId, TenantId};
use multiversion::multiversion;
use zerocopy::FromBytes;

use crate::Policy;
use crate::lookup::{port_key, port_tuple};
use crate::record::Way;

/// IPv4, with a header of five words.
const NO_OPTIONS: u8 = 0x45;
/// SipHash ends its input with the length in bytes: of a client's address and port, or of a protocol and two such ends.
const CLIENT: u64 = 6 << 56;
const CONNECTION: u64 = 13 << 56;
/// The widest vector has this many words.
const LANES: usize = 8;

/// What decides the slot of an ordinary packet.
#[derive(Clone, Copy)]
pub struct Ordinary {
    pub source: Ipv4Addr,
    is_to_public_port: bool,
    /// The input of the hash. A client's has only the second block, and for a public port that is the port.
    blocks: [u64; 2],
}

/// Ordinary packets whose slots are yet to be worked out.
pub struct SlotBatch {
    hash_key: [u64; 2],
    count: usize,
    /// The caller's number for each.
    tags: [u16; Self::PACKETS],
    blocks: [[u64; Self::PACKETS]; 2],
    slots: [u32; Self::PACKETS],
    /// A bit for each packet for a public port. Its slot is that port's, whatever its hash.
    to_public_ports: u32,
}

impl Policy {
    /// None unless the packet is sound TCP or UDP between two routable addresses, `from` needs no route to say whose it is,
    /// and it is not for a folded tenant's VIP.
    #[inline(always)]
    pub fn read_ordinary(&self, from: Network, packet: &[u8]) -> Option<Ordinary> {
        let (ip, payload) = ipv4::Header::ref_from_prefix(packet).ok()?;
        let payload_bytes = usize::from(ip.total_bytes.get()).wrapping_sub(size_of::<ipv4::Header>());
        let is_sound = (ip.version_and_words == NO_OPTIONS)
            & (payload_bytes <= payload.len())
            & ip.checksum_is_right(&[])
            & !ip.is_fragment()
            & is_sound_transport(ip.protocol, payload, payload_bytes)?;
        if !is_sound
            || ipv4::is_martian(ip.source())
            || ipv4::is_martian(ip.destination())
            || from.0 >= self.first_routed_network()
        {
            return None;
        }
        let tuple = port_tuple(ip, payload).ok()?;
        let protocol = select_unpredictable(ip.protocol == Protocol::Udp as u8, Protocol::Udp, Protocol::Tcp);
        let way = port_key(from, protocol, tuple, self).way;
        if self.home_of_vip(tuple.destination, protocol).is_some() {
            return None;
        }
        let [source, destination] = [tuple.source, tuple.destination].map(word_of);
        let client = select_unpredictable(way == Way::ToVip, source, destination) | CLIENT;
        let blocks = [
            u64::from(ip.protocol) | source << 8 | destination << 56,
            select_unpredictable(way == Way::FromTenant, destination >> 8 | CONNECTION, client),
        ];
        Some(Ordinary { source: ip.source(), is_to_public_port: way == Way::ToPublic, blocks })
    }

    /// Where tenants have names, only a route says whose a packet is. As one comparison, that takes no branch on the side.
    #[inline(always)]
    fn first_routed_network(&self) -> u32 {
        select_unpredictable(self.routes.has_named_tenants(), Network::from(TenantId::DEFAULT).0, u32::MAX)
    }
}

/// Reads the payload as both protocols. It has so many `bytes`, and then any padding. None if it is too short for that.
#[inline(always)]
fn is_sound_transport(protocol: u8, payload: &[u8], bytes: usize) -> Option<bool> {
    let (tcp, _) = tcp::Header::ref_from_prefix(payload).ok()?;
    let (udp, _) = udp::Header::ref_from_prefix(payload).ok()?;
    let is_tcp = protocol == Protocol::Tcp as u8;
    let (least, stated) = select_unpredictable(
        is_tcp,
        (size_of::<tcp::Header>(), usize::from(tcp.data_offset >> 4) * 4),
        (size_of::<udp::Header>(), usize::from(udp.total_bytes.get())),
    );
    let is_known = is_tcp & (USUAL_FLAGS >> (tcp.flags.0 % 32) & 1 == 1) | (protocol == Protocol::Udp as u8);
    Some(is_known & (least <= stated) & (stated <= bytes))
}

/// A bit for each usual combination of the five lowest flags.
const USUAL_FLAGS: u32 = {
    let [fin, syn, rst, psh, ack] = [Flags::FIN.0, Flags::SYN.0, Flags::RST.0, Flags::PSH.0, Flags::ACK.0];
    let beside_ack = 1 | 1 << psh | 1 << syn | 1 << rst | 1 << fin | 1 << (fin | psh);
    1 << syn | 1 << rst | beside_ack << ack
};

impl SlotBatch {
    /// The most that it holds.
    pub const PACKETS: usize = 32;

    /// The key is the configuration's `hash_key`.
    pub fn new(hash_key: [u64; 2]) -> Self {
        let (tags, blocks, slots) = Default::default();
        Self { hash_key, count: 0, tags, blocks, slots, to_public_ports: 0 }
    }

    /// Panics if the batch is full.
    #[inline(always)]
    pub fn push(&mut self, tag: u16, packet: Ordinary) {
        let position = self.count;
        self.tags[position] = tag;
        [self.blocks[0][position], self.blocks[1][position]] = packet.blocks;
        self.to_public_ports |= u32::from(packet.is_to_public_port) << position;
        self.count = position + 1;
    }

    /// Empties the batch, and gives each packet's tag and slot.
    #[inline]
    pub fn take_slots(&mut self, policy: &Policy) -> impl Iterator<Item = (u16, SlotId)> + Clone {
        let count = std::mem::take(&mut self.count);
        hash_to_slots(
            self.hash_key,
            &self.blocks,
            policy.slots(),
            &mut self.slots[..count.next_multiple_of(LANES)],
        );
        while self.to_public_ports != 0 {
            let position = self.to_public_ports.trailing_zeros() as usize;
            self.to_public_ports &= self.to_public_ports - 1;
            if let Some((slot, _)) = policy.pool.locate(end_of(self.blocks[1][position])) {
                self.slots[position] = slot.0;
            }
        }
        self.tags[..count].iter().zip(&self.slots).map(|(&tag, &slot)| (tag, SlotId(slot)))
    }
}

/// The six bytes of an address and a port in network order, as SipHash reads them.
#[inline(always)]
fn word_of(end: SocketAddrV4) -> u64 {
    u64::from(end.ip().to_bits().swap_bytes()) | u64::from(end.port().swap_bytes()) << 32
}

#[inline(always)]
fn end_of(word: u64) -> SocketAddrV4 {
    SocketAddrV4::new((word as u32).swap_bytes().into(), ((word >> 32) as u16).swap_bytes())
}

/// A word of each of several hashes. The compiler turns operations on these into vector instructions.
type Lanes = [u64; LANES];

/// SipHash-1-3, scaled to the `count` of slots. No library hashes several messages at once, so it is written out here.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vbmi2", "x86_64+avx2"))]
fn hash_to_slots(key: [u64; 2], blocks: &[[u64; SlotBatch::PACKETS]; 2], count: u32, slots: &mut [u32]) {
    let constants = [*b"somepseu", *b"dorandom", *b"lygenera", *b"tedbytes"].map(u64::from_be_bytes);
    let start = [constants[0] ^ key[0], constants[1] ^ key[1], constants[2] ^ key[0], constants[3] ^ key[1]];
    let [firsts, lasts]: [&[Lanes]; 2] = [blocks[0].as_chunks().0, blocks[1].as_chunks().0];
    for ((slots, firsts), lasts) in slots.as_chunks_mut::<LANES>().0.iter_mut().zip(firsts).zip(lasts) {
        for lane in 0..LANES {
            let (hash, count) = (sip_hash(start, firsts[lane], lasts[lane]), u64::from(count));
            // The same as `hash::scale`. Vectors multiply only halves of words.
            slots[lane] = (((hash >> 32) * count + ((u64::from(hash as u32) * count) >> 32)) >> 32) as u32;
        }
    }
}

#[inline(always)]
fn sip_hash(start: [u64; 4], first: u64, last: u64) -> u64 {
    let [a, b, c, d] = compress(start, first);
    let either =
        |after_first, word: usize| select_unpredictable(last >= CONNECTION, after_first, start[word]);
    let [a, b, c, d] = compress([either(a, 0), either(b, 1), either(c, 2), either(d, 3)], last);
    let [a, b, c, d] = round(round(round([a, b, c ^ 0xff, d])));
    a ^ b ^ c ^ d
}

#[inline(always)]
fn compress([a, b, c, d]: [u64; 4], block: u64) -> [u64; 4] {
    let [a, b, c, d] = round([a, b, c, d ^ block]);
    [a ^ block, b, c, d]
}

#[inline(always)]
fn round([a, b, c, d]: [u64; 4]) -> [u64; 4] {
    let (a, c) = (a.wrapping_add(b), c.wrapping_add(d));
    let (b, d) = (b.rotate_left(13) ^ a, d.rotate_left(16) ^ c);
    let (a, c) = (a.rotate_left(32).wrapping_add(d), c.wrapping_add(b));
    [a, b.rotate_left(17) ^ c, c.rotate_left(32), d.rotate_left(21) ^ a]
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use ferry_wire::table::RoutingTable;
    use ferry_wire::{ConfigFile, Side};
    use proptest::prelude::*;

    use super::*;

    const PUBLIC: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
    const BACKEND: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
    /// The VIP has a port of the pool, and its backend one that a client could have.
    const CONFIG: &str = "public = ['198.18.0.1']
        vips = [{ address = '198.18.0.1:8080', backends = [{ address = '10.0.0.2:50000' }] }]";
    const TENANT: &str = "[tenants.acme]
        vni = 5001
        routes = [{ prefix = '10.0.0.0/24', via = ['192.0.2.7:4789'], mac = '02:00:00:00:00:07' }]";

    prop_compose! {
        fn any_table()(
            key in any::<[u64; 2]>(),
            slots in 1..200_000_u32,
            tenant in prop::sample::select(&["", TENANT][..]),
            is_port_held in any::<bool>(),
        ) -> RoutingTable {
            let file: ConfigFile = toml::from_str(&format!("{CONFIG}\n{tenant}")).unwrap();
            let mut table = RoutingTable::new(0, file.resolve(key).unwrap());
            table.config.slots = slots;
            table.held_ports.extend(is_port_held.then_some(SocketAddrV4::new(PUBLIC, 8080)));
            table
        }
    }

    prop_compose! {
        fn sound_packet()(
            side in prop::sample::select(&Side::ALL[..]),
            source in prop_oneof![Just(BACKEND.to_bits()), 0x0100_0000..0x7f00_0000_u32],
            destination in prop_oneof![Just(PUBLIC.to_bits()), 0xb000_0000..0xe000_0000_u32],
            ports in [prop_oneof![Just(50_000), any::<u16>()], prop_oneof![Just(8080), any::<u16>()]],
            is_tcp in any::<bool>(),
        ) -> (Network, Vec<u8>) {
            let (ip, mut packet) = (PacketBuilder::ipv4(source.to_be_bytes(), destination.to_be_bytes(), 9), Vec::new());
            if is_tcp {
                ip.tcp(ports[0], ports[1], 1, 1000).ack(1).write(&mut packet, &[]).unwrap();
            } else {
                ip.udp(ports[0], ports[1]).write(&mut packet, &[7; 12]).unwrap();
            }
            (side.into(), packet)
        }
    }

    proptest! {
        #[test]
        fn a_batch_gets_the_slots_that_its_packets_get_alone(
            table in any_table(),
            packets in prop::collection::vec(sound_packet(), 0..4 * SlotBatch::PACKETS),
        ) {
            let (policy, mut batch) = (Policy::of(&table), SlotBatch::new(table.config.hash_key));
            let needs_route = |(from, _): &(Network, _)| from.side() == Side::Tenants && !table.config.tenants.is_empty();
            let (left, packets): (Vec<_>, Vec<_>) = packets.into_iter().partition(needs_route);
            prop_assert!(left.iter().all(|(from, packet)| policy.read_ordinary(*from, packet).is_none()));
            for packets in packets.chunks(SlotBatch::PACKETS) {
                for (tag, (from, packet)) in (0..).zip(packets) {
                    batch.push(tag, policy.read_ordinary(*from, packet).unwrap());
                }
                let slots = Vec::from_iter(batch.take_slots(&policy));
                prop_assert_eq!(slots.len(), packets.len());
                for (tag, slot) in slots {
                    let (from, packet) = &packets[usize::from(tag)];
                    prop_assert_eq!(policy.steer(*from, packet), Ok(slot));
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn no_value_of_any_byte_has_it_take_what_the_general_path_refuses_or_steers_elsewhere(
            table in any_table(),
            (from, sound) in sound_packet(),
            mends_checksum in any::<bool>(),
        ) {
            let (policy, mut batch) = (Policy::of(&table), SlotBatch::new(table.config.hash_key));
            let vni = Some(table.config.edge.vni(from.side()));
            for (at, value) in (0..sound.len()).flat_map(|at| (0..=u8::MAX).map(move |value| (at, value))) {
                let mut packet = sound.clone();
                packet[at] = value;
                if mends_checksum {
                    let (header, _) = ipv4::Header::read_from_prefix(&packet).unwrap();
                    header.write_with_checksum(&mut packet[..size_of::<ipv4::Header>()]);
                }
                if let Some(ordinary) = policy.read_ordinary(from, &packet) {
                    batch.push(0, ordinary);
                    let general = policy.steering(from, vni, &packet).map(|it| (it.slot, it.is_flowless));
                    prop_assert_eq!(general, Ok((batch.take_slots(&policy).next().unwrap().1, false)));
                }
            }
        }
    }
}
