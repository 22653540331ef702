//! Counts the packets and bytes that flows carry, by tenant and VIP, and says whose any other packet is.

use std::hint::select_unpredictable;
use std::net::{SocketAddr, SocketAddrV4};

use ferry_wire::packet::{Protocol, ip};
use ferry_wire::traffic::{Account, Ledger, Volume};
use ferry_wire::{Network, Side};
use foldhash::HashMap;

use crate::Policy;
use crate::aliases::Aliases;
use crate::key::{Kind, Way};
use crate::record::Flow;

/// Outbound, and inbound.
type Volumes = [Volume; 2];

/// One worker's counts since they were last taken. A packet takes one lookup, and no branch on its kind or direction.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Meter {
    /// By the inside network, and the [packed](pack) VIP or 0.
    ipv4: HashMap<(u32, u64), Volumes>,
    ipv6: HashMap<(Network, SocketAddr, Protocol), Volumes>,
}

impl Meter {
    /// For an IPv4 packet of so many bytes.
    #[inline(always)]
    pub(crate) fn count_ipv4(&mut self, flow: &Flow, way: Way, bytes: usize) {
        let vip = select_unpredictable(flow.kind.is_nat(), 0, pack(flow.server(), flow.kind));
        let key = (flow.inside().0, vip);
        match self.ipv4.get_mut(&key) {
            Some(volumes) => add(volumes, way, bytes),
            None => self.count_first(key, way, bytes),
        }
    }

    #[cold]
    fn count_first(&mut self, key: (u32, u64), way: Way, bytes: usize) {
        add(self.ipv4.entry(key).or_default(), way, bytes);
    }

    pub(crate) fn count(&mut self, flow: &Flow, aliases: &Aliases, way: Way, bytes: usize) {
        if !flow.is_ipv6() {
            return self.count_ipv4(flow, way, bytes);
        }
        let key = (flow.inside(), aliases.real(flow.server()), flow.kind.protocol());
        add(self.ipv6.entry(key).or_default(), way, bytes);
    }

    /// Moves its counts to the ledger.
    pub fn empty_into(&mut self, ledger: &mut Ledger) {
        let ipv4 = self.ipv4.drain().map(|((inside, vip), volumes)| (Network(inside), unpack(vip), volumes));
        let ipv6 = self.ipv6.drain().map(|((inside, vip, of), volumes)| (inside, Some((vip, of)), volumes));
        for (inside, vip, [outbound, inbound]) in ipv4.chain(ipv6) {
            for account in Owners::new(Some(inside), vip).accounts() {
                let counts = ledger.of(account);
                counts.outbound.add(outbound);
                counts.inbound.add(inbound);
            }
        }
    }
}

#[inline(always)]
fn add(volumes: &mut Volumes, way: Way, bytes: usize) {
    volumes[usize::from(way.entry() == Side::Outside)].add(Volume { packets: 1, bytes: bytes as u64 });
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
