//! The ACK by which a tier has a client send its SYN again.
//!
//! After an owner's death a new connection may get the port of one that its server still has. The server answers the SYN for
//! that old one. The tier resets it, and prompts the client, which would otherwise wait for a second.

use std::collections::HashMap;
use std::net::SocketAddrV4;

use etherparse::{PacketHeaders, TcpHeader, TransportHeader};

use super::FlowId;
use super::refusal::same_checksum;

pub struct Prompt {
    pub client: SocketAddrV4,
    pub server: SocketAddrV4,
    acknowledged: u32,
}

/// An intact ACK with no data, no options and no other flag.
pub struct BareAck {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub sequence: u32,
    pub acknowledged: u32,
    pub window: u16,
}

impl BareAck {
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let parsed = PacketHeaders::from_ip_slice(bytes).ok()?;
        let (ip, _) = parsed.net.as_ref()?.ipv4_ref()?;
        let Some(TransportHeader::Tcp(tcp)) = &parsed.transport else { return None };
        let bare = TcpHeader {
            ack: true,
            acknowledgment_number: tcp.acknowledgment_number,
            checksum: tcp.checksum,
            ..TcpHeader::new(tcp.source_port, tcp.destination_port, tcp.sequence_number, tcp.window_size)
        };
        let is_intact = same_checksum(bare.calc_checksum_ipv4(ip, &[]).ok()?, tcp.checksum)
            && same_checksum(ip.calc_header_checksum(), ip.header_checksum);
        (*tcp == bare && parsed.payload.slice().is_empty() && is_intact).then(|| Self {
            source: SocketAddrV4::new(ip.source.into(), tcp.source_port),
            destination: SocketAddrV4::new(ip.destination.into(), tcp.destination_port),
            sequence: tcp.sequence_number,
            acknowledged: tcp.acknowledgment_number,
            window: tcp.window_size,
        })
    }

    /// None unless its number says nothing of the server's.
    pub fn as_prompt(&self) -> Option<Prompt> {
        let &Self { source: server, destination: client, acknowledged, .. } = self;
        ((self.sequence, self.window) == (u32::MAX, 0)).then_some(Prompt { client, server, acknowledged })
    }
}

/// For each flow that may be prompted, the number of its SYN and how many more times.
#[derive(Default)]
pub struct EarnedPrompts(HashMap<u32, (u32, u32)>);

impl EarnedPrompts {
    /// A server has answered a copy of the flow's SYN for an old connection.
    pub fn add(&mut self, id: FlowId, syn: u32) {
        let earlier = self.0.get(&id.0).filter(|it| it.0 == syn).map_or(0, |it| it.1);
        self.0.insert(id.0, (syn, earlier + 1));
    }

    /// The client has had its answer.
    #[inline]
    pub fn end(&mut self, id: FlowId) {
        if !self.0.is_empty() {
            self.0.remove(&id.0);
        }
    }

    pub fn take(&mut self, id: FlowId, prompt: &Prompt) -> Result<(), &'static str> {
        match self.0.get_mut(&id.0) {
            // One more would acknowledge the SYN, which no server has taken.
            Some(&mut (syn, 1..)) if syn != prompt.acknowledged => {
                Err("it prompts with another number than the SYN's")
            }
            Some((_, left @ 1..)) => {
                *left -= 1;
                Ok(())
            }
            _ => Err("it prompts a client, and no server has answered for an old connection"),
        }
    }
}
