//! Whose packets fill a queue, so that the heaviest senders can be shed first.
//!
//! A flood may come from one address, or from many addresses of one tenant. So each packet is
//! counted under its source and under its tenant. The counts are kept in a count-min sketch, which has a fixed
//! size however many addresses a flood forges. A packet is ranked by comparing its counts with those of a random sample
//! of the queue, so no fixed share decides who is heavy.

use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Protocol, ipv4, tcp};
use ferry_wire::{Network, Side};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each name is counted in three of these cells. With one, a light sender in a thousand would share the fate of a flood.
const CELL_BITS: u32 = 12;
const SAMPLES: usize = 64;
/// A difference of so few packets is chance.
const NOISE: u32 = 4;
/// A network's SYNs are a flood from this part of the queue on.
const SYN_FLOOD_FROM: u32 = 16;

/// A keyed hash of a packet's source address, which is odd. A flood of SYNs has no true source, so for a SYN it is a hash of
/// the destination, and even.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender(pub(super) u32);

impl Sender {
    /// No flag but SYN counts: a switch cannot tell whether a packet has a flow, so anyone could claim that.
    pub fn of(packet: &[u8], key: u64) -> Self {
        let segment = ipv4::split(packet).ok().filter(|(ip, ..)| ip.protocol == Protocol::Tcp as u8);
        let header = segment.and_then(|(.., segment)| tcp::split(segment).ok());
        let is_syn = header.is_some_and(|(it, ..)| it.flags.any(Flags::SYN) && !it.flags.any(Flags::ACK));
        let hash = |at: usize| xxh3_64_with_seed(packet.get(at..at + 4).unwrap_or_default(), key) as u32;
        Self(if is_syn { hash(16) & !1 } else { hash(12) | 1 })
    }

    /// Whether the packet would open a TCP connection.
    pub fn is_syn(self) -> bool {
        self.0 & 1 == 0
    }

    /// The cells of its source and of its network. Tenants may use the same addresses.
    #[inline]
    fn cells(self, network: Network) -> [[usize; 3]; 2] {
        // All of a tenant's SYNs count together. Those from outside count by the public address that they are for.
        let source = if self.is_syn() && network.side() != Side::Outside { 0 } else { self.0 };
        [(1, source), (2, 0)].map(|(kind, name)| {
            let name = u64::from(network.0) << 32 | u64::from(name);
            let hash = xxh3_64_with_seed(&name.to_le_bytes(), kind) as usize;
            [0, 1, 2].map(|nth| (hash >> (nth * CELL_BITS)) % (1 << CELL_BITS))
        })
    }
}

/// How a packet compares with the others in its queue.
pub struct Rank {
    /// The share of them that should be shed before it.
    pub heavier: f32,
    /// Whether it should be shed before any of them, or its sender has most of the queue.
    pub is_heavy: bool,
    /// Whether it is part of a flood of SYNs, and whether such a flood should be shed before it.
    pub is_syn_flood: bool,
    pub follows_syn_flood: bool,
}

/// In packets.
#[derive(Clone, Copy, Default)]
struct Weight {
    /// Of its source or its tenant, whichever is the heavier.
    group: u32,
    /// This decides between packets whose groups weigh about the same.
    source: u32,
}

impl Weight {
    /// Stands for the source of a flood of SYNs. No queue is as long.
    const SYN_FLOOD: u32 = 1 << 30;

    #[inline]
    fn exceeds(self, other: Self) -> bool {
        let is_more = |one: u32, other: u32| one > other + other / 3 + NOISE;
        is_more(self.group, other.group)
            | !is_more(other.group, self.group) & is_more(self.source, other.source)
    }
}

/// The counts of one queue.
pub struct Senders {
    cells: Box<[u32; 1 << CELL_BITS]>,
    packets: u32,
    of_named_tenants: u32,
    /// Some packets that have lately been added, and their weights as of a few packets ago.
    sample: Vec<(Sender, Network)>,
    weights: Vec<Weight>,
    added: u64,
    changes_since_weighing: u32,
}

impl Default for Senders {
    fn default() -> Self {
        Self {
            cells: Box::new([0; _]),
            packets: 0,
            of_named_tenants: 0,
            sample: Vec::new(),
            weights: Vec::new(),
            added: 0,
            changes_since_weighing: 0,
        }
    }
}

impl Senders {
    pub fn packets(&self) -> u32 {
        self.packets
    }

    pub fn add(&mut self, sender: Sender, network: Network) {
        if self.packets == 0 {
            self.sample.clear();
        }
        self.count(sender, network, 1);
        self.added += 1;
        // Reservoir sampling. It goes by the length of the queue, so the sample is renewed as fast as that is.
        let draw = xxh3_64_with_seed(&self.added.to_le_bytes(), 0) as u32 % self.packets;
        if self.sample.len() < SAMPLES {
            self.sample.push((sender, network));
        } else if let Some(place) = self.sample.get_mut(draw as usize) {
            *place = (sender, network);
        }
    }

    pub fn remove(&mut self, sender: Sender, network: Network) {
        self.count(sender, network, -1);
    }

    #[inline]
    fn count(&mut self, sender: Sender, network: Network, change: i32) {
        let apply = |count: &mut u32| *count = count.wrapping_add_signed(change);
        sender.cells(network).as_flattened().iter().for_each(|&cell| apply(&mut self.cells[cell]));
        apply(&mut self.packets);
        if network.named_tenant().is_some() {
            apply(&mut self.of_named_tenants);
        }
        self.changes_since_weighing = self.changes_since_weighing.saturating_add(1);
    }

    pub fn rank(&mut self, sender: Sender, network: Network) -> Rank {
        if self.changes_since_weighing > self.packets / 16 {
            self.changes_since_weighing = 0;
            self.weights = self.sample.iter().map(|&(sender, network)| self.weigh(sender, network)).collect();
        }
        let own = self.weigh(sender, network);
        let heavier: u32 = self.weights.iter().map(|other| u32::from(other.exceeds(own))).sum();
        Rank {
            heavier: heavier as f32 / self.weights.len().max(1) as f32,
            is_heavy: own.group >= (self.packets / 2).max(SAMPLES as u32)
                || self.weights.iter().any(|&other| own.exceeds(other)),
            is_syn_flood: own.source == Weight::SYN_FLOOD,
            follows_syn_flood: heavier > 0
                && self.weights.iter().any(|it| it.source == Weight::SYN_FLOOD && it.exceeds(own)),
        }
    }

    fn weigh(&self, sender: Sender, network: Network) -> Weight {
        let [source, of_network] = sender
            .cells(network)
            .map(|cells| cells.iter().fold(u32::MAX, |least, &it| least.min(self.cells[it])));
        // Smaller counts may be only those of the other names in its cells.
        let source = source.max(self.packets >> (CELL_BITS - 2));
        // With no other tenant to compare it with, the default one is just half of all traffic.
        let tenant = if network.tenant().is_some() && self.of_named_tenants > 0 { of_network } else { 0 };
        let is_syn_flood = sender.is_syn() && source >= (self.packets / SYN_FLOOD_FROM).max(2 * NOISE);
        Weight { group: source.max(tenant), source: if is_syn_flood { Weight::SYN_FLOOD } else { source } }
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::TenantId;

    use super::*;

    type Packet = (Sender, Network);

    fn packet(network: impl Into<Network>, source: u32) -> Packet {
        (Sender(2 * source + 1), network.into())
    }

    fn syn(network: impl Into<Network>, destination: u32) -> Packet {
        (Sender(2 * destination), network.into())
    }

    /// The flood has two packets for each of the others'. All of it must go before any of them.
    #[track_caller]
    fn assert_goes_first(flood: impl Fn(u32) -> Packet, others: impl Fn(u32) -> Packet) {
        let mut senders = Senders::default();
        for (sender, network) in (0..5000).flat_map(|n| [flood(2 * n), flood(2 * n + 1), others(n)]) {
            senders.add(sender, network);
        }
        let mut heavier = |(sender, network)| senders.rank(sender, network).heavier;
        let of_flood = (0..10_000).map(|n| heavier(flood(n))).sum::<f32>() / 10_000.0;
        let of_others = (0..5000).map(|n| heavier(others(n))).fold(1.0, f32::min);
        assert!(of_flood < 0.01 && of_others > 0.5, "{of_flood} and {of_others}");
    }

    #[test]
    fn none_of_thousands_of_light_senders_is_taken_for_the_heavy_one() {
        assert_goes_first(|_| packet(Side::Outside, 9999), |n| packet(Side::Outside, n));
    }

    #[test]
    fn many_heavy_sources_go_before_the_light_ones() {
        assert_goes_first(|n| packet(Side::Outside, 9999 + n % 40), |n| packet(Side::Outside, n % 200));
    }

    #[test]
    fn syns_that_flood_one_public_address_go_before_those_for_another() {
        assert_goes_first(|_| syn(Side::Outside, 0), |_| syn(Side::Outside, 1));
    }

    /// Each packet of the flood has a new source. A tenant with a thousand hosts has a tenth of the queue.
    // Known issue: journal/bugs/tenants-shed-first.md
    #[test]
    #[should_panic(expected = "the tenant is shed before the flood")]
    fn a_tenant_is_not_shed_before_a_far_larger_flood_from_outside() {
        let mut senders = Senders::default();
        for n in 0..10_000 {
            let (sender, network) =
                if n % 10 == 0 { packet(TenantId(1), n) } else { packet(Side::Outside, n) };
            senders.add(sender, network);
        }
        let (sender, network) = packet(TenantId(1), 0);
        assert!(!senders.rank(sender, network).is_heavy, "the tenant is shed before the flood");
    }

    #[test]
    fn any_flood_of_a_tenant_goes_before_a_neighbour_with_the_same_addresses() {
        for (flooder, neighbour) in
            [(1, 2), (0, 1), (1, 0)].map(|(one, other)| (TenantId(one), TenantId(other)))
        {
            assert_goes_first(|n| packet(flooder, n), |_| packet(neighbour, 0));
            assert_goes_first(|_| packet(flooder, 0), |_| packet(neighbour, 0));
            assert_goes_first(|n| syn(flooder, n), |n| syn(neighbour, n));
            assert_goes_first(|n| packet(flooder, n), |n| syn(neighbour, n));
        }
    }
}
