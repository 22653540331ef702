//! Which ports an owner may give to UDP and echoes, and which flows a successor would not expect it to have had.

use std::net::{SocketAddr, SocketAddrV4};

use ferry_wire::config::ServicePort;
use ferry_wire::port_orders::EIGHTHS;
use ferry_wire::{Network, SlotId};

use super::Slot;
use super::refusals::Orphans;
use crate::Policy;
use crate::aliases::Aliases;
use crate::earlier_owners::PortsInDoubt;
use crate::key::Kind;
use crate::record::Flow;
use crate::timeouts::Class;

/// The positions in any order of the eighths with which no other order begins, and its own first.
const NO_SUCCESSORS_FIRST: &[usize] = &[0, 2, 3, 4, 5];

impl Slot {
    /// Which eighths of the ports a new flow may have, by their positions in this owner's order.
    ///
    /// No owner gives UDP or an echo the first eighth of another order. So a successor has its own first eighth to itself, and
    /// keeps to that while an earlier owner's hold-downs last, while that owner may wake, or while it may have unknown orphans
    /// or streams. TCP has its sequence numbers.
    pub(super) fn eighths_for(
        &self,
        class: Class,
        orphans: Orphans,
        may_meet_stream: bool,
        now_ns: u64,
        policy: &Policy,
    ) -> &'static [usize] {
        const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7];
        if class == Class::Tcp {
            return ALL;
        }
        let of_fenced = policy.earlier_owners.ports_in_doubt(self.id, self.deaths);
        // A slot that lacks some eighths could reach only some servers. So it keeps none, and its successor has none to itself.
        let keeps_none =
            class == Class::Udp && !is_udp_brief(policy) && policy.pool.ports_of(self.id) < EIGHTHS;
        let of_streams = match may_meet_stream {
            false => PortsInDoubt::None,
            true if !keeps_none && policy.earlier_owners.leave_first_eighth_free(self.id, self.deaths) => {
                PortsInDoubt::AllButFirstEighth
            }
            true => PortsInDoubt::All,
        };
        match self.quarantine.ports_in_doubt(now_ns).max(of_fenced).max(of_streams) {
            PortsInDoubt::None if orphans == Orphans::Unknown => &[0],
            PortsInDoubt::None if keeps_none => ALL,
            _ if keeps_none && of_fenced != PortsInDoubt::None => &[],
            PortsInDoubt::All => &[],
            PortsInDoubt::AllButFirstEighth => &[0],
            PortsInDoubt::None => NO_SUCCESSORS_FIRST,
        }
    }

    /// Whether an earlier owner may yet wake with a request to this backend for another VIP, or has done so within a hold-down.
    pub(super) fn may_answer_woken_owner(
        &self,
        backend: ServicePort,
        vip: SocketAddr,
        policy: &Policy,
    ) -> bool {
        self.deaths > 0
            && policy.earlier_owners.ports_in_doubt(self.id, self.deaths) != PortsInDoubt::None
            && policy.udp_backends.has_other_vip(backend, vip)
    }
}

/// Whether a successor takes UDP before the dead owner's hold-downs would have ended.
fn is_udp_brief(policy: &Policy) -> bool {
    policy.waits.idle[Class::Udp as usize].as_ns() < policy.waits.hold_down_ns
}

pub fn service_port(network: Network, backend: SocketAddr) -> ServicePort {
    ServicePort(network.tenant(), backend)
}

/// Whether a successor might hand out this flow's port within its hold-down, or take its backend for one that has served no
/// other VIP. It must have opened under other timeouts, or before format 9.
pub fn would_surprise_successor(
    flow: &Flow,
    aliases: &Aliases,
    slot: SlotId,
    deaths: u8,
    policy: &Policy,
) -> bool {
    match flow.kind {
        Kind::NatUdp if is_udp_brief(policy) => {
            is_in_others_eighth(flow.kind, [flow.mapping(), flow.server()], slot, deaths, policy)
        }
        Kind::BalancedUdp => has_uncovered_backend(flow, aliases, policy),
        _ => false,
    }
}

/// Whether, towards this remote end, the port lies in the first eighth of another order than this owner's.
pub fn is_in_others_eighth(
    kind: Kind,
    [port, remote]: [SocketAddrV4; 2],
    slot: SlotId,
    deaths: u8,
    policy: &Policy,
) -> bool {
    let order = policy.port_order(slot, kind, remote, deaths);
    !NO_SUCCESSORS_FIRST.iter().any(|&step| order[step].has(port, &policy.pool))
}

/// Whether the table has no word that this balanced flow's backend has served its VIP.
pub fn has_uncovered_backend(flow: &Flow, aliases: &Aliases, policy: &Policy) -> bool {
    let [_, vip, backend] = flow.all_ends().map(|end| aliases.real(end));
    !policy.udp_backends.covers(service_port(flow.inside(), backend), vip)
}
