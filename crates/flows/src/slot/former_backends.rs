//! Packets from a port whose backend has left its VIP.
//!
//! Switches [still steer them like answers](ferry_wire::config::FormerPort), so they come to the slot that has, or had, any
//! flow between that backend and their destination. If they are for no such flow, their host is calling out.

use ferry_wire::config::{FormerPort, PortRole};
use ferry_wire::packet::{Protocol, ip};

use super::Slot;
use super::eighths::service_port;
use crate::clock::Deadline;
use crate::key::{Key, Kind, Tuple, Way};
use crate::ports::Ports;
use crate::record::Record;
use crate::service_ports::is_always_a_service;
use crate::tcp::Segment;
use crate::timeouts::Class;
use crate::{Context, Lookup, Policy};

const CLIENT_IS_KEPT_NS: u64 = FormerPort::CLIENT_IS_KEPT.as_nanos() as u64;
/// The purpose of the digests that note a client for so long. They lie among the streams.
const FORMER_CLIENT: u8 = 13;
/// So many chunks of 32 records are read in a step. The fullest slot takes 64 steps.
const SEARCH_CHUNKS: u32 = 16;

/// For a balanced flow that has ended. As a rule the note of its stream lasts long enough.
pub(super) fn note(ports: &mut Ports, record: &Record, policy: &Policy) {
    let answer = record.flow.server_key();
    if record.flow.client_key().class() == Class::Udp
        && record.timeout.as_ns() < CLIENT_IS_KEPT_NS
        && !is_always_a_service(answer.network, answer.tuple.source.port())
    {
        ports.streams.insert(
            policy.note_within(answer.network, of_client(answer.tuple, policy)),
            Deadline::after(record.deadline.as_ns(), CLIENT_IS_KEPT_NS),
        );
    }
}

/// For a flow, or a refused packet. The leader must hear of those, or it would log that their port is quiet.
pub(super) fn report(answer: &Key, cx: &mut Context) {
    let role = || cx.policy.service_ports.role(answer.network, Protocol::Udp, answer.tuple.source);
    if answer.kind == Kind::BalancedUdp && matches!(role(), PortRole::Gone | PortRole::LeftOut) {
        cx.streaming_ports.insert(service_port(answer.network, answer.tuple.source.into()));
    }
}

fn of_client(answer: Tuple, policy: &Policy) -> u64 {
    policy.hasher.digest(FORMER_CLIENT, answer.source, answer.destination)
}

impl Slot {
    /// Takes one step of an endless search for the flows of backends that were left out.
    pub(super) fn report_draining_ports(&mut self, cx: &mut Context) {
        if cx.policy.service_ports.may_drain_udp || cx.policy.has_many_left_out {
            let (places, next) = self.table.places(self.searches_drains_from, SEARCH_CHUNKS);
            for flow in places.map(|place| &self.table.get(place).flow) {
                report(&flow.server_key(), cx);
                let aliases = &self.ports.aliases;
                if cx.policy.has_many_left_out && !flow.kind.is_nat() && cx.policy.is_draining(flow, aliases)
                {
                    cx.vip_counts.draining.insert(service_port(flow.inside(), aliases.real(flow.mapping())));
                }
            }
            self.searches_drains_from = next.unwrap_or(0);
        }
    }

    /// The packet's lookup as a translated one, if it seems to be a backend's answer and is not.
    #[inline]
    pub(super) fn calling_out(&self, lookup: &Lookup, packet: &[u8], cx: &Context) -> Option<Lookup> {
        let (answer, protocol) = (&lookup.key, lookup.key.kind.protocol());
        if answer.way != Way::FromBackend {
            return None;
        }
        let role = cx.policy.service_ports.role(answer.network, protocol, answer.tuple.source);
        let key = Key { way: Way::FromTenant, kind: Kind::new(protocol, Way::FromTenant), ..*answer };
        (role != PortRole::Listed
            && (self.table.find(&key).is_some() || !self.is_for_client(lookup, packet, role, cx)))
        .then(|| Lookup { hash: cx.policy.hasher.key(&key), key, ..*lookup })
    }

    /// Whether the packet may be of a balanced flow: one that is open, has ended, or was lost in a failover.
    fn is_for_client(&self, lookup: &Lookup, packet: &[u8], role: PortRole, cx: &Context) -> bool {
        let (key, now_ns) = (&lookup.key, self.clock.read_ns(cx.now));
        let has_flow = self.table.find(key).is_some();
        if key.kind.protocol() == Protocol::Tcp {
            let segment =
                ip::split(packet).ok().filter(|_| !lookup.is_error).map(|(_, it)| Segment::read(it));
            return has_flow && !matches!(segment, Some(Ok(segment)) if segment.opens());
        }
        let earliest_ns = cx.earliest_ns(now_ns);
        let mut notes = cx.policy.notes_within(key.network, of_client(key.tuple, &cx.policy));
        has_flow
            || self.has_backends_stream(key, now_ns, cx)
            || notes.any(|digest| self.ports.streams.contains(digest, earliest_ns))
            || role != PortRole::Quiet
                && (self.deaths > 0 && earliest_ns < CLIENT_IS_KEPT_NS
                    || self.may_be_paused_stream(key, earliest_ns, &cx.policy)
                    || self.may_be_backends_orphan(key, Class::Udp, earliest_ns, &cx.policy))
    }
}
