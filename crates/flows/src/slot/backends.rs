//! Which backend a new flow gets, and how long an open one stays with a backend that takes no new connections.
//!
//! A draining backend keeps its connections for as long as it serves them. But a backend is as often retired because it has
//! died, and its address may then go to another service. So it keeps no flow that has nothing to lose, and none that it has
//! stopped answering.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::config::{Affinity, FIRST_PORT};
use ferry_wire::packet::{Protocol, icmp};

use super::Slot;
use super::eighths::service_port;
use super::refusals::Orphans;
use crate::aliases::Aliases;
use crate::balance::Candidate;
use crate::clock::Deadline;
use crate::context::before;
use crate::due::Stage;
use crate::hash::scale;
use crate::key::{Key, Kind, Tuple, Way};
use crate::queries::Id;
use crate::record::{Flow, Record};
use crate::service_ports::is_always_a_service;
use crate::table::Place;
use crate::tcp::{Segment, Tracker};
use crate::timeouts::Class;
use crate::{Cause, Context, Discard, Lookup, balance};

/// How long a draining backend may leave a client's retransmissions unanswered. Linux sends three more in that time.
pub(super) const RETRANSMISSIONS_LAST: Duration = Duration::from_secs(7);
const RETRANSMISSIONS_LAST_NS: u64 = RETRANSMISSIONS_LAST.as_nanos() as u64;
/// A switch that is silent for longer may lose the answers to all of those.
const SWITCH_IS_SILENT_AFTER: Duration = Duration::from_millis(1500);
/// How long it may leave DNS or NTP queries unanswered. Resolvers try again after a second at the soonest.
const QUERIES_LAST_NS: u64 = 900_000_000;

/// A renumbered port is never a privileged one, which a backend might trust.
const FIRST_RENUMBERED_PORT: u16 = 1024;
const RENUMBERED_PORTS: u32 = (1 << 16) - FIRST_RENUMBERED_PORT as u32;
/// A client's ports come in runs, so the search leaps. This has no factor in common with the number of ports.
const STRIDE: u32 = 39_871;
/// How many ports of its slot a flow may find taken before it is refused.
const PORTS_TRIED: usize = 16;
/// To find one port takes a hash for each slot of the tier. A worker spends about 2% of its time on that at most.
const HASHES_PER_S: u32 = 2_000_000;

impl Slot {
    /// A backend sees the client's address and port, and not the VIP. If those already reach it through another VIP, neither
    /// it nor we could tell the two flows apart, so the next best backend is taken. So it is if the backend still sends UDP to
    /// them for a flow that was lost, or for another VIP's that has ended. If no backend is left, a closed flow gives way, or
    /// else the best backend is shown another port. With affinity there is no next best.
    ///
    /// A client that came through the NAT has few other ports. So its query keeps its own, if its identifier tells its answer
    /// from the other VIP's.
    ///
    /// A successor knows of no earlier lookup, so it passes over a backend that may still answer one for another VIP. A backend
    /// that has only ever had this VIP is safe for it, whatever that still sends.
    ///
    /// An earlier owner that is only paused may send a request for another VIP at any time, from the client's own port. So
    /// until it has stopped, a shared backend is treated as if it did see that port. Nobody is refused for that alone.
    pub(super) fn choose_backend(
        &mut self,
        key: &Key,
        opening: &mut Tracker,
        replaced: Option<Place>,
        orphans: Orphans,
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<Flow, Discard> {
        if self.is_vip_full(key, now_ns, cx) {
            return Err(Discard::VipFull);
        }
        let connection = self.aliases().real_tuple(key.tuple);
        let service = cx.policy.vips.get(connection.destination, key.kind).ok_or(Discard::NoVip)?;
        let (vip, network, hasher) = (service.id, service.network, cx.policy.hasher);
        let to = |backend| Flow::new(key.kind, key.tuple, backend).within(network);
        let best_of = |usable: &dyn Fn(SocketAddr) -> bool| {
            balance::choose(&service.candidates, service.hashed_part(connection), &hasher, usable).copied()
        };
        let heard_ns = self.heard_before_ns(key.class(), now_ns, cx);
        let is_vips_own =
            |backend| self.sends_only_for((network, backend), [connection.source, vip.address], &cx.policy);
        let is_shared =
            |backend| self.may_have_served_other_vip(service_port(network, backend), vip.address, &cx.policy);
        let may_meet_stream = self.may_meet_unknown_stream(key, opening, now_ns, cx);
        let is_trusted = |backend| {
            key.kind != Kind::BalancedUdp
                || self.quarantine.trusts(service_port(network, backend), vip.address, heard_ns, &cx.policy)
                    && (orphans != Orphans::Unknown || is_vips_own(backend))
                    && !(may_meet_stream && is_shared(backend))
        };
        let is_inherited_udp = key.kind == Kind::BalancedUdp && self.deaths > 0;
        let is_from_pool = || cx.policy.is_in_pool(connection.source.ip());
        // A client that is no orphan's may have its own paused stream back.
        let must_avoid_stream = |backend| match orphans {
            Orphans::None => {
                cx.policy.udp_backends.has_other_vip(service_port(network, backend), vip.address)
                    || is_from_pool()
            }
            Orphans::Noted | Orphans::Unknown => !is_vips_own(backend),
        };
        let best = |usable: &dyn Fn(SocketAddr) -> bool| match service.affinity {
            Affinity::None => best_of(&|backend| usable(backend) && is_trusted(backend)),
            Affinity::ClientIp => {
                best_of(&|_| true).filter(|it| usable(it.address) && is_trusted(it.address))
            }
        };
        let is_free = |backend, query_id, gives_way: fn(&Record) -> bool| {
            let flow = to(self.aliases().of(backend, &hasher));
            self.rival(&flow, replaced, now_ns, cx).is_none_or(gives_way)
                && !(is_inherited_udp
                    && self.has_orphan(&flow, backend, now_ns, cx)
                    && must_avoid_stream(backend))
                && !self.meets_other_vips_stream(&flow, backend, query_id, now_ns, cx)
        };
        let is_safe = |backend| {
            !is_inherited_udp
                || !self.may_answer_woken_owner(service_port(network, backend), vip.address, &cx.policy)
        };
        let unchanged = best(&|it| is_safe(it) && is_free(it, None, |_| false))
            .or_else(|| best(&|it| is_free(it, None, |_| false)))
            .or_else(|| best(&|it| is_free(it, None, Record::is_closed)));
        let unchanged = unchanged.or_else(|| {
            let may_share = key.kind == Kind::BalancedUdp && cx.policy.is_in_pool(connection.source.ip());
            let queries = may_share.then(|| opening.queries())?;
            let id = *queries.ids().first()?;
            best(&|it| is_free(it, Some(id), |_| false))
                .inspect(|_| opening.set_queries(queries.on_reused_port()))
        });
        let why_none = || if best_of(&|_| true).is_some() { Discard::Quarantine } else { Discard::NoBackend };
        let Candidate { address: backend, number, .. } =
            unchanged.or_else(|| best(&|_| true)).ok_or_else(why_none)?;
        // A port of the pool has too few others to take its place.
        let prefers_other_port = !is_safe(backend) && !is_from_pool();
        let mut flow = to(self.ports.aliases.pin(backend, &hasher));
        if unchanged.is_none() {
            // A lost flow's client must not go on with its backend under another port.
            let is_orphan = orphans != Orphans::None && self.has_orphan(&flow, backend, now_ns, cx);
            flow = (!is_orphan)
                .then(|| self.renumber(flow, now_ns, cx))
                .flatten()
                .ok_or(Discard::BackendClash)?;
        } else if prefers_other_port {
            flow = self.renumber(flow, now_ns, cx).unwrap_or(flow);
        }
        cx.count_balanced(number);
        Ok(flow)
    }

    /// Whether a packet is here only because its switch or this worker has missed that a backend's port was added or removed,
    /// or that a VIP has a port of the pool or a home.
    pub(super) fn is_missteered(&self, key: &Key, cx: &Context) -> bool {
        let Tuple { source, destination } = self.aliases().real_tuple(key.tuple);
        match key.way {
            Way::FromBackend if is_always_a_service(key.network, source.port()) => false,
            Way::FromBackend => {
                cx.policy.slot_of_client(destination, cx.policy.home_of(key.network)) != self.id
            }
            Way::ToVip => {
                (cx.policy.has_homes() || cx.policy.is_in_pool(destination.ip()))
                    && cx
                        .policy
                        .slot_of_client(source, cx.policy.home_of_vip(destination, key.kind.protocol()))
                        != self.id
            }
            // It was steered as a backend's answer would be.
            Way::FromTenant => {
                cx.policy.slot_of_client(destination, cx.policy.home_of(key.network)) == self.id
                    && cx.policy.slot_of_translated(key) != self.id
                    && !cx.policy.service_ports.contains(key.network, key.kind.protocol(), key.tuple.source)
            }
            Way::ToPublic => false,
        }
    }

    /// The flow that the backend would confuse with this one.
    fn rival(&self, flow: &Flow, replaced: Option<Place>, now_ns: u64, cx: &Context) -> Option<&Record> {
        let found = self.table.find(&flow.server_key()).filter(|&found| Some(found) != replaced)?;
        Some(self.table.get(found)).filter(|record| !cx.has_ended(record, now_ns))
    }

    fn has_orphan(&self, flow: &Flow, backend: SocketAddr, now_ns: u64, cx: &Context) -> bool {
        let unguarded_ns =
            self.unguarded_ns(self.quarantine.class_of(&flow.client_key(), false, &cx.policy), now_ns, cx);
        let client = self.aliases().real(flow.client_at_backend());
        self.ports.has_stream(client, (flow.inside(), backend), unguarded_ns, &cx.policy)
    }

    /// Finds a port that the backend does not yet see from this client. The backend's answers are steered by that port, so
    /// it must be one that hashes to this slot.
    #[cold]
    fn renumber(&self, flow: Flow, now_ns: u64, cx: &mut Context) -> Option<Flow> {
        let (opening, backend) = (flow.client_key(), self.aliases().real(flow.mapping()));
        let connection = self.aliases().real_tuple(opening.tuple);
        let first = scale(cx.policy.hasher.draw(connection, backend), RENUMBERED_PORTS.into()) as u32;
        let mut clients = (0..RENUMBERED_PORTS).map(|nth| {
            SocketAddr::new(
                connection.source.ip(),
                FIRST_RENUMBERED_PORT + ((first + nth * STRIDE) % RENUMBERED_PORTS) as u16,
            )
        });
        let is_from_pool = cx.policy.is_in_pool(connection.source.ip());
        let (home, slots) = (cx.policy.home_of(flow.inside()), cx.policy.slots());
        let searches_per_s = HASHES_PER_S / home.map_or(slots, |it| it.count(slots)).min(RENUMBERED_PORTS);
        for _ in 0..PORTS_TRIED {
            cx.port_searches.take(cx.now, searches_per_s).then_some(())?;
            // If the client came through the NAT, any port of the pool may be another tenant's.
            let is_free = |client: SocketAddr| {
                client != connection.source && (client.port() < FIRST_PORT || !is_from_pool)
            };
            let source = clients
                .find(|&client| is_free(client) && cx.policy.slot_of_client(client, home) == self.id)?;
            let flow = flow.with_port_at_backend(source.port());
            let (class, policy) = (opening.class(), &cx.policy);
            if self.rival(&flow, None, now_ns, cx).is_none()
                && !self.may_be_backends_orphan(
                    &flow.server_key(),
                    class,
                    self.settled_ns(class, now_ns, cx),
                    policy,
                )
                && (class == Class::Tcp || !self.has_orphan(&flow, backend, now_ns, cx))
                && !self.meets_other_vips_stream(&flow, backend, None, now_ns, cx)
            {
                return Some(flow);
            }
        }
        None
    }

    /// Stops a handshake whose backend has been retired or has gone down, because another service may have that address now.
    ///
    /// A retransmitted SYN cannot go to another backend either: the first one may have accepted it, data and all. So it is
    /// reset. The record stays, so that every further copy is reset too, while the client's next connection replaces it.
    pub(super) fn check_handshake(
        &mut self,
        place: Place,
        way: Way,
        segment: &Segment,
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        let Record { flow, tcp, .. } = self.table.get(place);
        match way {
            Way::ToVip
                if tcp.repeats_unanswered_syn(segment) && !cx.policy.would_choose(flow, self.aliases()) =>
            {
                Err(Discard::BackendRetired)
            }
            // The backend had answered, so the SYN was passed again. This answer is from somebody who never saw the first.
            Way::FromBackend if tcp.answers_again(segment) && cx.policy.is_draining(flow, self.aliases()) => {
                self.end(place, Cause::Unanswered, now_ns, cx);
                Err(Discard::BackendRetired)
            }
            _ => Ok(()),
        }
    }

    /// Whether this is a new DNS or NTP query from a port whose earlier ones were all answered, by a backend that takes no
    /// more. That flow is complete, so the query opens another.
    pub(super) fn is_drained(&self, place: Place, lookup: &Lookup, payload: &[u8], cx: &Context) -> bool {
        let record = self.table.get(place);
        !lookup.is_error
            && is_query_for_old_backend(record, self.aliases(), lookup.key.way, payload, cx)
            && record.tcp.queries().is_settled()
    }

    /// Ends a DNS or NTP flow whose backend takes no new connections, and leaves its queries unanswered. The exchange is not
    /// complete, so the client is refused before its next query can get another backend.
    pub(super) fn check_query(
        &mut self,
        place: Place,
        way: Way,
        payload: &[u8],
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        let record = self.table.get(place);
        // Its answer may be waiting at a switch that is behind.
        let is_overdue = |since_ns| {
            before(now_ns, delay_of_answers(cx)) >= since_ns + QUERIES_LAST_NS
                && !may_lose_answers(Duration::from_nanos(now_ns - since_ns), cx)
        };
        if is_query_for_old_backend(record, self.aliases(), way, payload, cx)
            && record.tcp.queries_open_since_ns().is_some_and(is_overdue)
        {
            cx.count_ended(Cause::Unanswered);
            self.remove(place, now_ns, cx);
            return Err(Discard::BackendRetired);
        }
        Ok(())
    }

    /// When a flow ends if its backend stays silent, if this segment is a retransmission to a draining backend and not the
    /// first. Anything from the backend gives the flow its whole timeout again.
    pub(super) fn deadline_for_answer(
        &self,
        place: Place,
        way: Way,
        segment: &Segment,
        now_ns: u64,
        cx: &Context,
    ) -> Option<Deadline> {
        let Record { flow, tcp, deadline, .. } = self.table.get(place);
        (way == Way::ToVip
            && !may_lose_answers(RETRANSMISSIONS_LAST, cx)
            && tcp.is_retransmitted_by_client(segment)
            && cx.policy.is_draining(flow, self.aliases()))
        .then(|| {
            Deadline::after(now_ns, deadline.as_ns().saturating_sub(now_ns).min(RETRANSMISSIONS_LAST_NS))
        })
    }

    /// Once answers may have been lost, gives the flows that were waiting for such an answer their whole timeout again.
    pub(super) fn excuse_backends(&mut self, now_ns: u64, cx: &Context) {
        let is_silent = may_lose_answers(RETRANSMISSIONS_LAST, cx);
        if std::mem::replace(&mut self.has_excused_backends, is_silent) || !is_silent {
            return;
        }
        let latest_ns = Deadline::after(now_ns, RETRANSMISSIONS_LAST_NS).as_ns();
        for place in self.table.due_by(Stage::Open, latest_ns, |record| {
            record.tcp.retransmits_in_vain() && record.flow.kind == Kind::BalancedTcp
        }) {
            self.table
                .update(place, |record| record.renew(Protocol::Tcp, Way::ToVip, now_ns, &cx.policy.waits));
        }
    }

    /// Ends a UDP flow once its draining backend's side has said that nothing is there. That error goes on to the client.
    pub(super) fn heed_unreachable(
        &mut self,
        place: Place,
        key: &Key,
        error: (u8, u8),
        now_ns: u64,
        cx: &mut Context,
    ) {
        if (key.way, key.kind) == (Way::FromBackend, Kind::BalancedUdp)
            && matches!(error, (icmp::UNREACHABLE, code) if code != icmp::FRAGMENTATION_NEEDED)
            && cx.policy.is_draining(&self.table.get(place).flow, self.aliases())
        {
            cx.count_ended(Cause::Unanswered);
            self.remove(place, now_ns, cx);
        }
    }
}

/// How much further behind than usual a switch is that the router may still use.
fn delay_of_answers(cx: &Context) -> Duration {
    cx.silent_switches.map_or(cx.lag, |it| it.lag_of_others).saturating_sub(cx.usual_lag)
}

/// A backend's silence counts only if the tier is known to have neither lost nor delayed its answers in the last `span`.
fn may_lose_answers(span: Duration, cx: &Context) -> bool {
    delay_of_answers(cx) > SWITCH_IS_SILENT_AFTER
        || cx.losses.is_any_within(cx.now, span)
        // What it was to answer may never have left.
        || cx.link_full_at.is_some_and(|at| cx.now - at <= span)
}

/// Whether a packet is a DNS or NTP query whose flow's backend takes no new connections, while another does.
fn is_query_for_old_backend(
    record: &Record,
    aliases: &Aliases,
    way: Way,
    datagram: &[u8],
    cx: &Context,
) -> bool {
    let flow = &record.flow;
    way == Way::ToVip
        && record.counts_queries()
        && record.tcp.queries().is_dns_or_ntp()
        && !cx.policy.would_choose(flow, aliases)
        && Id::of(datagram, flow.server().port()).is_some()
        && cx
            .policy
            .vips
            .get(aliases.real(flow.server()), flow.kind)
            .is_some_and(|it| !it.candidates.is_empty())
}
