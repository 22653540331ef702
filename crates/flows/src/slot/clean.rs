//! What a successor may use before it has heard from the dead owner's servers, and how a slot finds that it is
//! [clean](ferry_wire::port_orders), so that its own successors may do the same.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use ferry_wire::config::ServicePort;
use ferry_wire::table::PORT_ORDERS;
use ferry_wire::{Network, SlotId};

use super::eighths::{has_uncovered_backend, is_in_others_eighth, service_port};
use super::{CleanSearch, Slot};
use crate::aliases::Aliases;
use crate::clock::Deadline;
use crate::key::{Key, Kind, Tuple, Way};
use crate::ports::Ports;
use crate::record::{Flow, Record};
use crate::timeouts::Class;
use crate::{Context, Policy};

/// Among the streams: that something without a record keeps the slot from being clean.
const UNCLEAN: u8 = 0x85;
/// So many chunks of 32 records are read in a step.
const SEARCH_CHUNKS: u32 = 16;

impl Slot {
    /// Whether a new flow can keep clear of all that servers may send for lost flows, without knowing of any.
    ///
    /// The way from a tenant to one of the tier's own VIPs leads through two slots, and neither knows what the other has refused.
    pub(super) fn can_avoid_unknown_orphans(&self, key: &Key, policy: &Policy) -> bool {
        match key.way {
            Way::ToVip => self.knows_backends_for(self.aliases().real(key.tuple.source), policy),
            _ => {
                matches!(self.deaths_since_clean(policy), Some(1..PORT_ORDERS))
                    && !policy.is_udp_vip(key.kind, key.tuple.destination)
            }
        }
    }

    /// Whether all that this backend may send to this client is for this client, and in the name of this VIP.
    pub(super) fn sends_only_for(
        &self,
        (network, backend): (Network, SocketAddr),
        [client, vip]: [SocketAddr; 2],
        policy: &Policy,
    ) -> bool {
        self.knows_backends_for(client, policy)
            && !policy.udp_backends.has_other_vip(service_port(network, backend), vip)
    }

    /// Whether a backend's packet is for the port that its client has. The dead owner may have shown it another.
    pub(super) fn shows_clients_own_port(&self, answer: &Key, policy: &Policy) -> bool {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(answer.tuple);
        self.knows_backends_for(client, policy)
            && !policy.udp_backends.is_shared(service_port(answer.network, backend))
    }

    /// Whether the backend may have been sending here for another VIP, before the last death.
    pub(super) fn may_have_served_other_vip(
        &self,
        backend: ServicePort,
        vip: SocketAddr,
        policy: &Policy,
    ) -> bool {
        policy.udp_backends.has_other_vip(backend, vip) || self.may_lack_former_vips(policy)
    }

    /// Whether a backend may be sending here for a VIP that only a lost log knew it to have had.
    pub(super) fn may_lack_former_vips(&self, policy: &Policy) -> bool {
        policy.udp_backends.follows_lost_log
            && !policy.earlier_owners.leave_first_eighth_free(self.id, self.deaths)
    }

    /// The same for an open flow's.
    pub(super) fn has_shared_backend(&self, flow: &Flow, policy: &Policy) -> bool {
        let [_, vip, backend] = flow.all_ends().map(|end| self.aliases().real(end));
        self.may_have_served_other_vip(service_port(flow.inside(), backend), vip, policy)
    }

    /// A port of the pool may have been another tenant's when its backend began to send to it.
    fn knows_backends_for(&self, client: SocketAddr, policy: &Policy) -> bool {
        self.knows_backends(policy) && !policy.is_in_pool(client.ip())
    }

    /// Whether the table lists every VIP for which a backend may be sending here.
    fn knows_backends(&self, policy: &Policy) -> bool {
        matches!(self.deaths_since_clean(policy), Some(..PORT_ORDERS))
    }

    fn deaths_since_clean(&self, policy: &Policy) -> Option<u8> {
        policy.earlier_owners.deaths_since_clean(self.id, self.deaths)
    }

    /// For a server's packet that may be of a flow which has ended, or was lost.
    pub(super) fn note_old_sender(&mut self, key: &Key, until: Deadline, policy: &Policy) {
        let is_unclean = match key.way {
            Way::FromBackend => !self.knows_backends(policy),
            _ => {
                let ends = [key.tuple.destination, key.tuple.source];
                is_in_others_eighth(key.kind, ends, self.id, self.deaths, policy)
            }
        };
        if is_unclean {
            self.ports.streams.insert(unclean(policy), until);
        }
    }

    /// Takes one step of the search, if the table awaits this slot's report. It does not go past what it finds.
    pub(super) fn seek_unclean_flows(&mut self, policy: &Policy) {
        if !policy.earlier_owners.awaits_report(self.id, self.deaths) {
            return self.clean_search = None;
        }
        let ports = policy.pool.ports_of(self.id);
        let from = self.clean_search.filter(|it| it.ports == ports).map_or(Some(0), |it| it.next);
        let next = from.and_then(|from| {
            let (mut places, next) = self.table.places(from, SEARCH_CHUNKS);
            let is_found = |flow| is_unclean(flow, self.aliases(), self.id, self.deaths, policy);
            places.find(|&it| is_found(&self.table.get(it).flow)).map(|it| it.chunk() as u32).or(next)
        });
        self.clean_search = Some(CleanSearch { ports, next });
    }

    /// The count of its deaths, if it is clean and the table does not say so yet.
    pub fn report_clean(&self, cx: &Context) -> Option<u8> {
        let (policy, search) = (&cx.policy, self.clean_search?);
        let heard_ns = self.answered_ns.max(self.all_notes_due_ns(self.clock.read_ns(cx.now), cx.lag, cx));
        let unguarded_ns = self.streams_due_ns(heard_ns, self.clock.read_ns(cx.now), cx);
        let is_clean = (search.ports, search.next) == (policy.pool.ports_of(self.id), None)
            && Class::CONNECTIONLESS.into_iter().all(|class| self.knows_orphans(class, heard_ns))
            && !self.quarantine.expects_udp(unguarded_ns)
            && !self.quarantine.expects_streams(Class::DnsNtp, unguarded_ns)
            && !self.quarantine.holds_down_successors_port(heard_ns)
            && !self.ports.streams.contains(unclean(policy), unguarded_ns);
        (is_clean && policy.earlier_owners.awaits_report(self.id, self.deaths)).then_some(self.deaths)
    }
}

/// For a flow that has ended, whose server may still send.
pub(super) fn note_end(ports: &mut Ports, slot: SlotId, deaths: u8, record: &Record, cx: &Context) {
    if let Some(until) = record.may_stream_until(&cx.policy.waits) {
        ports.expect_some_stream(until, &cx.policy);
    }
    if is_unclean(&record.flow, &ports.aliases, slot, deaths, &cx.policy) {
        let waits = &cx.policy.waits;
        for until in
            record.may_stream_until(waits).into_iter().chain([record.held_down_until(waits, cx.age_error)])
        {
            ports.streams.insert(unclean(&cx.policy), until);
        }
    }
}

/// Such a flow opened before format 9, or while the slot had too few ports.
fn is_unclean(flow: &Flow, aliases: &Aliases, slot: SlotId, deaths: u8, policy: &Policy) -> bool {
    match flow.kind {
        Kind::NatUdp | Kind::NatEcho => {
            is_in_others_eighth(flow.kind, [flow.mapping(), flow.server()], slot, deaths, policy)
        }
        Kind::BalancedUdp => has_uncovered_backend(flow, aliases, policy),
        Kind::NatTcp | Kind::BalancedTcp => false,
    }
}

fn unclean(policy: &Policy) -> u64 {
    let nobody = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
    policy.hasher.digest(UNCLEAN, nobody, nobody)
}
