//! Whole packets with right checksums: the resets and errors that Ferry sends, and packets for tests.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};

use zerocopy::IntoBytes;

use super::checksum::Sum;
use super::{Protocol, fragment, icmp, icmpv6, ip, ipv4, ipv6, tcp, udp};

pub const TTL: u8 = 64;

/// What goes between the IP header and the payload.
#[derive(Clone, Copy, Debug)]
pub enum Transport {
    Tcp {
        flags: tcp::Flags,
        sequence: u32,
        acknowledgement: u32,
        window: u16,
        window_scale: Option<u8>,
    },
    Udp,
    /// The source port is the identifier.
    EchoRequest,
    /// The destination port is the identifier.
    EchoReply,
    /// The payload is the quoted packet, and the ports are not used. The numbers are ICMP's, even in IPv6.
    IcmpError {
        kind: u8,
        code: u8,
    },
    /// Likewise.
    FragmentationNeeded {
        mtu: u16,
    },
}

/// An IPv4 packet.
pub type Packet<'a> = IpPacket<'a, SocketAddrV4>;

/// It is IPv4 if both its addresses are.
#[derive(Clone, Copy, Debug)]
pub struct IpPacket<'a, End = SocketAddr> {
    pub source: End,
    pub destination: End,
    pub transport: Transport,
    /// Short enough for the packet to stay under 64 KiB.
    pub payload: &'a [u8],
}

impl<End: Copy + Into<SocketAddr>> IpPacket<'_, End> {
    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.write(&mut out);
        out
    }

    /// Appends the packet to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        let (source_port, destination_port) = (self.source.into().port(), self.destination.into().port());
        match self.transport {
            Transport::Tcp { flags, sequence, acknowledgement, window, window_scale } => {
                let header = tcp::Header {
                    source_port: source_port.into(),
                    destination_port: destination_port.into(),
                    sequence: sequence.into(),
                    acknowledgement: acknowledgement.into(),
                    flags,
                    window: window.into(),
                    ..Default::default()
                };
                self.write_tcp(
                    header,
                    window_scale.map(tcp::window_scale_option).as_slice().as_flattened(),
                    out,
                );
            }
            Transport::Udp => self.write_udp(out),
            Transport::EchoRequest => self.write_icmp(icmp::ECHO_REQUEST, 0, [source_port, 0], out),
            Transport::EchoReply => self.write_icmp(icmp::ECHO_REPLY, 0, [destination_port, 0], out),
            Transport::IcmpError { kind, code } => self.write_icmp(kind, code, [0; 2], out),
            Transport::FragmentationNeeded { mtu } => {
                self.write_icmp(icmp::UNREACHABLE, icmp::FRAGMENTATION_NEEDED, [0, mtu], out)
            }
        }
        out.extend_from_slice(self.payload);
    }

    /// Makes `out` the reply to this echo request. It may be fragmented, since the request may have been.
    pub fn write_answer_to(&self, request: &icmp::Header, out: &mut Vec<u8>) {
        let words = [request.identifier.get(), request.sequence.get()];
        out.clear();
        self.write_icmp(icmp::ECHO_REPLY, 0, words, out);
        out.extend_from_slice(self.payload);
        fragment::allow(out, u32::from(words[0]) << 16 | u32::from(words[1]));
    }

    fn write_tcp(&self, mut header: tcp::Header, options: &[u8], out: &mut Vec<u8>) {
        let header_bytes = size_of_val(&header) + options.len();
        header.data_offset = ((header_bytes / 4) as u8) << 4;
        let pseudo_header = self.write_ip(Protocol::Tcp, header_bytes, out);
        let sum = pseudo_header + Sum::of(header.as_bytes()) + Sum::of(options) + Sum::of(self.payload);
        header.checksum = sum.checksum();
        out.extend_from_slice(header.as_bytes());
        out.extend_from_slice(options);
    }

    fn write_udp(&self, out: &mut Vec<u8>) {
        let mut header = udp::Header {
            source_port: self.source.into().port().into(),
            destination_port: self.destination.into().port().into(),
            total_bytes: ((size_of::<udp::Header>() + self.payload.len()) as u16).into(),
            ..Default::default()
        };
        let pseudo_header = self.write_ip(Protocol::Udp, size_of_val(&header), out);
        header.set_checksum((pseudo_header + Sum::of(header.as_bytes()) + Sum::of(self.payload)).checksum());
        out.extend_from_slice(header.as_bytes());
    }

    fn write_icmp(&self, kind: u8, code: u8, words: [u16; 2], out: &mut Vec<u8>) {
        let [identifier, sequence] = words.map(Into::into);
        let mut header = icmp::Header { kind, code, identifier, sequence, ..Default::default() };
        let mut covered = self.write_ip(Protocol::Icmp, size_of_val(&header), out);
        if self.source.into().is_ipv4() && self.destination.into().is_ipv4() {
            covered = Sum::default();
        } else {
            (header.kind, header.code) = icmpv6::from_icmp(kind, code);
        }
        header.checksum = (covered + Sum::of(header.as_bytes()) + Sum::of(self.payload)).checksum();
        out.extend_from_slice(header.as_bytes());
    }

    /// Returns the sum of the pseudo-header.
    fn write_ip(&self, protocol: Protocol, transport_header_bytes: usize, out: &mut Vec<u8>) -> Sum {
        let payload_bytes = transport_header_bytes + self.payload.len();
        let hosts = [self.source, self.destination].map(|end| end.into().ip());
        let [IpAddr::V4(source), IpAddr::V4(destination)] = hosts else {
            let [source, destination] = hosts.map(|host| ip::to_ipv6(host).octets());
            let header = ipv6::Header {
                class_and_label: [0x60, 0, 0, 0],
                payload_bytes: (payload_bytes as u16).into(),
                next_header: if protocol == Protocol::Icmp { ipv6::ICMP } else { protocol as u8 },
                hop_limit: TTL,
                source,
                destination,
            };
            out.extend_from_slice(header.as_bytes());
            return header.pseudo_header(header.next_header, payload_bytes as u16);
        };
        let mut header = ipv4::Header {
            version_and_words: 0x45,
            total_bytes: ((size_of::<ipv4::Header>() + payload_bytes) as u16).into(),
            fragment: ipv4::DONT_FRAGMENT.into(),
            ttl: TTL,
            protocol: protocol as u8,
            source: source.to_bits().into(),
            destination: destination.to_bits().into(),
            ..Default::default()
        };
        header.checksum = Sum::of(header.as_bytes()).checksum();
        out.extend_from_slice(header.as_bytes());
        header.pseudo_header(payload_bytes as u16)
    }
}
