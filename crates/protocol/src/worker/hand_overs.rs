//! A worker drops the packets that were on their way to it while their range or VIP [changed hands](crate::holders).
//!
//! A named tenant's packet has that tenant's number in its label, and no number is used twice. But the hosts of `edge.routes`
//! are one network whoever holds them, and a client's packet says nothing of whose its VIP was.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::datagram::Origin;
use ferry_wire::packet::ip;
use ferry_wire::routes::Routes;
use ferry_wire::tenant::Tenants;
use ferry_wire::{Incarnation, Network, SwitchId, Time};

use super::{Life, State};
use crate::holders::{CHANGED_HANDS, Holders};
use crate::link::sender::before;

#[derive(Default)]
pub struct HandOvers {
    holders: Holders,
    /// For each switch, a time before which none of the packets that it still keeps had arrived. A packet's stamp can make it
    /// seem 134 ms too old, and without this the next holder would be turned away for so long.
    earliest: BTreeMap<SwitchId, (Incarnation, Time)>,
}

impl HandOvers {
    /// Takes a switch's word that, at some time after `asked_at`, no packet had `waited` longer.
    pub fn handle_word(&mut self, switch: SwitchId, life: Incarnation, asked_at: Time, waited: Duration) {
        let known = self.earliest.entry(switch).or_default();
        *known = (life, before(asked_at, waited)).max(*known);
    }

    /// Whether a packet that may have arrived as early as this must be dropped.
    #[inline]
    pub fn is_last_holders(
        &self,
        arrived_at: Time,
        origin: &Origin,
        from: Network,
        packet: &[u8],
        routes: &Routes,
    ) -> bool {
        if arrived_at >= self.holders.changed_at {
            return false;
        }
        let earliest = self.earliest.get(&origin.switch).filter(|it| it.0 == origin.incarnation);
        let since = earliest.map_or(arrived_at, |it| it.1.max(arrived_at));
        let Some(((ip, _), vni)) = ip::split_quoted(packet).ok().zip(routes.vni(from)) else { return false };
        let has_had_another =
            from.named_tenant().is_none() && self.holders.lost_at(from, ip.source()).is_some();
        has_had_another && self.holders.has_host_changed_hands(since, vni, ip.source())
            || self.holders.has_vip_changed_hands(since, packet)
    }
}

impl Life<'_> {
    pub(super) fn follow_hand_overs(&mut self) {
        let State { hand_overs: HandOvers { holders, .. }, egress, lease, directory, .. } = &mut *self.state;
        holders.follow(self.now, self.membership.table(), &Tenants::default());
        if holders.changed_at < self.now {
            return;
        }
        lease.ask_everyone(directory);
        // These have been translated, and would be routed only as they leave.
        let dropped = egress.held_for_order.drop_those(|to, packet| {
            ip::split_quoted(packet)
                .is_ok_and(|(ip, _)| holders.lost_at(to, ip.destination()) == Some(self.now))
        });
        (0..dropped).for_each(|_| self.counts.dropped.count(CHANGED_HANDS));
    }
}
