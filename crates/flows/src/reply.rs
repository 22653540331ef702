//! The resets and ICMP errors with which a worker answers the packets that it does not pass.
//!
//! Anyone outside can forge a source, and so aim these at a third party. So the tier speaks there only for its own
//! addresses, and at a limited rate: one for all strays, and one for each VIP's refusals. Towards tenants and backends it resets a connection in the name
//! of the far end, since no other reset would be believed.
//!
//! A successor owes an answer to each of a dead owner's flows, and cannot tell those from forged ones. Once it has sent as
//! many as it could owe, a VIP's clients have that rate for each of their networks. So a forger delays only his victim's answers.
//! That is not so for a UDP client of a VIP. If it had no answer by the time that its flow is forgotten, it would be remapped in silence.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Error, Protocol, icmp, ip, ipv6, tcp};
use ferry_wire::{Network, Side, Time};

use crate::hash::scale;
use crate::key::{Key, Tuple, Way};
use crate::{Context, Discard, Lookup, Policy, Verdict};

/// Clients' networks share so many rates, by a keyed hash.
const NETWORK_RATES: usize = 1024;
/// Honest clients need these errors, however few strays an operator wants answered.
const LEAST_TOO_BIG_PER_S: u32 = 200;

/// How a packet is answered, in view of the flows that a dead owner may have had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Owed {
    /// Like any other.
    Nothing,
    /// With no limit.
    AtOnce,
    /// At the rate of its sender's network.
    AtRate,
}

/// It holds a second's worth of tokens.
#[derive(Clone, Debug, Default)]
pub struct TokenBucket {
    /// When it will be full again, if no more are taken.
    full_at: Time,
}

impl TokenBucket {
    pub fn is_full(&self, now: Time) -> bool {
        self.full_at <= now
    }

    pub fn take(&mut self, now: Time, tokens_per_s: u32) -> bool {
        const DEPTH: Duration = Duration::from_secs(1);
        let Some(refill) = DEPTH.checked_div(tokens_per_s) else { return false };
        let full_at = self.full_at.max(now) + refill;
        let has_token = full_at - now <= DEPTH;
        if has_token {
            self.full_at = full_at;
        }
        has_token
    }
}

/// A rate for each network of clients. It takes no memory until it is first used.
#[derive(Clone, Debug, Default)]
pub(crate) struct NetworkRates(Vec<TokenBucket>);

impl NetworkRates {
    /// A network is the smallest that the Internet routes.
    fn of(&mut self, client: IpAddr, policy: &Policy) -> &mut TokenBucket {
        let network: IpAddr = match client {
            IpAddr::V4(it) => Ipv4Addr::from_bits(it.to_bits() & !0 << (32 - 24)).into(),
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() & !0 << (128 - 48)).into(),
        };
        let end = SocketAddr::new(network, 0);
        self.0.resize_with(NETWORK_RATES, TokenBucket::default);
        &mut self.0[scale(policy.hasher.digest(0, end, end), NETWORK_RATES as u64) as usize]
    }
}

impl Context {
    /// Discards a packet, and tells its sender unless that could do harm.
    #[cold]
    pub(crate) fn reject(&mut self, lookup: &Lookup, packet: &[u8], reason: Discard, owed: Owed) -> Verdict {
        let key = &lookup.key;
        let Ok((ip, _)) = ip::split_quoted(packet) else { return Verdict::Discard(reason) };
        let sent = Tuple {
            source: SocketAddr::new(ip.source(), key.tuple.source.port()),
            destination: SocketAddr::new(ip.destination(), key.tuple.destination.port()),
        };
        self.count_refusal(key, sent.destination, reason);
        // These may be about a live flow, which an answer would end, or else have no route for one.
        if lookup.is_error
            || matches!(reason, Discard::TcpWindow | Discard::WrongSlot | Discard::RouteRemoved)
        {
            return Verdict::Discard(reason);
        }
        if key.way.entry() == Side::Outside && !self.policy.has_address(sent.destination.ip()) {
            return Verdict::Discard(Discard::ForeignAddress);
        }
        let Ok(Some(answer)) = answer(key, sent, packet, reason, &self.policy) else {
            return Verdict::Discard(reason);
        };
        // No flow ever carried a packet whose TTL runs out here.
        let is_owed = owed != Owed::Nothing && reason != Discard::TtlExceeded;
        let is_stray = is_stray(key.way, sent.destination, reason, &self.policy);
        let is_limited = is_stray && !is_owed;
        if is_limited && !self.stray_replies.take(self.now, self.policy.stray_replies_per_s) {
            return Verdict::Discard(Discard::RateLimited);
        }
        // A flow that is refused for want of room has not been remapped, whoever owned it before.
        let is_owed = is_owed && !matches!(reason, Discard::VipFull | Discard::TableFull);
        let may_wait = owed == Owed::AtRate && (is_stray || key.kind.protocol() == Protocol::Tcp);
        if is_owed && may_wait && !self.take_answer_for(sent.source.ip()) {
            return Verdict::Discard(if is_stray { Discard::RateLimited } else { reason });
        }
        if key.way == Way::ToVip && !is_stray && !is_owed {
            // A packet may be refused before its port is looked at. Ports that are no VIP's must not each get a rate.
            let answers = match self.policy.vips.get(sent.destination, key.kind).is_some()
                || self.policy.retired_vips.contains(&sent.destination)
            {
                true => self.vip_counts.answers.entry(sent.destination).or_default(),
                false => &mut self.stray_replies,
            };
            if !answers.take(self.now, self.policy.stray_replies_per_s) {
                return Verdict::Discard(reason);
            }
        }
        self.reply.clear();
        if reason == Discard::NoFlow && self.write_echo_reply(key.way, sent, packet).is_some() {
            return Verdict::Reply(Side::Outside, Discard::VipPing);
        }
        answer.write(&mut self.reply);
        Verdict::Reply(key.network.side(), reason)
    }

    /// Its rate is never zero, or a lost flow might never be told.
    fn take_answer_for(&mut self, client: IpAddr) -> bool {
        let rate = self.policy.stray_replies_per_s.max(1);
        self.vip_counts.answers_by_network.of(client, &self.policy).take(self.now, rate)
    }

    /// Whether the sender of the packet that was last translated may be told that it is too big. Anyone can open a flow
    /// to a VIP in another's name. Each network has a rate of its own, so that a forger keeps no other from finding its MTU.
    pub fn may_tell_too_big(&mut self, from: Network, sender: IpAddr) -> bool {
        let rate = self.policy.stray_replies_per_s.max(LEAST_TOO_BIG_PER_S);
        from != Network::OUTSIDE
            || !self.charge.is_balanced()
            || self.policy.is_in_pool(sender)
            || self.vip_counts.too_big_by_network.of(sender, &self.policy).take(self.now, rate)
    }

    /// Answers the packet if it is a ping to a VIP's address.
    fn write_echo_reply(&mut self, way: Way, sent: Tuple<SocketAddr>, packet: &[u8]) -> Option<()> {
        let Tuple { source, destination } = sent.reversed();
        let (ip, message) = ip::split(packet).ok()?;
        let (request, data) = ip.icmp(message).filter(|(header, _)| header.kind == icmp::ECHO_REQUEST)?;
        (way == Way::ToVip && self.policy.vips.has_host(source.ip())).then_some(())?;
        let reply = IpPacket { source, destination, transport: Transport::EchoReply, payload: data };
        reply.write_answer_to(&request, &mut self.reply);
        if let Ok((ip::HeaderMut::V4(ip), message)) = ip::split_mut(&mut self.reply) {
            self.policy.protect_if_hairpinned(ip, message);
        }
        Some(())
    }

    /// The reply that goes with [`Discard::OldConnection`].
    pub(crate) fn write_challenge(&mut self, sent: Tuple<SocketAddr>, transport: Transport) {
        let Tuple { source, destination } = sent.reversed();
        self.reply.clear();
        IpPacket { source, destination, transport, payload: &[] }.write(&mut self.reply);
    }
}

/// Whether the packet is from outside, and is not a new connection to a service of ours.
fn is_stray(way: Way, destination: SocketAddr, reason: Discard, policy: &Policy) -> bool {
    match (way, reason) {
        (Way::ToPublic, _)
        | (Way::ToVip, Discard::NoFlow | Discard::UnsupportedProtocol | Discard::TtlExceeded) => true,
        (Way::ToVip, Discard::NoVip) => !policy.retired_vips.contains(&destination),
        _ => false,
    }
}

impl Policy {
    /// The address from which the tier answers such a packet with an ICMP error.
    pub(crate) fn error_source(&self, way: Way, sent: Tuple<SocketAddr>) -> Option<IpAddr> {
        if way.entry() == Side::Outside {
            Some(sent.destination.ip())
        } else {
            self.router_address_for(sent.source)
        }
    }

    /// Whether the address is in the pool, or is or was a VIP's.
    pub fn has_address(&self, address: IpAddr) -> bool {
        let ports = SocketAddr::new(address, 0)..=SocketAddr::new(address, u16::MAX);
        self.is_in_pool(address)
            || self.vips.has_host(address)
            || self.retired_vips.range(ports).next().is_some()
    }
}

fn answer<'a>(
    key: &Key,
    sent: Tuple<SocketAddr>,
    packet: &'a [u8],
    reason: Discard,
    policy: &Policy,
) -> Result<Option<IpPacket<'a>>, Error> {
    let (ip, payload) = ip::split(packet)?;
    let back = sent.reversed();
    let quoted_bytes = match ip {
        ip::Header::V4(..) => ip.bytes() + icmp::QUOTED_PAYLOAD_BYTES,
        // RFC 4443, section 2.4.
        ip::Header::V6(..) => ipv6::MIN_MTU - size_of::<ipv6::Header>() - size_of::<icmp::Header>(),
    };
    let error = |source: Option<IpAddr>, kind, code| {
        source.map(|source| IpPacket {
            source: SocketAddr::new(source, 0),
            destination: back.destination,
            transport: Transport::IcmpError { kind, code },
            payload: &packet[..ip.total_bytes().min(quoted_bytes)],
        })
    };
    let ours = policy.error_source(key.way, sent);
    Ok(match (reason, key.kind.protocol()) {
        (Discard::TtlExceeded, _) => error(policy.router_address_for(sent.source), icmp::TIME_EXCEEDED, 0),
        (_, Protocol::Tcp) => reset(key.way, payload)?.map(|transport| IpPacket {
            source: back.source,
            destination: back.destination,
            transport,
            payload: &[],
        }),
        (Discard::NoFlow | Discard::WrongRemote | Discard::NoVip, _) => {
            error(ours, icmp::UNREACHABLE, icmp::PORT_UNREACHABLE)
        }
        // RFC 5508 REQ-8.
        _ => error(ours, icmp::UNREACHABLE, icmp::PROHIBITED),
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
