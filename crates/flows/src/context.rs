//! What a worker lends to each of its slots in turn, and what it gets back.

use std::net::SocketAddrV4;

use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Error, Protocol, icmp, ipv4, tcp};
use ferry_wire::survey::Ends;
use ferry_wire::{Side, SlotId, Time};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::record::{Flow, Way};
use crate::{Discard, Lookup, Policy};

/// What became of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It was rewritten in place, and leaves on this side.
    Forward(Side),
    /// It was discarded, and [`Context::reply`] leaves on this side instead.
    Reply(Side, Discard),
    Discard(Discard),
}

/// A public port was handed to a flow that `opened`, or else is free of it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortNote {
    pub at: Time,
    pub slot: SlotId,
    pub flow: Ends,
    pub opened: bool,
}

#[derive(Clone, Debug)]
pub struct Context {
    pub policy: Policy,
    pub now: Time,
    /// Whether a new flow may open.
    pub room: bool,
    /// Kept only if it is there. Whoever puts it there empties it.
    pub port_notes: Option<Vec<PortNote>>,
    pub(crate) random: ChaCha12Rng,
    reply: Vec<u8>,
}

impl Context {
    /// Whoever knows `seed` can guess the ports that are handed out.
    pub fn new(policy: Policy, seed: [u8; 32]) -> Self {
        Self {
            policy,
            now: Time::ZERO,
            room: true,
            port_notes: None,
            random: ChaCha12Rng::from_seed(seed),
            reply: Vec::new(),
        }
    }

    /// The IP packet of the latest [`Verdict::Reply`].
    pub fn reply(&self) -> &[u8] {
        &self.reply
    }

    #[inline]
    pub(crate) fn note_port(&mut self, slot: SlotId, flow: &Flow, opened: bool) {
        if let Some(notes) = self.port_notes.as_mut().filter(|_| flow.kind.is_nat()) {
            notes.push(PortNote { at: self.now, slot, flow: flow.ends(), opened });
        }
    }

    /// Discards a packet, and tells its sender unless that could do harm.
    #[cold]
    pub(crate) fn reject(&mut self, lookup: &Lookup, packet: &[u8], reason: Discard) -> Verdict {
        // These may be about a live flow, which an answer would end.
        let silent = lookup.is_error || matches!(reason, Discard::TcpWindow | Discard::WrongSlot);
        let answer = if silent { Ok(None) } else { answer(lookup, packet, reason, &self.policy) };
        let Ok(Some(answer)) = answer else { return Verdict::Discard(reason) };
        self.reply.clear();
        answer.write(&mut self.reply);
        Verdict::Reply(lookup.key.way.entry(), reason)
    }
}

fn answer<'a>(
    lookup: &Lookup,
    packet: &'a [u8],
    reason: Discard,
    policy: &Policy,
) -> Result<Option<Packet<'a>>, Error> {
    let (ip, _, payload) = ipv4::split(packet)?;
    let back = lookup.key.tuple.reversed();
    let error = |source, kind, code| Packet {
        source,
        destination: back.destination,
        transport: Transport::IcmpError { kind, code },
        payload: &packet[..ip.header_bytes() + payload.len().min(icmp::QUOTED_PAYLOAD_BYTES)],
    };
    Ok(match (reason, lookup.key.kind.protocol()) {
        (Discard::TtlExceeded, _) => {
            let hop =
                policy.pool.first_address().map_or(back.source, |address| SocketAddrV4::new(address, 0));
            Some(error(hop, icmp::TIME_EXCEEDED, 0))
        }
        (_, Protocol::Tcp) => reset(lookup.key.way, payload)?.map(|transport| Packet {
            source: back.source,
            destination: back.destination,
            transport,
            payload: &[],
        }),
        (Discard::NoFlow | Discard::WrongRemote | Discard::NoVip, _) => {
            Some(error(back.source, icmp::UNREACHABLE, icmp::PORT_UNREACHABLE))
        }
        // RFC 5508 REQ-8.
        _ => Some(error(back.source, icmp::UNREACHABLE, icmp::PROHIBITED)),
    })
}

/// What a closed port would answer (RFC 9293, section 3.10.7.1).
fn reset(way: Way, segment: &[u8]) -> Result<Option<Transport>, Error> {
    let (header, _, data) = tcp::split(segment)?;
    let (flags, sequence, acknowledgement) = if header.flags.any(Flags::RST) {
        return Ok(None);
    } else if header.flags.any(Flags::ACK) {
        (Flags::RST, header.acknowledgement.get(), 0)
    } else if way == Way::ToPublic {
        // It may be half of a simultaneous open (RFC 5382 REQ-4).
        return Ok(None);
    } else {
        (Flags::RST | Flags::ACK, 0, header.end(data))
    };
    Ok(Some(Transport::Tcp { flags, sequence, acknowledgement, window: 0, window_scale: None }))
}
