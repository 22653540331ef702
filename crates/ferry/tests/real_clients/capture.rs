//! Reads captures of the tier's links, and compares what went in with what came out.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::Ipv4Addr;
use std::path::Path;

use etherparse::{IpNumber, Ipv4HeaderSlice, NetSlice, SlicedPacket, TransportSlice};
use pcap_file::pcap::PcapReader;

const TIER: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
/// The VXLAN header and the inner Ethernet header.
const VXLAN_BYTES: usize = 22;
const ETHERTYPE_IPV4: [u8; 2] = [8, 0];
const ICMP_UNREACHABLE: u8 = 3;
const TUNNEL_MSS: u16 = 1450 - 40;
const TCP_SYN: u8 = 2;
const TCP_RST: u8 = 4;

/// One direction of one connection, on one side of the tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub protocol: u8,
    pub from: (Ipv4Addr, u16),
    pub to: (Ipv4Addr, u16),
    /// These are the ICMP errors that quote the flow.
    pub errors: bool,
}

/// What translation leaves alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    pub ip_id: u16,
    pub digest: u64,
    pub reset: bool,
}

pub type Flows = BTreeMap<Flow, Vec<Packet>>;

#[derive(Clone, Default)]
pub struct Capture {
    pub entered: Flows,
    pub left: Flows,
    /// How many barrier pings the hosts answered.
    pub answers: usize,
}

impl Capture {
    pub fn read(&mut self, path: &Path) {
        let mut file = PcapReader::new(File::open(path).unwrap()).unwrap();
        while let Some(frame) = file.next_packet() {
            let frame = frame.unwrap();
            let outer = SlicedPacket::from_ethernet(frame.data()).unwrap();
            let (Some(NetSlice::Ipv4(ip)), Some(TransportSlice::Udp(udp))) = (outer.net, outer.transport)
            else {
                continue;
            };
            let enters = ip.header().destination_addr() == TIER;
            let flows = if enters { &mut self.entered } else { &mut self.left };
            // The kernel shows datagrams that it handles as a batch end to end, under one UDP header.
            let mut rest = udp.payload();
            while let Some((header, inner)) = rest.split_at_checked(VXLAN_BYTES)
                && header.ends_with(&ETHERTYPE_IPV4)
            {
                let packet;
                (packet, rest) =
                    inner.split_at(Ipv4HeaderSlice::from_slice(inner).unwrap().total_len().into());
                let (flow, packet) = describe(&if enters { clamped(packet) } else { packet.to_vec() });
                // A barrier ping and its answer are between the tier and the next hop, and belong to no flow.
                let (own, next_hop) = if enters {
                    (flow.from, ip.header().source_addr())
                } else {
                    (flow.to, ip.header().destination_addr())
                };
                if flow.protocol == IpNumber::ICMP.0 && own.0 == next_hop {
                    self.answers += usize::from(enters);
                } else {
                    flows.entry(flow).or_default().push(packet);
                }
            }
        }
    }

    /// Empty if each flow came out just as it went in, and nothing else came out.
    pub fn differences(&self) -> Vec<String> {
        let mut unclaimed = self.left.clone();
        let mut differences = Vec::new();
        for (flow, entered) in &self.entered {
            let twin = unclaimed.extract_if(.., |_, left| left[0] == entered[0]).next();
            let left = twin.map(|(_, left)| left).unwrap_or_default();
            if left != *entered {
                let alike = entered.iter().zip(&left).take_while(|(a, b)| a == b).count();
                let (entered, left) = (entered.len(), left.len());
                differences
                    .push(format!("{flow:?}: {entered} went in, {left} came out, the first {alike} alike"));
            }
        }
        let invented = unclaimed.iter().map(|(flow, left)| format!("{flow:?}: {} only came out", left.len()));
        differences.into_iter().chain(invented).collect()
    }
}

/// The packet as it must leave: a SYN announces no larger segments than fit the tunnels. Linux puts that option first.
fn clamped(packet: &[u8]) -> Vec<u8> {
    let mut packet = packet.to_vec();
    if packet[9] == IpNumber::TCP.0
        && packet[33] & TCP_SYN != 0
        && let [2, 4, high, low, ..] = &mut packet[40..]
    {
        [*high, *low] = u16::from_be_bytes([*high, *low]).min(TUNNEL_MSS).to_be_bytes();
    }
    packet
}

fn describe(packet: &[u8]) -> (Flow, Packet) {
    let ip = Ipv4HeaderSlice::from_slice(packet).unwrap();
    let body = &packet[ip.slice().len()..];
    let word = |at: usize| u16::from_be_bytes([body[at], body[at + 1]]);
    let flow = |from, to| Flow {
        protocol: ip.protocol().0,
        from: (ip.source_addr(), from),
        to: (ip.destination_addr(), to),
        errors: false,
    };
    // Each arm leaves out the ports or identifier, and the checksum.
    let (flow, kept) = match ip.protocol() {
        IpNumber::TCP => (flow(word(0), word(2)), [&body[4..16], &body[18..]]),
        IpNumber::UDP => (flow(word(0), word(2)), [&body[4..6], &body[8..]]),
        IpNumber::ICMP if body[0] == ICMP_UNREACHABLE => {
            (Flow { errors: true, ..describe(&body[8..]).0 }, [&body[..2], &body[4..8]])
        }
        _ => (flow(word(4), 0), [&body[..2], &body[6..]]),
    };
    let digest = BuildHasherDefault::<DefaultHasher>::default().hash_one(kept);
    let reset = ip.protocol() == IpNumber::TCP && body[13] & TCP_RST != 0;
    (flow, Packet { ip_id: ip.identification(), digest, reset })
}
