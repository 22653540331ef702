//! Which of a slot's earlier owners [may still send](ferry_wire::fenced) from their old ports, and since when the slot has not been
//! [clean](ferry_wire::port_orders).

use ferry_wire::port_orders::DeathsSinceClean;
use ferry_wire::table::{PORT_ORDERS, RoutingTable};
use ferry_wire::{Epoch, SlotId};
use foldhash::HashMap;

use crate::Policy;

#[derive(Clone, Debug, Default)]
pub struct EarlierOwners {
    /// The table's count for each slot.
    deaths: Vec<u8>,
    /// The same as it was under each such owner.
    may_send: HashMap<SlotId, Vec<u8>>,
    since_clean: DeathsSinceClean,
    /// False while some slot has too few ports.
    can_be_clean: bool,
}

/// Which ports are in doubt, because an earlier owner's UDP or its answers may still use them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PortsInDoubt {
    None,
    /// All but the eighth with which this owner's order begins, since no owner of another order gives that to UDP.
    AllButFirstEighth,
    All,
}

impl EarlierOwners {
    /// For the owner of a slot that has had so many deaths.
    pub fn ports_in_doubt(&self, slot: SlotId, deaths: u8) -> PortsInDoubt {
        let earlier = self.may_send.get(&slot).into_iter().flatten().filter(|&&it| it != deaths);
        let of_each = earlier.map(|it| match it % PORT_ORDERS == deaths % PORT_ORDERS {
            true => PortsInDoubt::All,
            false => PortsInDoubt::AllButFirstEighth,
        });
        // A switch can tell a successor of its slot before the table does.
        let has_missed_a_death = self.deaths.get(slot.index()).is_some_and(|&known| known != deaths);
        of_each
            .chain(has_missed_a_death.then_some(PortsInDoubt::AllButFirstEighth))
            .max()
            .unwrap_or(PortsInDoubt::None)
    }

    /// None unless the table has this owner's failover, and so all that the dead owners can have known.
    pub fn deaths_since_clean(&self, slot: SlotId, deaths: u8) -> Option<u8> {
        (self.can_be_clean && self.deaths.get(slot.index()) == Some(&deaths))
            .then(|| self.since_clean.of(slot))
    }

    /// Whether no earlier owner's UDP can have a port of this owner's first eighth. Deaths that the table lacks count too.
    pub fn leave_first_eighth_free(&self, slot: SlotId, deaths: u8) -> bool {
        let unknown = deaths.wrapping_sub(self.deaths.get(slot.index()).copied().unwrap_or(0));
        self.since_clean.of(slot).saturating_add(unknown) < PORT_ORDERS
    }

    /// Whether this owner is to say when the slot is clean.
    pub fn awaits_report(&self, slot: SlotId, deaths: u8) -> bool {
        self.deaths_since_clean(slot, deaths).is_some_and(|it| it > 0)
    }
}

impl Policy {
    /// Whether the table has a failover, or a clean slot, that [`Self::follow_failovers`] has yet to take in.
    pub fn lacks_failovers_of(&self, table: &RoutingTable) -> bool {
        self.earlier_owners.deaths != table.deaths
            || self.earlier_owners.since_clean != table.deaths_since_clean
    }

    pub fn follow_failovers(&mut self, table: &RoutingTable) {
        let mut may_send = HashMap::<_, Vec<_>>::default();
        for &(slot, deaths) in table.fenced_workers.iter().flat_map(|it| &it.slots) {
            may_send.entry(slot).or_default().push(deaths);
        }
        self.earlier_owners = EarlierOwners {
            deaths: table.deaths.clone(),
            may_send,
            since_clean: table.deaths_since_clean.clone(),
            can_be_clean: !table.has_too_few_ports(),
        };
        // Until the slots are dealt out, the table does not say whether an earlier tier had them.
        let is_undealt = table.slots.iter().all(|it| it.epoch == Epoch(0));
        self.udp_backends.follows_lost_log = table.former_backends.follows_lost_log || is_undealt;
    }
}
