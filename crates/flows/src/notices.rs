//! Packets that the tier sends of its own accord: the resets and ICMP errors that tell both ends that it has ended their flow.
//!
//! One command can end millions of flows. So these wait in a queue, from which the worker takes a few at a time.
//!
//! An ICMP error names only a pair of ends, so one that came late would be taken for word about their next flow. A notice
//! therefore becomes *urgent* when another flow opens between its ends, or its slot is about to move. The worker sends
//! those before anything else.
//!
//! A successor's refusal may be lost, so that is sent a second time, unless its client has sent another packet by then.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{Protocol, icmp};
use ferry_wire::survey::Cause;
use ferry_wire::{Network, Side, SlotId, Time};

use crate::aliases::Aliases;
use crate::key::{Key, Tuple, Way};
use crate::record::Record;
use crate::reply::TokenBucket;
use crate::{Context, Policy};

/// About 200 MB. Beyond that the oldest become urgent.
const MOST_NOTICES: usize = 1 << 20;
/// The code of an error from a VIP which does not know that this port had a flow. It is *host administratively prohibited*.
pub(crate) const POSSIBLE_LOSS: u8 = 10;
/// Each takes a hash of every port, so a worker spends about 2% of its time on them at most.
const SEARCHES_PER_S: u32 = 20;
/// Long enough to outlast a burst of losses, and well before the client can be admitted.
const REPEAT_AFTER: Duration = Duration::from_millis(300);
/// After a stall of the worker, the client's port may be another socket's.
const REPEAT_IS_STALE_AFTER: Duration = Duration::from_secs(1);

/// A notice's slot, a digest of its ends, and a number that tells it from others for the same ends.
type Id = (SlotId, u64, u32);

#[derive(Clone, Debug, Default)]
pub struct Notices {
    waiting: BTreeMap<Id, Notice>,
    /// The order in which they are to be sent. It still lists those that have become urgent.
    order: VecDeque<Id>,
    /// The same for the refusals that are to be repeated, each with its time. They wait under the inverse of their digest.
    repeats: VecDeque<(Time, Id)>,
    last_number: u32,
    urgent: VecDeque<Notice>,
    searches: TokenBucket,
    /// How many flows have opened that may have taken the place of a lost one, whose client could not be told.
    pub(crate) opened_in_doubt: u64,
}

#[derive(Clone, Copy, Debug)]
struct Notice {
    slot: SlotId,
    /// The way and the addresses of the packets that its receiver sends.
    way: Way,
    network: Network,
    sent: Tuple<SocketAddr>,
    /// A TCP segment, or else the protocol of the packet that an ICMP error quotes.
    transport: Transport,
    /// That of the ICMP error.
    code: u8,
}

impl Notice {
    /// For the end that sends packets with this key.
    fn new(slot: SlotId, key: &Key, aliases: &Aliases, transport: Transport) -> Self {
        let (sent, code) = (aliases.real_tuple(key.tuple), icmp::PORT_UNREACHABLE);
        Self { slot, way: key.way, network: key.network, sent, transport, code }
    }

    /// None if the tier has no address to send an ICMP error from.
    fn write(self, policy: &Policy) -> Option<(SlotId, Network, Vec<u8>)> {
        let Self { slot, way, network, sent, transport, code } = self;
        let Tuple { source, destination } = sent.reversed();
        if matches!(transport, Transport::Tcp { .. }) {
            return Some((slot, network, IpPacket { source, destination, transport, payload: &[] }.to_vec()));
        }
        let quoted = IpPacket { source: destination, destination: source, transport, payload: &[] }.to_vec();
        let source = SocketAddr::new(policy.error_source(way, sent)?, 0);
        let transport = Transport::IcmpError { kind: icmp::UNREACHABLE, code };
        Some((slot, network, IpPacket { source, destination, transport, payload: &quoted }.to_vec()))
    }
}

impl Notices {
    /// The caller gives it its place in the order.
    fn insert(&mut self, notice: Notice, ends: u64) -> Id {
        if self.order.len() >= MOST_NOTICES {
            let oldest = self.order.pop_front().and_then(|id| self.waiting.remove(&id));
            self.urgent.extend(oldest);
        }
        self.last_number = self.last_number.wrapping_add(1);
        let id = (notice.slot, ends, self.last_number);
        self.waiting.insert(id, notice);
        id
    }

    /// Returns whether there were any.
    fn make_urgent(&mut self, ids: RangeInclusive<Id>) -> bool {
        let before = self.urgent.len();
        self.urgent.extend(self.waiting.extract_if(ids, |_, _| true).map(|(_, notice)| notice));
        self.urgent.len() > before
    }

    fn pop(&mut self) -> Option<Notice> {
        let mut ids = std::iter::from_fn(|| self.order.pop_front());
        let next = self.urgent.pop_front().or_else(|| ids.find_map(|id| self.waiting.remove(&id)));
        if self.order.is_empty() {
            self.order.shrink_to(64);
        }
        next
    }
}

fn ids_of(slot: SlotId, ends: u64) -> RangeInclusive<Id> {
    (slot, ends, 0)..=(slot, ends, u32::MAX)
}

fn digest_of_ends(key: &Key, aliases: &Aliases, policy: &Policy) -> u64 {
    let Tuple { source, destination } = aliases.real_tuple(key.tuple);
    policy.hasher.extend(policy.hasher.digest(key.kind as u8, source, destination), key.network.0.into())
}

/// What the end that sends packets with this key would have sent, for an ICMP error to quote. It is not for TCP.
fn quoted_transport(key: &Key) -> Transport {
    match key.kind.protocol() {
        Protocol::Icmp if key.way.is_from_client() => Transport::EchoRequest,
        Protocol::Icmp => Transport::EchoReply,
        Protocol::Udp | Protocol::Tcp => Transport::Udp,
    }
}

impl Context {
    /// How many flows a successor has let in though a silent switch may hold their earlier packets.
    pub fn opened_in_doubt(&self) -> u64 {
        self.notices.opened_in_doubt
    }

    /// Tells both ends of a flow that it is over. The flow must still have its aliases.
    pub(crate) fn announce_end(&mut self, slot: SlotId, record: &Record, aliases: &Aliases, cause: Cause) {
        if record.is_closed() {
            return;
        }
        self.count_ended(cause);
        for key in [record.flow.client_key(), record.flow.server_key()] {
            // Whoever has that address next must learn nothing of its last holder's connections.
            if cause == Cause::RouteRemoved && key.way.entry() != Side::Outside {
                continue;
            }
            let ends = digest_of_ends(&key, aliases, &self.policy);
            let mut tell = |transport| {
                let id = self.notices.insert(Notice::new(slot, &key, aliases, transport), ends);
                self.notices.order.push_back(id);
            };
            match key.kind.protocol() {
                Protocol::Tcp => record.tcp.resets(key.way.is_from_client()).for_each(tell),
                Protocol::Udp | Protocol::Icmp => tell(quoted_transport(&key)),
            }
        }
    }

    /// Tells the client that sends UDP with this key, at once, that it has no flow.
    pub(crate) fn announce_loss(&mut self, slot: SlotId, key: &Key, aliases: &Aliases) {
        self.notices.urgent.push_back(Notice::new(slot, key, aliases, Transport::Udp));
    }

    /// Whether there is time and room to find all of a slot's ports of one address, and to tell each that it may have lost a flow.
    pub(crate) fn may_announce_to_all_ports(&mut self) -> bool {
        self.notices.order.len() < MOST_NOTICES / 8 && self.notices.searches.take(self.now, SEARCHES_PER_S)
    }

    /// For a port of the pool that may have had a flow with this key. Most have had none, so these wait for their turn.
    pub(crate) fn announce_possible_loss(&mut self, slot: SlotId, key: &Key, aliases: &Aliases) {
        let notice = Notice { code: POSSIBLE_LOSS, ..Notice::new(slot, key, aliases, Transport::Udp) };
        let id = self.notices.insert(notice, digest_of_ends(key, aliases, &self.policy));
        self.notices.order.push_back(id);
    }

    pub(crate) fn count_ended(&mut self, cause: Cause) {
        self.ended[cause as usize] += 1;
    }

    /// Has a client that is opening a connection send its SYN again now, because the tier has kept the answer from it.
    pub(crate) fn prompt_client(&mut self, slot: SlotId, record: &Record, aliases: &Aliases) {
        let key = record.flow.client_key();
        let notice = Notice::new(slot, &key, aliases, record.tcp.keep_alive(true));
        let id = self.notices.insert(notice, digest_of_ends(&key, aliases, &self.policy));
        self.notices.order.push_front(id);
    }

    /// Sends a keep-alive to both ends of a connection.
    pub(crate) fn probe_ends(&mut self, slot: SlotId, record: &Record, aliases: &Aliases) {
        for key in [record.flow.client_key(), record.flow.server_key()] {
            let notice = Notice::new(slot, &key, aliases, record.tcp.keep_alive(key.way.is_from_client()));
            let id = self.notices.insert(notice, digest_of_ends(&key, aliases, &self.policy));
            self.notices.order.push_back(id);
        }
    }

    /// Whether so many wait that one which can be put off should be.
    pub(crate) fn has_many_notices(&self) -> bool {
        self.notices.order.len() >= 1024
    }

    /// For a client that has just been refused because it may have lost a flow.
    pub(crate) fn repeat_refusal(&mut self, slot: SlotId, key: &Key, aliases: &Aliases) {
        if self.notices.repeats.len() < MOST_NOTICES / 4 {
            let notice =
                Notice { code: icmp::PROHIBITED, ..Notice::new(slot, key, aliases, quoted_transport(key)) };
            let id = self.notices.insert(notice, !digest_of_ends(key, aliases, &self.policy));
            self.notices.repeats.push_back((self.now + REPEAT_AFTER, id));
        }
    }

    /// That client has sent another packet, which is refused in its turn or opens a flow.
    pub(crate) fn cancel_repeat(&mut self, slot: SlotId, key: &Key, aliases: &Aliases) {
        if !self.notices.repeats.is_empty() {
            let ends = !digest_of_ends(key, aliases, &self.policy);
            self.notices.waiting.extract_if(ids_of(slot, ends), |_, _| true).for_each(drop);
        }
    }

    /// Makes urgent the repeats that are due, and returns when the next will be.
    pub fn hasten_repeats(&mut self, now: Time) -> Time {
        let Notices { waiting, repeats, urgent, .. } = &mut self.notices;
        while let Some((at, id)) = repeats.pop_front_if(|&mut (at, _)| at <= now) {
            urgent.extend(waiting.remove(&id).filter(|_| now - at < REPEAT_IS_STALE_AFTER));
            if repeats.is_empty() {
                repeats.shrink_to(64);
            }
        }
        repeats.front().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Makes urgent what the end that sends packets with this key has yet to be told. Returns whether there was anything.
    #[inline]
    pub(crate) fn hasten_notices_for(&mut self, slot: SlotId, key: &Key, aliases: &Aliases) -> bool {
        !self.notices.waiting.is_empty() && {
            let ends = digest_of_ends(key, aliases, &self.policy);
            self.notices.make_urgent(ids_of(slot, ends))
        }
    }

    /// For a slot that is about to move. Its next owner will know nothing of these.
    pub fn hasten_notices_of(&mut self, slot: SlotId) {
        self.notices.make_urgent((slot, 0, 0)..=(slot, u64::MAX, u32::MAX));
    }

    /// Of how many more UDP flows or echoes both ends can be told at the usual pace.
    pub(crate) fn room_to_announce(&self) -> usize {
        MOST_NOTICES.saturating_sub(self.notices.order.len()) / 2
    }

    /// Those that wait only for their turn.
    pub fn has_notices(&self) -> bool {
        !self.notices.order.is_empty() || self.has_urgent_notices()
    }

    #[inline]
    pub fn has_urgent_notices(&self) -> bool {
        !self.notices.urgent.is_empty()
    }

    /// The next packet that the tier sends of its own accord, with its flow's slot and the network that it is for.
    pub fn take_notice(&mut self) -> Option<(SlotId, Network, Vec<u8>)> {
        std::iter::from_fn(|| self.notices.pop()).find_map(|notice| notice.write(&self.policy))
    }

    /// The same, if it must leave before the packet in hand does, or its answer.
    pub fn take_urgent_notice(&mut self) -> Option<(SlotId, Network, Vec<u8>)> {
        let urgent = &mut self.notices.urgent;
        let next = std::iter::from_fn(|| urgent.pop_front()).find_map(|notice| notice.write(&self.policy));
        if next.is_none() {
            urgent.shrink_to(64);
        }
        next
    }
}
