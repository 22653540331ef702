//! Backends that send UDP again after a balanced flow has timed out.
//!
//! A backend's packet names its client and no VIP. If that client had by then reached the same backend through another
//! VIP, the stream would pass in that one's name. So the pair serves no other VIP until it has been silent for a timeout.
//!
//! A lookup leaves no stream, but its answer may be late. That is known by its [identifier](crate::queries), so a pair that
//! has had only lookups can serve another VIP's lookup too.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::Network;

use super::Slot;
use super::eighths::service_port;
use crate::aliases::Aliases;
use crate::clock::Deadline;
use crate::key::{Key, Tuple};
use crate::ports::Ports;
use crate::queries::Id;
use crate::record::{Flow, Record};
use crate::table::Place;
use crate::timeouts::Class;
use crate::{Context, Lookup, Policy};

/// These lie among the streams, and so move with the slot. A chance match would refuse a stranger, so a pair has two.
const STREAM: [u8; 2] = [10, 11];
/// In place of those, for a lookup whose identifiers are all noted.
const LOOKUP: [u8; 2] = [0x8A, 0x8B];
/// The pair has served more than one VIP, or may serve more than one tenant, so no flow may take all its packets.
const SHARED: [u8; 2] = [0x8C, 0x8D];
/// To find whose a stream is takes a digest for each VIP of its backend. Any packet may try so many.
const VIPS_TRIED: usize = 8;
/// A worker spends about 2% of its time on further ones at most.
const FURTHER_VIPS_PER_S: u32 = 500_000;

/// A backend, and a client as that sees it.
#[derive(Clone, Copy)]
struct Pair<'a> {
    client: SocketAddr,
    backend: SocketAddr,
    network: Network,
    policy: &'a Policy,
}

impl Pair<'_> {
    fn digests(self, purposes: [u8; 2]) -> [u64; 2] {
        purposes.map(|purpose| match purposes {
            STREAM => self.policy.note_within(self.network, self.plain(purpose)),
            _ => self.policy.hasher.extend(self.plain(purpose), self.network.0.into()),
        })
    }

    fn plain(self, purpose: u8) -> u64 {
        self.policy.hasher.digest(purpose, self.client, self.backend)
    }

    /// Says whose its packets are.
    fn of_vip(self, vip: SocketAddr) -> u64 {
        self.policy.hasher.draw(Tuple { source: vip, destination: self.client }, self.backend)
    }

    fn of_id(self, id: u16) -> u64 {
        self.policy.hasher.extend(self.digests(LOOKUP)[0], id.into())
    }
}

impl Slot {
    fn pair_of<'a>(&self, answer: &Key, policy: &'a Policy) -> Pair<'a> {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(answer.tuple);
        Pair { client, backend, network: answer.network, policy }
    }

    fn has_noted(&self, digests: &[u64], now_ns: u64, cx: &Context) -> bool {
        let unguarded_ns = self.unguarded_ns(Class::Udp, now_ns, cx);
        digests.iter().all(|&digest| self.ports.streams.contains(digest, unguarded_ns))
    }

    fn has_noted_stream(&self, pair: Pair, now_ns: u64, cx: &Context) -> bool {
        STREAM.into_iter().all(|purpose| {
            let mut digests = pair.policy.notes_within(pair.network, pair.plain(purpose));
            digests.any(|digest| self.has_noted(&[digest], now_ns, cx))
        })
    }

    /// Whether a backend's packet may be of a flow that has ended.
    pub(super) fn has_backends_stream(&self, key: &Key, now_ns: u64, cx: &Context) -> bool {
        let pair = self.pair_of(key, &cx.policy);
        self.has_noted_stream(pair, now_ns, cx) || self.has_noted(&pair.digests(LOOKUP), now_ns, cx)
    }

    /// For a backend's packet that has no flow. If the note of whose stream it is runs out, it counts as another VIP's for all.
    pub(super) fn follow_backends_stream(
        &mut self,
        key: &Key,
        datagram: &[u8],
        now_ns: u64,
        cx: &mut Context,
    ) {
        let (policy, pair) = (&cx.policy, self.pair_of(key, &cx.policy));
        let is_late_answer = || {
            Id::of_backend(datagram).is_some_and(|id| self.has_noted(&[pair.of_id(id.value)], now_ns, cx))
                && !self.has_noted_stream(pair, now_ns, cx)
        };
        if !self.has_backends_stream(key, now_ns, cx) || is_late_answer() {
            return;
        }
        let until = Deadline::after(now_ns, self.quarantine.timeout_ns(Class::Udp, policy));
        let unguarded_ns = self.unguarded_ns(Class::Udp, now_ns, cx);
        let mut vips = policy.udp_backends.vips_of(service_port(pair.network, pair.backend));
        let first: [_; VIPS_TRIED] = std::array::from_fn(|_| vips.next());
        let further = vips.take_while(|_| cx.stream_searches.take(cx.now, FURTHER_VIPS_PER_S));
        let owners = first.into_iter().flatten().chain(further).map(|vip| pair.of_vip(vip));
        for digest in owners.chain(pair.digests(SHARED)) {
            if self.ports.streams.contains(digest, unguarded_ns) {
                self.ports.streams.insert(digest, until);
            }
        }
        // The NAT never sees a stream that is refused here, and may give its port to another tenant of the same VIP.
        let shared = policy.is_in_pool(pair.client.ip()).then(|| pair.digests(SHARED));
        for digest in pair.digests(STREAM).into_iter().chain(shared.into_iter().flatten()) {
            self.ports.streams.insert(digest, until);
        }
    }

    /// Whether a new flow's backend may still send to its client for another VIP. A flow that gives its query's identifier
    /// may follow other lookups, unless one of them had that identifier too.
    pub(super) fn meets_other_vips_stream(
        &self,
        flow: &Flow,
        backend: SocketAddr,
        query_id: Option<u16>,
        now_ns: u64,
        cx: &Context,
    ) -> bool {
        if flow.client_key().class() == Class::Tcp {
            return false;
        }
        let [client, vip] = [flow.client_at_backend(), flow.server()].map(|end| self.aliases().real(end));
        let (policy, unguarded_ns) = (&cx.policy, self.unguarded_ns(Class::Udp, now_ns, cx));
        let pair = Pair { client, backend, network: flow.inside(), policy };
        let is_noted = |digests: &[u64]| self.has_noted(digests, now_ns, cx);
        // A flow that is due may not have been removed yet.
        let is_unnoted = |old: &Record| {
            let queries = old.tcp.queries();
            (old.flow != *flow || queries.is_on_reused_port())
                && may_send_until(old, self.aliases(), policy).is_some_and(|it| !it.has_passed(unguarded_ns))
                && query_id.zip(queries.all_ids()).is_none_or(|(id, ids)| ids.contains(&id))
        };
        let may_be_confused = self.has_noted_stream(pair, now_ns, cx)
            || is_noted(&pair.digests(LOOKUP)) && query_id.is_none_or(|id| is_noted(&[pair.of_id(id)]));
        self.table.find(&flow.server_key()).is_some_and(|old| is_unnoted(self.table.get(old)))
            || may_be_confused
                && (flow.is_renumbered() || !is_noted(&[pair.of_vip(vip)]) || is_noted(&pair.digests(SHARED)))
    }

    /// Whether a backend's packet for the lookup at `place` may be meant for another VIP's.
    pub(super) fn may_answer_other_vip(
        &self,
        place: Place,
        lookup: &Lookup,
        datagram: &[u8],
        now_ns: u64,
        cx: &Context,
    ) -> bool {
        let record = self.table.get(place);
        if !record.counts_queries() || lookup.is_error {
            return false;
        }
        let (queries, id) = (record.tcp.queries(), Id::of(datagram, record.flow.server().port()));
        let may_be_for_earlier_owner = || {
            let (flow, policy) = (&record.flow, &cx.policy);
            let [_, vip, backend] = flow.all_ends().map(|end| self.aliases().real(end));
            self.expects_streams(Class::DnsNtp, now_ns, cx) && self.has_shared_backend(flow, policy)
                || !flow.is_renumbered()
                    && self.may_answer_woken_owner(service_port(flow.inside(), backend), vip, policy)
        };
        if !id.is_some_and(|id| queries.claims(id, || false))
            && record.is_lookup()
            && may_be_for_earlier_owner()
        {
            return true;
        }
        if !may_be_misdelivered(&record.flow, self.aliases(), &cx.policy) {
            return false;
        }
        if queries.is_on_reused_port() && self.has_backends_stream(&lookup.key, now_ns, cx) {
            let pair = self.pair_of(&lookup.key, &cx.policy);
            return !id.is_some_and(|id| {
                queries.claims(id, || self.has_noted(&[pair.of_id(id.value)], now_ns, cx))
            });
        }
        // The other lookup has no note if its owner has died, or if the backend had only one VIP then.
        id.is_some_and(|id| queries.has_not_asked_for(id))
    }
}

/// For a balanced flow that has ended.
pub(super) fn note(ports: &mut Ports, record: &Record, policy: &Policy) {
    super::former_backends::note(ports, record, policy);
    let Some(until) = may_send_until(record, &ports.aliases, policy) else { return };
    let (flow, queries) = (&record.flow, record.tcp.queries());
    let [client, vip, backend] =
        [flow.client_at_backend(), flow.server(), flow.mapping()].map(|end| ports.aliases.real(end));
    let pair = Pair { client, backend, network: flow.inside(), policy };
    let kind = pair.digests(if queries.all_ids().is_some() { LOOKUP } else { STREAM });
    let ids = queries.all_ids().into_iter().flatten().map(|&id| pair.of_id(id));
    // The stream to a renumbered port is not for whoever has that port at the client.
    let owner = (!flow.is_renumbered()).then(|| pair.of_vip(vip));
    let shared = queries.is_on_reused_port().then(|| pair.digests(SHARED));
    for digest in kind.into_iter().chain(ids).chain(owner).chain(shared.into_iter().flatten()) {
        ports.streams.insert(digest, until);
    }
}

/// Lookups are many, so one is noted only if a late answer to it could be misdelivered.
fn may_send_until(record: &Record, aliases: &Aliases, policy: &Policy) -> Option<Deadline> {
    record.may_stream_until(&policy.waits).or_else(|| {
        (record.counts_queries() && may_be_misdelivered(&record.flow, aliases, policy))
            .then(|| record.held_down_until(&policy.waits, Duration::ZERO))
    })
}

/// Whether the backend has another VIP. It may be given one at any time, by when a port of the pool may be another tenant's.
fn may_be_misdelivered(flow: &Flow, aliases: &Aliases, policy: &Policy) -> bool {
    let [client, vip, backend] = flow.all_ends().map(|end| aliases.real(end));
    policy.is_in_pool(client.ip()) || !policy.vips.is_only_vip_of(vip, (flow.inside(), backend))
}
