//! Whole packets with right checksums: the resets and errors that Ferry sends, and packets for tests.

use std::net::SocketAddrV4;

use zerocopy::IntoBytes;

use super::checksum::Sum;
use super::{Protocol, icmp, ipv4, tcp, udp};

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
    /// The payload is the quoted packet, and the ports are not used.
    IcmpError {
        kind: u8,
        code: u8,
    },
    /// Likewise.
    FragmentationNeeded {
        mtu: u16,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub transport: Transport,
    /// Short enough for the packet to stay under 64 KiB.
    pub payload: &'a [u8],
}

impl Packet<'_> {
    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.write(&mut out);
        out
    }

    /// Appends the packet to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        let (source_port, destination_port) = (self.source.port(), self.destination.port());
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

    /// Appends the reply to this echo request. It may be fragmented, since the request may have been.
    pub fn write_answer_to(&self, request: &icmp::Header, out: &mut Vec<u8>) {
        let start = out.len();
        self.write_icmp(icmp::ECHO_REPLY, 0, [request.identifier.get(), request.sequence.get()], out);
        out.extend_from_slice(self.payload);
        let (ip, _) = ipv4::split_mut(&mut out[start..]).expect("it has just been written");
        (ip.fragment, ip.checksum) = Default::default();
        ip.checksum = Sum::of(ip.as_bytes()).checksum();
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
            source_port: self.source.port().into(),
            destination_port: self.destination.port().into(),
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
        self.write_ip(Protocol::Icmp, size_of_val(&header), out);
        header.checksum = (Sum::of(header.as_bytes()) + Sum::of(self.payload)).checksum();
        out.extend_from_slice(header.as_bytes());
    }

    /// Returns the sum of the pseudo-header.
    fn write_ip(&self, protocol: Protocol, transport_header_bytes: usize, out: &mut Vec<u8>) -> Sum {
        let payload_bytes = transport_header_bytes + self.payload.len();
        let mut header = ipv4::Header {
            version_and_words: 0x45,
            total_bytes: ((size_of::<ipv4::Header>() + payload_bytes) as u16).into(),
            fragment: ipv4::DONT_FRAGMENT.into(),
            ttl: TTL,
            protocol: protocol as u8,
            source: self.source.ip().to_bits().into(),
            destination: self.destination.ip().to_bits().into(),
            ..Default::default()
        };
        header.checksum = Sum::of(header.as_bytes()).checksum();
        out.extend_from_slice(header.as_bytes());
        header.pseudo_header(payload_bytes as u16)
    }
}
