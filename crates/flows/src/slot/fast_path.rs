//! The short way through a slot, for what nearly all packets are: data or an acknowledgement in a flow that is
//! established, or UDP in one that is open. Any other packet is left untouched, for [`Slot::process`].
//!
//! It does to a packet and its flow exactly what the long way would. It is short because it rules the rest
//! out early, and because it takes the switch's word that the packet is sound.

use std::mem::offset_of;

use crate::prefetch;
use ferry_wire::Network;
use ferry_wire::packet::tcp::{self, Flags};
use ferry_wire::packet::{Protocol, ipv4, ipv6};
use zerocopy::FromBytes;

use super::Slot;
use crate::aliases::first_choice;
use crate::lookup::{port_key, port_tuple};
use crate::queries::Id;
use crate::record::{Flow, Key, Kind, Record, Tuple, Way};
use crate::table::Place;
use crate::tcp::{Phase, Segment};
use crate::timeouts::is_query_port;
use crate::{Context, Policy, rewrite};

/// Where a packet's flow is likely to be. A wrong guess costs time, and nothing else.
#[derive(Clone, Copy, Debug)]
pub struct Guess {
    hash: u64,
    place: Place,
    /// The index keeps one byte of each hash, so about one flow in twenty has a second candidate.
    rival: Place,
    way: Way,
    network: Network,
    /// The flags of a TCP segment.
    flags: Option<Flags>,
}

impl Policy {
    /// Reads the packet as if it were TCP or UDP, with no IP options.
    #[inline]
    pub fn guess(&self, from: impl Into<Network>, packet: &[u8]) -> Guess {
        let network = from.into();
        if ipv6::is_ipv6(packet)
            && let Some(guess) = self.guess_ipv6(network, packet)
        {
            return guess;
        }
        let key = ipv4::Header::ref_from_prefix(packet).ok().and_then(|(ip, rest)| {
            Some(port_key(network, udp_or_tcp(ip.protocol), port_tuple(ip, rest).ok()?, self))
        });
        let (hash, way) = key.map_or((0, Way::FromTenant), |key| (self.hasher.key(&key), key.way));
        let flags =
            packet.get(size_of::<ipv4::Header>() + offset_of!(tcp::Header, flags)).map(|&it| Flags(it));
        let flags = flags.filter(|_| packet[offset_of!(ipv4::Header, protocol)] == Protocol::Tcp as u8);
        Guess { hash, place: Place::NOWHERE, rival: Place::NOWHERE, way, network, flags }
    }

    #[cold]
    #[inline(never)]
    fn guess_ipv6(&self, network: Network, packet: &[u8]) -> Option<Guess> {
        let (ip, payload) = ipv6::Header::ref_from_prefix(packet).ok()?;
        let tuple = crate::ipv6::port_tuple(ip, payload)?;
        let way = if network == Network::OUTSIDE { Way::ToVip } else { Way::FromBackend };
        let key = Key {
            tuple: tuple.map(|end| first_choice(end, &self.hasher)),
            kind: Kind::BalancedTcp,
            way,
            network,
        };
        let flags =
            payload.get(offset_of!(tcp::Header, flags)).filter(|_| ip.next_header == Protocol::Tcp as u8);
        let may_have_flow = way == Way::ToVip
            || self.service_ports.contains_ipv6(network, udp_or_tcp(ip.next_header), tuple.source);
        let way = if may_have_flow { way } else { Way::FromTenant };
        Some(Guess {
            hash: self.hasher.key(&key),
            place: Place::NOWHERE,
            rival: Place::NOWHERE,
            way,
            network,
            flags: flags.map(|&it| Flags(it)),
        })
    }
}

#[inline(always)]
fn udp_or_tcp(number: u8) -> Protocol {
    std::hint::select_unpredictable(number == Protocol::Udp as u8, Protocol::Udp, Protocol::Tcp)
}

impl Slot {
    /// The first of four steps that bring a flow into the cache, each best taken some packets before the next.
    /// This one is for the slot's own fields.
    #[inline]
    pub fn prefetch(&self) {
        prefetch::lines(self, 1);
        self.table.prefetch();
    }

    /// The second, for the bucket that the hash leads to.
    #[inline]
    pub fn prefetch_index(&self, guess: &Guess) {
        self.table.prefetch_index(guess.hash);
    }

    /// The third reads the bucket. Without this step, no guess finds its flow.
    #[inline]
    pub fn prefetch_chunk(&self, guess: &mut Guess) {
        [guess.place, guess.rival] = self.table.guess(guess.hash);
    }

    /// The last, for the record.
    #[inline]
    pub fn prefetch_record(&self, guess: &Guess) {
        self.table.prefetch_record(guess.place);
        if guess.rival != Place::NOWHERE {
            self.table.prefetch_record(guess.rival);
        }
    }

    /// Chooses between two candidates, once they are in the cache. The wrong one would send the packet the long way, with
    /// nothing fetched.
    #[inline]
    pub fn settle(&self, guess: &mut Guess) {
        if guess.rival != Place::NOWHERE && !self.table.has_hash(guess.place, guess.hash) {
            guess.place = guess.rival;
        }
    }

    /// Whether the packet seems to open a flow or to change its phase. Such a packet touches a dozen more cache lines, which
    /// three more steps fetch. So does any IPv6 packet, for its aliases.
    #[inline]
    pub fn expects_change(&self, guess: &Guess) -> bool {
        self.table.get_guessed(guess.place).is_none_or(|record| {
            record.flow.is_ipv6()
                | guess.flags.is_some_and(|flags| {
                    flags.any(Flags::SYN | Flags::FIN | Flags::RST)
                        | (record.tcp.phase() != Phase::Established)
                })
        })
    }

    /// The first of those, for the rest of the slot's own fields.
    #[inline]
    pub fn prefetch_whole(&self) {
        prefetch::lines(self, offset_of!(Self, old_answers).div_ceil(prefetch::LINE_BYTES) + 1);
    }

    /// The second, for what those lead to.
    #[inline]
    pub fn prefetch_for_change(&self, guess: &Guess) {
        self.table.prefetch_for_change(guess.hash, guess.place);
        if guess.place == Place::NOWHERE && guess.way == Way::FromTenant {
            self.ports.prefetch();
        } else if self.guessed_ipv6_flow(guess).is_some() {
            prefetch::whole(self.aliases());
        }
    }

    /// The last, for the place of a new record, or the addresses of an IPv6 one.
    #[inline]
    pub fn prefetch_for_opening(&self, guess: &Guess) {
        if guess.place == Place::NOWHERE {
            self.table.prefetch_vacancy();
        } else if let Some(flow) = self.guessed_ipv6_flow(guess) {
            self.aliases().prefetch(flow);
        }
    }

    #[inline]
    fn guessed_ipv6_flow(&self, guess: &Guess) -> Option<&Flow> {
        self.table.get_guessed(guess.place).map(|record| &record.flow).filter(|flow| flow.is_ipv6())
    }

    /// Translates the packet that `guess` was made for, and gives the network that it is for; or does nothing.
    /// The packet must be one that [`Policy::steer`] accepts, and no older than [`Context::age_error`].
    #[inline(always)]
    pub fn take_fast_path(&mut self, guess: Guess, packet: &mut [u8], cx: &Context) -> Option<Network> {
        let (ip, rest) = ipv4::Header::mut_from_prefix(packet).ok()?;
        if self.has_removals_to_apply(&cx.policy) {
            return None;
        }
        if ip.version_and_words != 0x45 {
            return self.take_ipv6_fast_path(guess, packet, cx);
        }
        if ip.ttl <= 1 {
            return None;
        }
        let payload =
            rest.get_mut(..usize::from(ip.total_bytes.get()).wrapping_sub(size_of::<ipv4::Header>()))?;
        // Once for each protocol, so that each is compiled without the other's branches.
        match Protocol::from_number(ip.protocol)? {
            Protocol::Tcp => self.translate_plain(guess, Protocol::Tcp, ip, payload, cx),
            Protocol::Udp => self.translate_plain(guess, Protocol::Udp, ip, payload, cx),
            Protocol::Icmp => None,
        }
    }

    #[cold]
    #[inline(never)]
    fn take_ipv6_fast_path(&mut self, guess: Guess, packet: &mut [u8], cx: &Context) -> Option<Network> {
        if !ipv6::is_ipv6(packet) {
            return None;
        }
        let (ip, rest) = ipv6::Header::mut_from_prefix(packet).ok().filter(|(ip, _)| ip.hop_limit > 1)?;
        let protocol = Protocol::from_number(ip.next_header).filter(|&it| it != Protocol::Icmp)?;
        let payload = rest.get_mut(..ip.payload_bytes.get().into())?;
        let tuple =
            crate::ipv6::port_tuple(ip, payload)?.map(|end| self.aliases().of(end, &cx.policy.hasher));
        let to = self.follow_plain(guess, protocol, || Some(tuple), payload, cx)?;
        rewrite::ipv6_packet(ip, payload, protocol, to, self.aliases()).ok()?;
        Some(self.table.get(guess.place).flow.exit(guess.way))
    }

    #[inline(always)]
    fn translate_plain(
        &mut self,
        guess: Guess,
        protocol: Protocol,
        ip: &mut ipv4::Header,
        payload: &mut [u8],
        cx: &Context,
    ) -> Option<Network> {
        let to = self.follow_plain(guess, protocol, || port_tuple(ip, payload).ok(), payload, cx)?;
        rewrite::packet(ip, payload, protocol, to).ok()?;
        cx.policy.protect_if_hairpinned(ip, payload);
        Some(self.table.get(guess.place).flow.exit(guess.way))
    }

    /// Lets the packet act on its flow, and gives the addresses and ports with which it leaves.
    #[inline(always)]
    fn follow_plain(
        &mut self,
        Guess { place, way, network, .. }: Guess,
        protocol: Protocol,
        entering: impl FnOnce() -> Option<Tuple>,
        payload: &[u8],
        cx: &Context,
    ) -> Option<Tuple> {
        let now_ns = self.clock.read_ns(cx.now);
        let to = self.table.prolong(
            place,
            #[inline(always)]
            |record| {
                let is_its_flow = record.flow.kind == Kind::new(protocol, way)
                    && record.flow.entry(way) == network
                    && !record.flow.is_renumbered()
                    && record.flow.entering_unless_renumbered(way) == entering()?;
                if !is_its_flow || record.deadline.has_passed(now_ns) {
                    return None;
                }
                // A retransmission may show that a draining backend has died.
                let Record { flow, tcp, .. } = &mut *record;
                let may_be_out_of_order =
                    || way != Way::ToVip || !cx.policy.is_draining(flow, &self.ports.aliases);
                if protocol == Protocol::Tcp
                    && !tcp.track_plain(
                        way.is_from_client(),
                        &Segment::read(payload).ok()?,
                        may_be_out_of_order,
                    )
                {
                    return None;
                }
                if protocol == Protocol::Udp && record.is_listener_after(way, now_ns) != record.is_listener()
                {
                    return None;
                }
                if protocol == Protocol::Udp && record.counts_queries() {
                    // Each packet may change how long the flow lasts, or end it.
                    return None;
                }
                let port = record.flow.server().port();
                if protocol == Protocol::Udp && is_query_port(port) && Id::of(payload, port).is_some() {
                    // Only a lookup may carry a query.
                    return None;
                }
                record.renew(protocol, way, now_ns, &cx.policy.waits);
                Some(record.flow.entering_unless_renumbered(way.opposite()).reversed())
            },
        )?;
        if protocol == Protocol::Udp && (way == Way::FromBackend) & self.table.get(place).may_be_forged() {
            self.table.update(place, |record| record.tcp.note_answer());
        }
        Some(to)
    }
}
