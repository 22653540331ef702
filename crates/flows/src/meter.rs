//! Counts the packets and bytes that leave, by tenant and VIP, and says whose any other packet is.
//!
//! To translate a packet counts nothing. It yields a [`Charge`], which goes with the packet as far as the socket. So a packet
//! that is dropped on the way, for whatever reason, is never billed.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::net::{SocketAddr, SocketAddrV4};

use ferry_wire::packet::{Protocol, ip};
use ferry_wire::traffic::{Account, Ledger, Volume};
use ferry_wire::{Network, Side};
use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::Policy;
use crate::aliases::Aliases;
use crate::key::{Kind, Way};
use crate::record::Flow;

/// Outbound, and inbound.
type Volumes = [Volume; 2];

/// Tells the [digest](digest()) of an IPv6 VIP from a [packed](pack) IPv4 one.
const IPV6: u64 = 1 << 63;

/// What one translated packet adds to its accounts, if it leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charge {
    /// [Packed](pack), or a [digest](digest()), or 0 for none.
    vip: u64,
    inside: Network,
    /// Twice its size, and one more if it came from the outside.
    bytes_and_way: u32,
}

impl Default for Charge {
    fn default() -> Self {
        Self::outbound(Network::OUTSIDE, 0)
    }
}

impl Charge {
    /// For a packet of so many bytes that a NAT flow takes from this network to the outside.
    pub fn outbound(from: Network, bytes: usize) -> Self {
        Self::new(0, from, Way::FromTenant, bytes)
    }

    /// It takes no branch on the flow's kind or direction.
    #[inline(always)]
    pub(crate) fn of_ipv4(flow: &Flow, way: Way, bytes: usize) -> Self {
        let vip = select_unpredictable(way.is_nat(), 0, pack(flow.server(), flow.kind));
        Self::new(vip, flow.inside(), way, bytes)
    }

    pub(crate) fn of(flow: &Flow, aliases: &Aliases, way: Way, bytes: usize) -> Self {
        if !flow.is_ipv6() {
            return Self::of_ipv4(flow, way, bytes);
        }
        Self::new(digest(aliases.real(flow.server()), flow.kind.protocol()), flow.inside(), way, bytes)
    }

    #[inline(always)]
    fn new(vip: u64, inside: Network, way: Way, bytes: usize) -> Self {
        Self { vip, inside, bytes_and_way: (bytes as u32) << 1 | u32::from(way.entry() == Side::Outside) }
    }

    pub(crate) fn is_balanced(self) -> bool {
        self.vip != 0
    }

    #[inline(always)]
    fn add_to(self, volumes: &mut Volumes) {
        let volume = Volume { packets: 1, bytes: (self.bytes_and_way >> 1).into() };
        volumes[self.bytes_and_way as usize & 1].add(volume);
    }
}

/// The translated packets of a network with a lower number than this are counted in a list, which then takes 2 MiB at most.
const LISTED_NETWORKS: usize = 1 << 16;

/// One worker's counts since they were last taken.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Meter {
    /// Those of translated packets, by the number of their network. The first stands for no network, and is never read.
    listed: Vec<Volumes>,
    /// All others.
    volumes: HashMap<(Network, u64), Volumes>,
    /// By their [digests](digest()).
    ipv6_vips: HashMap<u64, (SocketAddr, Protocol)>,
}

impl Meter {
    /// For packets that have left. With thousands of tenants most of the list is not in the cache, and in a short loop with no
    /// branch those misses overlap.
    #[inline]
    pub fn count(&mut self, charges: &[Charge]) {
        if self.listed.is_empty() {
            self.listed.push(Volumes::default());
        }
        for charges in charges.chunks(u64::BITS as usize) {
            let mut unlisted = 0_u64;
            for (bit, &charge) in charges.iter().enumerate() {
                let number = charge.inside.0 as usize;
                let place = select_unpredictable((charge.vip == 0) & (number < self.listed.len()), number, 0);
                charge.add_to(&mut self.listed[place]);
                unlisted |= u64::from(place == 0) << bit;
            }
            while unlisted != 0 {
                let charge = charges[unlisted.trailing_zeros() as usize];
                match self.volumes.get_mut(&(charge.inside, charge.vip)) {
                    Some(volumes) => charge.add_to(volumes),
                    None => self.count_first(charge),
                }
                unlisted &= unlisted - 1;
            }
        }
    }

    #[cold]
    fn count_first(&mut self, charge: Charge) {
        let number = charge.inside.0 as usize;
        if charge.vip == 0 && (1..LISTED_NETWORKS).contains(&number) {
            self.listed.resize(self.listed.len().max(number + 1), Volumes::default());
            return charge.add_to(&mut self.listed[number]);
        }
        charge.add_to(self.volumes.entry((charge.inside, charge.vip)).or_default());
    }

    /// Learns which VIPs there are.
    pub fn note_vips(&mut self, vips: impl Iterator<Item = (SocketAddr, Protocol)>) {
        let ipv6 = vips.filter(|(address, _)| address.is_ipv6());
        self.ipv6_vips = ipv6.map(|vip @ (address, protocol)| (digest(address, protocol), vip)).collect();
    }

    pub fn owners_of(&self, Charge { vip, inside, .. }: Charge) -> Owners {
        let vip = if vip & IPV6 == 0 { unpack(vip) } else { self.ipv6_vips.get(&vip).copied() };
        Owners::new(Some(inside), vip)
    }

    /// Moves its counts to the ledger.
    pub fn empty_into(&mut self, ledger: &mut Ledger) {
        let listed = (0..).map(|number| (Network(number), 0)).zip(&self.listed).skip(1);
        let used = listed.filter(|(_, volumes)| volumes.iter().any(|it| it.packets > 0));
        for ((inside, vip), &[outbound, inbound]) in used.chain(self.volumes.iter().map(|(&key, it)| (key, it))) {
            for account in self.owners_of(Charge { vip, inside, bytes_and_way: 0 }).accounts() {
                let counts = ledger.of(account);
                counts.outbound.add(outbound);
                counts.inbound.add(inbound);
            }
        }
        self.listed.fill(Volumes::default());
        self.volumes.clear();
    }
}

/// It is never 0, since no balanced kind is.
#[inline(always)]
fn pack(vip: SocketAddrV4, kind: Kind) -> u64 {
    u64::from(u32::from_ne_bytes(vip.ip().octets())) | u64::from(vip.port()) << 32 | (kind as u64) << 48
}

fn unpack(vip: u64) -> Option<(SocketAddr, Protocol)> {
    let protocol = if vip >> 48 == Kind::BalancedTcp as u64 { Protocol::Tcp } else { Protocol::Udp };
    (vip != 0).then(|| (((vip as u32).to_ne_bytes(), (vip >> 32) as u16).into(), protocol))
}

/// An IPv6 VIP would more than double the size of every charge.
fn digest(vip: SocketAddr, protocol: Protocol) -> u64 {
    FixedState::default().hash_one((vip.ip(), vip.port(), protocol)) | IPV6
}

/// The tenant and the VIP that a packet belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Owners([Option<Account>; 2]);

impl Owners {
    pub fn new(inside: Option<Network>, vip: Option<(SocketAddr, Protocol)>) -> Self {
        let tenant = inside.and_then(Network::tenant).map(Account::Tenant);
        Self([tenant, vip.map(|(address, protocol)| Account::Vip(address, protocol))])
    }

    pub fn accounts(self) -> impl Iterator<Item = Account> {
        self.0.into_iter().flatten().chain((self.0 == [None; 2]).then_some(Account::Other))
    }
}

/// An IP packet's protocol, source and destination. A port that it does not show is 0.
pub fn ends_of(packet: &[u8]) -> Option<(Protocol, SocketAddr, SocketAddr)> {
    let (ip, payload) = ip::split_quoted(packet).ok()?;
    let protocol = ip.protocol()?;
    let port = |at: usize| Some(u16::from_be_bytes(*payload.get(at..)?.first_chunk()?));
    let ports = match protocol {
        _ if ip::Fragment::of(packet).is_some_and(|it| it.offset > 0) => [None; 2],
        Protocol::Tcp | Protocol::Udp => [port(0), port(2)],
        Protocol::Icmp => [port(4), None],
    };
    let [source, destination] = ports.map(Option::unwrap_or_default);
    Some((protocol, (ip.source(), source).into(), (ip.destination(), destination).into()))
}

impl Policy {
    /// Whose a packet from this network is, as far as that shows without its flow.
    pub fn owners_of(&self, from: Network, protocol: Protocol, destination: SocketAddr) -> Owners {
        if from != Network::OUTSIDE {
            return Owners::new(Some(from), None);
        }
        match self.vips.get(destination, Kind::new(protocol, Way::ToVip)) {
            Some(service) => Owners::new(Some(service.network), Some((destination, protocol))),
            None => Owners::new(self.tenants.holder_of(destination.ip()), None),
        }
    }
}
