//! What a worker knows of the ranges that have changed hands, and of the switches that lack that.

use std::collections::{BTreeMap, BTreeSet};

use ferry_flows::Policy;
use ferry_wire::datagram::Origin;
use ferry_wire::packet::ip;
use ferry_wire::removal::hand_over::{HandOver, Missed};
use ferry_wire::table::Version;
use ferry_wire::{Incarnation, Network, SwitchId, Time};

use crate::holders::{CHANGED_HANDS, Holders, Service, service_of};

#[derive(Default)]
pub struct HandOvers {
    pub(super) holders: Holders,
    /// The version in which hosts of `edge.routes` last changed hands.
    pub(super) latest: Version,
    /// The versions in which VIPs may have changed hands before this worker's first table. Those count as `latest` too.
    pub(super) earlier_vips: BTreeMap<Service, Version>,
    pub(super) switches: BTreeMap<SwitchId, Switch>,
    /// Those that may yet send a packet of a last holder's.
    pub(super) unsettled: BTreeSet<SwitchId>,
    pub(super) missed: Missed,
    pub(super) ask_again_at: Option<Time>,
}

/// What one life of a switch has said with its leases.
pub(super) struct Switch {
    pub(super) life: Incarnation,
    /// None of the packets that it still keeps had arrived before this. A packet's stamp can make it seem 134 ms too old, and
    /// without this the next holder would be turned away for so long.
    pub(super) earliest: Time,
    /// Of its table.
    pub(super) version: Version,
    /// The tables that lacked a hand-over and by which it may have accepted those packets, oldest first. Each comes with a
    /// time by which it was replaced.
    pub(super) former: Vec<(Version, Time)>,
}

impl Switch {
    /// The oldest table that it can have had then.
    fn version_at(&self, time: Time) -> Version {
        self.former.iter().find(|&&(_, until)| time < until).map_or(self.version, |&(version, _)| version)
    }
}

impl HandOvers {
    /// Whether no packet of this switch's needs a check.
    #[inline]
    pub fn is_settled(&self, switch: SwitchId) -> bool {
        self.missed.is_empty() && !self.unsettled.contains(&switch)
    }

    /// Whether the packet would be dropped if it were old enough. It must then take the path on which its age is worked out.
    #[cold]
    pub fn is_in_doubt(&self, from: Network, packet: &[u8], policy: &Policy) -> bool {
        self.has_changed_hands((Time::ZERO, 0), from, packet, policy)
    }

    /// Whether a packet that may have arrived as early as this must be dropped.
    #[inline]
    pub fn is_last_holders(
        &self,
        arrived_at: Time,
        origin: &Origin,
        from: Network,
        packet: &[u8],
        policy: &Policy,
    ) -> bool {
        if arrived_at >= self.holders.changed_at && self.is_settled(origin.switch) {
            return false;
        }
        let switch = self.switches.get(&origin.switch).filter(|it| it.life == origin.incarnation);
        let since = switch.map_or(arrived_at, |it| it.earliest.max(arrived_at));
        self.has_changed_hands((since, switch.map_or(0, |it| it.version_at(since))), from, packet, policy)
    }

    /// Whether the packet's source or VIP has done so since this time here, or since this version.
    fn has_changed_hands(
        &self,
        (since, version): (Time, Version),
        from: Network,
        packet: &[u8],
        policy: &Policy,
    ) -> bool {
        let Some(((ip, _), vni)) = ip::split_quoted(packet).ok().zip(policy.routes.vni(from)) else {
            return false;
        };
        let (Self { holders, missed, .. }, host) = (self, ip.source());
        let has_had_another = from.named_tenant().is_none() && policy.has_changed_hands(from, host, 0);
        has_had_another
            && (policy.has_changed_hands(from, host, version)
                // A switch that knew of the loss has accepted it, so that switch had the new backend's route first.
                || holders.has_host_changed_hands(since, vni, host) && !holders.has_become_backend(since, vni, host))
            || holders.has_vip_changed_hands(since, packet)
            || missed.has_host(from, host)
            || service_of(packet)
                .is_some_and(|it| missed.has_vip(it) || self.earlier_vips.get(&it) > Some(&version))
    }

    /// Refuses a translated packet for a host that has changed hands without this worker's table saying so.
    #[inline(always)]
    pub fn check_exit(&self, to: Network, packet: &[u8]) -> Result<(), &'static str> {
        let is_anothers = !self.missed.is_empty()
            && ip::split_quoted(packet).is_ok_and(|(ip, _)| self.missed.has_host(to, ip.destination()));
        if is_anothers { Err(CHANGED_HANDS) } else { Ok(()) }
    }

    /// A VIP that is only added again for the same tenant keeps its flows.
    pub(super) fn note_missed(&mut self, version: Version, hand_over: HandOver) {
        match hand_over {
            HandOver::Hosts { network, prefix } => self.missed.add_hosts(version, Network(network), prefix),
            HandOver::Vip { address, protocol, network } => {
                for service in protocol.each().iter().map(|&it| (address, it as u8)) {
                    if self.holders.of_vip(service).is_some_and(|holder| Some(holder.0) != network) {
                        self.missed.add_vip(version, service);
                    }
                }
            }
        }
    }
}
