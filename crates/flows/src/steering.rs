//! A switch's fast path: the slots of many ordinary packets at once.
//!
//! [`Policy::steering`] takes any packet, and branches on its direction and its protocol, which come in no order that a
//! processor can predict. This takes only IPv4 without options, and has no such branch. It copies each packet's headers into
//! columns, and then checks and hashes eight packets at a time with vector instructions. Whatever is not sound TCP or UDP
//! between routable addresses is left to [`Policy::steering`], which must give the same slots for the rest.

mod named;

use std::hint::select_unpredictable;
use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_wire::config::FIRST_PORT;
use ferry_wire::packet::tcp::{self, Flags};
use ferry_wire::packet::{Protocol, ipv4, udp};
use ferry_wire::{Network, Side, SlotId};
use multiversion::multiversion;
use zerocopy::{FromBytes, FromZeros};

pub use self::named::Claim;
use crate::Policy;
use crate::key::{Tuple, Way};
use crate::lookup::port_key;
use crate::service_ports::is_always_a_service;

/// IPv4, with a header of five words.
const NO_OPTIONS: u8 = 0x45;
const IP_BYTES: u32 = size_of::<ipv4::Header>() as u32;
/// An ordinary packet has room for UDP's header, whatever its protocol.
const HEADER_BYTES: usize = size_of::<ipv4::Header>() + size_of::<udp::Header>();
const TCP_HEADER_BYTES: usize = size_of::<ipv4::Header>() + size_of::<tcp::Header>();
/// SipHash ends its input with the length in bytes: of a client's address and port, of a protocol and two such ends, or of
/// those and a named tenant's VNI.
const CLIENT: u64 = 6 << 56;
const CONNECTION: u64 = 13 << 56;
const NAMED_CONNECTION: u64 = 17 << 56;
/// The most packets in a batch. A word has a bit for each.
pub const SLOT_BATCH_PACKETS: usize = u64::BITS as usize;
/// So many packets are worked on at once.
const LANES: usize = 8;
/// Takes the place of the way, and then of the slot, of a packet that is left to the general path.
const UNUSUAL: u32 = u32::MAX;

/// A bit for each usual combination of the five lowest flags.
const USUAL_FLAGS: u32 = {
    let [fin, syn, rst, psh, ack] = [Flags::FIN.0, Flags::SYN.0, Flags::RST.0, Flags::PSH.0, Flags::ACK.0];
    let beside_ack = 1 | 1 << psh | 1 << syn | 1 << rst | 1 << fin | 1 << (fin | psh);
    1 << syn | 1 << rst | beside_ack << ack
};

/// A packet that looks ordinary at first sight. It is no fragment and no ICMP, so it speaks for its own source.
#[derive(Clone, Copy)]
pub struct Ordinary<'a> {
    from: Network,
    vni: u32,
    headers: &'a [u8; HEADER_BYTES],
    /// See [`Columns::tcp`]. Zero if it is too short for TCP, as a flood's datagrams often are.
    tcp: u32,
    bytes: usize,
}

/// Ordinary packets whose slots are yet to be worked out.
pub struct SlotBatch<Tag> {
    hash_key: [u64; 2],
    count: usize,
    /// What the caller knows each by.
    tags: [Tag; SLOT_BATCH_PACKETS],
    columns: Columns,
    ways: Column,
    slots: Column,
    /// The low half of each one's hash, if any is a named tenant's.
    hashes: Column,
}

/// A word of each packet. The compiler turns a loop over these into vector instructions.
type Column = [u32; SLOT_BATCH_PACKETS];

/// Words of the headers have their first byte lowest, as SipHash reads them.
#[derive(FromZeros)]
struct Columns {
    ip: [Column; 5],
    ports: Column,
    /// The word that has UDP's length, and the one that has TCP's data offset and flags.
    udp: Column,
    tcp: Column,
    /// With any padding.
    bytes: Column,
    from: Column,
    vni: Column,
}

impl Policy {
    /// The pool's first address and how many it has, if that is all that a packet's way depends on.
    fn plain_pool(&self) -> Option<(u32, u32)> {
        self.pool.only_run().filter(|_| !self.service_ports.lists_ipv4() && !self.has_folded_vips())
    }
}

impl<'a> Ordinary<'a> {
    /// None if the packet needs more than [`SlotBatch`] knows.
    #[inline(always)]
    pub fn read(side: Side, vni: u32, packet: &'a [u8]) -> Option<Self> {
        let (headers, tcp) = match packet.first_chunk::<TCP_HEADER_BYTES>() {
            Some(all) => (all.first_chunk()?, u32::from_le_bytes(all.as_chunks().0[8])),
            None => {
                std::hint::cold_path();
                (packet.first_chunk()?, 0)
            }
        };
        let (ip, _) = ipv4::Header::ref_from_prefix(headers).ok()?;
        let is_ordinary =
            ip.version_and_words == NO_OPTIONS && !ip.is_fragment() && ip.protocol != Protocol::Icmp as u8;
        is_ordinary.then_some(Self { from: side.into(), vni, headers, tcp, bytes: packet.len() })
    }

    #[inline(always)]
    fn word(self, index: usize) -> u32 {
        u32::from_le_bytes(self.headers.as_chunks().0[index])
    }

    #[inline(always)]
    pub fn source(self) -> Ipv4Addr {
        address_of(self.word(3))
    }
}

impl<Tag: Copy + Default> SlotBatch<Tag> {
    /// The key is the configuration's `hash_key`.
    #[inline]
    pub fn new(hash_key: [u64; 2]) -> Self {
        let (tags, [ways, slots, hashes]) = ([Tag::default(); SLOT_BATCH_PACKETS], FromZeros::new_zeroed());
        Self { hash_key, count: 0, tags, columns: Columns::new_zeroed(), ways, slots, hashes }
    }

    /// Panics if the batch is full.
    #[inline(always)]
    pub fn push(&mut self, tag: Tag, packet: Ordinary) {
        let (Columns { ip, ports, udp, tcp, bytes, from, vni }, lane) = (&mut self.columns, self.count);
        self.tags[lane] = tag;
        ip.iter_mut().enumerate().for_each(|(word, column)| column[lane] = packet.word(word));
        [ports[lane], udp[lane], tcp[lane]] = [packet.word(5), packet.word(6), packet.tcp];
        [bytes[lane], from[lane], vni[lane]] = [packet.bytes as u32, packet.from.0, packet.vni];
        self.count = lane + 1;
    }

    /// Empties the batch, and gives each packet's tag, with its slot and its network. One that is left to the general path
    /// has its VNI instead.
    ///
    /// If any tenant has a name, a packet from the tenants' side gets a slot only if its peer `may_send` for its source.
    #[inline]
    pub fn take_slots(
        &mut self,
        policy: &Policy,
        mut may_send: impl FnMut(Tag, Claim) -> bool,
    ) -> impl Iterator<Item = (Tag, Result<(SlotId, Network), u32>)> {
        let (count, pool) = (std::mem::take(&mut self.count), policy.plain_pool());
        find_ways(&self.columns, count, pool.unwrap_or_default(), &mut self.ways);
        let mut named = 0;
        if policy.routes.has_named_tenants() {
            let may_send = |lane: usize, claim: Claim| may_send(self.tags[lane], claim);
            named = self.columns.find_tenants(count, &policy.routes, &mut self.ways, may_send);
        }
        if pool.is_none() {
            self.correct_ways(count, policy);
        }
        let (packets, hashes) = ((&self.columns, &self.ways), (named != 0).then_some(&mut self.hashes));
        hash_to_slots(self.hash_key, packets, count, policy.slots(), &mut self.slots, hashes);
        if policy.routes.has_folded_tenants() {
            self.columns.fold(named, policy, [&self.ways, &self.hashes], &mut self.slots);
        }
        // The slot of such a packet is its port's, whatever its hash.
        for lane in lanes_of(lanes_where(&self.ways, count, Way::ToPublic as u32)) {
            let located = policy.pool.locate(self.columns.tuple(lane).destination);
            self.slots[lane] = located.map_or(UNUSUAL, |(slot, _)| slot.0);
        }
        let Self { tags, slots, columns: Columns { from, vni, .. }, .. } = &*self;
        (0..count.min(SLOT_BATCH_PACKETS)).map(move |lane| match slots[lane] {
            UNUSUAL => (tags[lane], Err(vni[lane])),
            slot => (tags[lane], Ok((SlotId(slot), Network(from[lane])))),
        })
    }

    /// For a policy whose ways take lookups. A packet for a folded tenant's VIP is left to the general path.
    #[inline(never)]
    fn correct_ways(&mut self, count: usize, policy: &Policy) {
        for (lane, way) in self.ways.iter_mut().enumerate().take(count).filter(|(_, way)| **way != UNUSUAL) {
            let is_udp = self.columns.protocol(lane) == Protocol::Udp as u32;
            let protocol = select_unpredictable(is_udp, Protocol::Udp, Protocol::Tcp);
            let (from, tuple) = (Network(self.columns.from[lane]), self.columns.tuple(lane));
            *way = match policy.home_of_vip(tuple.destination, protocol) {
                Some(_) => UNUSUAL,
                None => port_key(from, protocol, tuple, policy).way as u32,
            };
        }
    }
}

impl Columns {
    #[inline(always)]
    fn protocol(&self, lane: usize) -> u32 {
        self.ip[2][lane] >> 8 & 0xFF
    }

    #[inline(always)]
    fn tuple(&self, lane: usize) -> Tuple {
        let ports = self.ports[lane].swap_bytes();
        Tuple {
            source: SocketAddrV4::new(address_of(self.ip[3][lane]), (ports >> 16) as u16),
            destination: SocketAddrV4::new(address_of(self.ip[4][lane]), ports as u16),
        }
    }

    /// What a word of the IP header adds to its checksum.
    #[inline(always)]
    fn halves(&self, word: usize, lane: usize) -> u32 {
        (self.ip[word][lane] & 0xFFFF) + (self.ip[word][lane] >> 16)
    }

    /// Reads the payload as both protocols. A loop or an iterator here would keep the compiler from using vectors.
    #[inline(always)]
    fn is_sound(&self, lane: usize) -> bool {
        let sum = self.halves(0, lane)
            + self.halves(1, lane)
            + self.halves(2, lane)
            + self.halves(3, lane)
            + self.halves(4, lane);
        let total_bytes = self.ip[0][lane].swap_bytes() & 0xFFFF;
        let is_tcp = self.protocol(lane) == Protocol::Tcp as u32;
        let is_udp = self.protocol(lane) == Protocol::Udp as u32;
        let least =
            select_unpredictable(is_tcp, size_of::<tcp::Header>() as u32, size_of::<udp::Header>() as u32);
        let stated =
            select_unpredictable(is_tcp, (self.tcp[lane] & 0xF0) >> 2, self.udp[lane].swap_bytes() >> 16);
        let has_usual_flags = USUAL_FLAGS >> (self.tcp[lane] >> 8 & 31) & 1 == 1;
        ((sum & 0xFFFF) + (sum >> 16) == 0xFFFF)
            & (is_tcp & has_usual_flags | is_udp)
            & (least <= stated)
            & (IP_BYTES + stated <= total_bytes)
            & (total_bytes <= self.bytes[lane])
            & !ipv4::is_martian(address_of(self.ip[3][lane]))
            & !ipv4::is_martian(address_of(self.ip[4][lane]))
    }
}

#[inline(always)]
fn address_of(word: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(word.swap_bytes())
}

/// Goes over whole vectors, as many as have so many packets.
#[inline(always)]
fn for_lanes(count: usize, mut work: impl FnMut(usize)) {
    for vector in 0..count.div_ceil(LANES).min(SLOT_BATCH_PACKETS / LANES) {
        for lane in 0..LANES {
            work(vector * LANES + lane);
        }
    }
}

/// A bit for each of the first so many lanes that has this value.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vbmi2", "x86_64+avx2"))]
fn lanes_where(column: &Column, count: usize, value: u32) -> u64 {
    let bits_of =
        |half: &[u32]| (0..).zip(half).fold(0, |bits, (lane, &it)| bits | u32::from(it == value) << lane);
    let (low, high) = column.split_at(SLOT_BATCH_PACKETS / 2);
    (u64::from(bits_of(low)) | u64::from(bits_of(high)) << u32::BITS) & !u64::MAX.unbounded_shl(count as u32)
}

#[inline(always)]
fn lanes_of(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (bits != 0).then_some(bits.trailing_zeros() as usize % SLOT_BATCH_PACKETS);
        bits &= bits.wrapping_sub(1);
        lane
    })
}

/// Checks each packet, and gives it the way that [`port_key`] would under a [plain pool](Policy::plain_pool).
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vbmi2", "x86_64+avx2"))]
fn find_ways(columns: &Columns, count: usize, pool: (u32, u32), ways: &mut Column) {
    let choose =
        |is_first, first: Way, second: Way| select_unpredictable(is_first, first as u32, second as u32);
    for_lanes(
        count,
        #[inline(always)]
        |lane| {
            let (from, ports) = (Network(columns.from[lane]), columns.ports[lane].swap_bytes());
            let is_public = (columns.ip[4][lane].swap_bytes().wrapping_sub(pool.0) < pool.1)
                & (ports & 0xFFFF >= u32::from(FIRST_PORT));
            let from_outside = choose(is_public, Way::ToPublic, Way::ToVip);
            let from_inside =
                choose(is_always_a_service(from, (ports >> 16) as u16), Way::FromBackend, Way::FromTenant);
            let if_sound = select_unpredictable(from == Network::OUTSIDE, from_outside, from_inside);
            ways[lane] = select_unpredictable(columns.is_sound(lane), if_sound, UNUSUAL);
        },
    );
}

/// SipHash-1-3, scaled to the number of slots. No library hashes several messages at once, so it is written out here.
/// A named tenant's input has a block more, so that is worked out only if there is room for the `hashes`.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vbmi2", "x86_64+avx2"))]
fn hash_to_slots(
    key: [u64; 2],
    (columns, ways): (&Columns, &Column),
    count: usize,
    all_slots: u32,
    slots: &mut Column,
    hashes: Option<&mut Column>,
) {
    let constants = [*b"somepseu", *b"dorandom", *b"lygenera", *b"tedbytes"].map(u64::from_be_bytes);
    let start = [constants[0] ^ key[0], constants[1] ^ key[1], constants[2] ^ key[0], constants[3] ^ key[1]];
    match hashes {
        None => for_lanes(
            count,
            #[inline(always)]
            |lane| slots[lane] = scale(columns.hash(start, lane, ways[lane], false), ways[lane], all_slots),
        ),
        Some(hashes) => for_lanes(
            count,
            #[inline(always)]
            |lane| {
                let hash = columns.hash(start, lane, ways[lane], true);
                (slots[lane], hashes[lane]) = (scale(hash, ways[lane], all_slots), hash as u32);
            },
        ),
    }
}

/// The same as `hash::scale`. Vectors multiply only halves of words.
#[inline(always)]
fn scale(hash: u64, way: u32, all_slots: u32) -> u32 {
    let all_slots = u64::from(all_slots);
    let scaled = (((hash >> 32) * all_slots + ((u64::from(hash as u32) * all_slots) >> 32)) >> 32) as u32;
    select_unpredictable(way == UNUSUAL, UNUSUAL, scaled)
}

impl Columns {
    /// A client's input has only the last block, and only a named tenant's has the middle one.
    #[inline(always)]
    fn hash(&self, start: [u64; 4], lane: usize, way: u32, may_be_named: bool) -> u64 {
        let (ports, is_connection) = (u64::from(self.ports[lane]), way == Way::FromTenant as u32);
        let source = u64::from(self.ip[3][lane]) | (ports & 0xFFFF) << 32;
        let destination = u64::from(self.ip[4][lane]) | (ports >> 16) << 32;
        let client = select_unpredictable(way == Way::ToVip as u32, source, destination) | CLIENT;
        let first = u64::from(self.protocol(lane)) | source << 8 | destination << 56;
        let mut state = compress_if(is_connection, start, first);
        let mut last = select_unpredictable(is_connection, destination >> 8 | CONNECTION, client);
        if may_be_named {
            let is_named = is_connection & (self.from[lane] > Network::from(Side::Tenants).0);
            let vni = u64::from(self.vni[lane].swap_bytes());
            state = compress_if(is_named, state, destination >> 8 | vni << 40);
            last = select_unpredictable(is_named, vni >> 24 | NAMED_CONNECTION, last);
        }
        let [a, b, c, d] = compress(state, last);
        let [a, b, c, d] = round(round(round([a, b, c ^ 0xff, d])));
        a ^ b ^ c ^ d
    }
}

#[inline(always)]
fn compress_if(has_block: bool, state: [u64; 4], block: u64) -> [u64; 4] {
    let [a, b, c, d] = compress(state, block);
    let either = |after, word: usize| select_unpredictable(has_block, after, state[word]);
    [either(a, 0), either(b, 1), either(c, 2), either(d, 3)]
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
    use ferry_wire::ConfigFile;
    use ferry_wire::table::RoutingTable;
    use proptest::prelude::*;

    use super::*;
    use crate::Discard;

    const PUBLIC: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
    const BACKEND: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
    /// The VIP has a port of the pool, and its backend one that a client could have.
    const CONFIG: &str = "public = ['198.18.0.1']
        vips = [{ address = '198.18.0.1:8080', backends = [{ address = '10.0.0.2:50000' }] }]";
    /// With these no lookup is needed, and the ways are worked out by vectors too.
    const PLAIN_CONFIG: &str = "public = ['198.18.0.1']
        vips = [{ address = '203.0.113.1:8080', backends = [{ address = '10.0.0.2:80' }] }]";
    const OWN_VNI: u32 = 0xAB_CDEF;
    /// One has a VNI of its own, and the other shares the default tenant's.
    const TENANTS: &str = "[tenants.acme]
        vni = 0xABCDEF
        routes = [{ prefix = '0.0.0.0/2', via = ['192.0.2.7:4789'], mac = '02:00:00:00:00:07' }]
        [tenants.beta]
        vni = 1
        routes = [{ prefix = '64.0.0.0/3', via = ['192.0.2.8:4789'], mac = '02:00:00:00:00:08' }]";

    /// A packet's side and its VNI.
    type From = (Side, u32);
    const OUTSIDE: From = (Side::Outside, 2);

    fn by_fast_path(
        policy: &Policy,
        key: [u64; 2],
        (side, vni): From,
        packet: &[u8],
    ) -> Option<(SlotId, Network)> {
        let mut batch = SlotBatch::new(key);
        batch.push((), Ordinary::read(side, vni, packet)?);
        batch.take_slots(policy, |_, _| true).next().unwrap().1.ok()
    }

    fn by_general_path(policy: &Policy, (side, vni): From, packet: &[u8]) -> Option<(SlotId, Network)> {
        let steering = policy.steering(side.into(), Some(vni), packet).ok().filter(|it| !it.is_flowless)?;
        Some((steering.slot, steering.named_route.map_or(side.into(), |it| it.network)))
    }

    prop_compose! {
        fn any_table()(
            key in any::<[u64; 2]>(),
            slots in 1..200_000_u32,
            config in prop::sample::select(&[CONFIG, PLAIN_CONFIG][..]),
            tenant in prop::sample::select(&["", TENANTS][..]),
            is_port_held in any::<bool>(),
        ) -> RoutingTable {
            let file: ConfigFile = toml::from_str(&format!("{config}\n{tenant}")).unwrap();
            let mut table = RoutingTable::new(0, file.resolve(key).unwrap());
            table.config.slots = slots;
            table.held_ports.extend(is_port_held.then_some(SocketAddrV4::new(PUBLIC, 8080)));
            table
        }
    }

    prop_compose! {
        fn sound_packet()(
            from in prop::sample::select(&[OUTSIDE, (Side::Backends, 3), (Side::Tenants, 1), (Side::Tenants, OWN_VNI)][..]),
            source in prop_oneof![Just(BACKEND.to_bits()), 0x0100_0000..0x7f00_0000_u32],
            destination in prop_oneof![Just(PUBLIC.to_bits()), 0xb000_0000..0xe000_0000_u32],
            ports in [prop_oneof![Just(50_000), any::<u16>()], prop_oneof![Just(8080), any::<u16>()]],
            is_tcp in any::<bool>(),
            payload_bytes in 0..=12_usize,
        ) -> (From, Vec<u8>) {
            let (ip, mut packet) = (PacketBuilder::ipv4(source.to_be_bytes(), destination.to_be_bytes(), 9), Vec::new());
            if is_tcp {
                ip.tcp(ports[0], ports[1], 1, 1000).ack(1).write(&mut packet, &[]).unwrap();
            } else {
                ip.udp(ports[0], ports[1]).write(&mut packet, &vec![7; payload_bytes]).unwrap();
            }
            (from, packet)
        }
    }

    #[test]
    fn the_tables_of_these_tests_take_both_ways() {
        let is_plain = |config| {
            let file: ConfigFile = toml::from_str(config).unwrap();
            Policy::of(&RoutingTable::new(0, file.resolve([1, 2]).unwrap())).plain_pool().is_some()
        };
        assert_eq!([CONFIG, PLAIN_CONFIG].map(is_plain), [false, true]);
    }

    #[test]
    fn a_packet_from_or_to_a_martian_address_is_left_to_the_general_path() {
        let file: ConfigFile = toml::from_str(PLAIN_CONFIG).unwrap();
        let table = RoutingTable::new(0, file.resolve([1, 2]).unwrap());
        let policy = Policy::of(&table);
        let martians = [[0, 1, 2, 3], [127, 0, 0, 1], [169, 254, 0, 1], [224, 0, 0, 1], [255; 4]];
        for address in martians.into_iter().chain([[1; 4], [169, 253, 0, 1], [223, 255, 255, 255]]) {
            for (source, destination) in [(address, [9; 4]), ([9; 4], address)] {
                let mut packet = Vec::new();
                PacketBuilder::ipv4(source, destination, 9).udp(1, 2).write(&mut packet, &[7; 12]).unwrap();
                assert!(Ordinary::read(Side::Outside, 2, &packet).is_some());
                let slot = by_fast_path(&policy, [1, 2], OUTSIDE, &packet);
                assert_eq!(slot.is_none(), martians.contains(&address), "{address:?}");
            }
        }
    }

    #[test]
    fn an_empty_datagram_is_ordinary_and_no_packet_that_is_cut_short_gets_a_slot() {
        let config = ferry_wire::ConfigFile::default().resolve([1, 2]).unwrap();
        let policy = Policy::new(&config);
        let (ip, mut datagram, mut segment) = (|| PacketBuilder::ipv4([1; 4], [9; 4], 9), vec![], vec![]);
        ip().udp(1, 2).write(&mut datagram, &[]).unwrap();
        ip().tcp(1, 2, 3, 4).syn().write(&mut segment, &[]).unwrap();
        for whole in [datagram, segment] {
            for packet in (HEADER_BYTES..=whole.len()).map(|length| &whole[..length]) {
                assert!(Ordinary::read(Side::Outside, 2, packet).is_some());
                let slot = by_fast_path(&policy, config.hash_key, OUTSIDE, packet).map(|(slot, _)| slot);
                assert_eq!(slot.is_some(), packet.len() == whole.len());
                assert_eq!(slot, policy.steer(Network::OUTSIDE, packet).ok());
            }
        }
    }

    proptest! {
        #[test]
        fn a_batch_gets_the_slots_that_its_packets_get_alone(
            table in any_table(),
            packets in prop::collection::vec(sound_packet(), 0..3 * SLOT_BATCH_PACKETS),
        ) {
            let (policy, mut batch) = (Policy::of(&table), SlotBatch::new(table.config.hash_key));
            for packets in packets.chunks(SLOT_BATCH_PACKETS) {
                for (tag, ((side, vni), packet)) in packets.iter().enumerate() {
                    batch.push(tag, Ordinary::read(*side, *vni, packet).unwrap());
                }
                let is_vouched_for = |tag: usize| !tag.is_multiple_of(5);
                let slots = Vec::from_iter(batch.take_slots(&policy, |tag, _| is_vouched_for(tag)));
                prop_assert_eq!(slots.len(), packets.len());
                for (tag, found) in slots {
                    let (from, packet) = &packets[tag];
                    let is_asked = from.0 == Side::Tenants && !table.config.tenants.is_empty();
                    let general = by_general_path(&policy, *from, packet).unwrap();
                    prop_assert_eq!(found, (!is_asked || is_vouched_for(tag)).then_some(general).ok_or(from.1));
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
            let (policy, (side, vni)) = (Policy::of(&table), from);
            for (at, value) in (0..sound.len()).flat_map(|at| (0..=u8::MAX).map(move |value| (at, value))) {
                let mut packet = sound.clone();
                packet[at] = value;
                if mends_checksum {
                    let (header, _) = ipv4::Header::read_from_prefix(&packet).unwrap();
                    header.write_with_checksum(&mut packet[..size_of::<ipv4::Header>()]);
                }
                if let Some(ordinary) = Ordinary::read(side, vni, &packet) {
                    let general = policy.steering(side.into(), Some(vni), &packet);
                    let source = ipv4::Header::ref_from_prefix(&packet).unwrap().0.source();
                    prop_assert_eq!(ordinary.source(), source);
                    // What a switch must do with these depends on their peer, and on more than their first address.
                    prop_assert!(!matches!(general, Err(Discard::Fragment | Discard::NotIpv4)));
                    prop_assert!(general.ok().is_none_or(|it| it.source == source));
                    if let Some(found) = by_fast_path(&policy, table.config.hash_key, from, &packet) {
                        prop_assert_eq!(by_general_path(&policy, from, &packet), Some(found));
                    }
                }
            }
        }
    }
}
