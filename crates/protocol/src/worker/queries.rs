//! What a worker shows of its flows: to a coordinator that searches or audits, and to the NAT log.

use ferry_flows::Policy;
use ferry_wire::survey::{Answer, Ends, Purpose, Query, Sight};
use ferry_wire::table::RoutingTable;
use ferry_wire::{CoordinatorId, Network, SlotId};

use super::{Handler, Worker};

impl Worker {
    /// One step of [`ferry_flows::Slot::list_ports`]. A slot that is not here has no flows.
    pub fn list_ports(&self, slot: SlotId, from: u32) -> (Vec<Ends>, Option<u32>) {
        let state = self.state.as_ref();
        state.and_then(|it| Some(it.slots.get(slot)?.flows.list_ports(from, &it.cx))).unwrap_or_default()
    }

    /// What the worker goes by. None while it is not a member.
    pub fn configuration(&self) -> Option<(&RoutingTable, &Policy)> {
        self.state.as_ref().map(|state| (self.membership.table(), &state.cx.policy))
    }

    /// Zero while the worker is not a member.
    pub fn slots_in_tier(&self) -> u32 {
        self.state.as_ref().map_or(0, |_| self.membership.table().config.slots)
    }
}

impl Handler<'_> {
    pub fn handle_query(&mut self, from: CoordinatorId, token: u64, query: Query) {
        let state = &mut *self.state;
        let incarnation = state.me.incarnation;
        let sight = match query {
            Query::Steer(_) => return,
            Query::Translate { slot, from, probe } => self.trace(slot, Network(from), &probe),
            Query::Claims => Sight::Claims(state.slots.owned().collect()),
            Query::Walk { purpose: Purpose::Kill(_), slot, .. }
                // A held slot's copy is final. Without a lease, another worker may have the slot.
                if state.slots.get(slot).is_some_and(|it| it.held) || !state.lease.holds(self.now) =>
            {
                Sight::NotHere
            }
            Query::Walk { slot, from, purpose, only } => state
                .slots
                .change(slot, |flows| flows.walk_among(from, purpose, only.as_deref(), &mut state.cx))
                .map_or(Sight::NotHere, Sight::Walked),
        };
        let answer = Answer { incarnation, version: self.membership.version(), sight };
        self.membership.answer(from, token, answer);
    }
}
