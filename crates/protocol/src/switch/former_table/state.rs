//! The table that an earlier process left on the disk.

use std::time::Duration;

use ferry_wire::log::Predecessor;
use ferry_wire::message::{Introduction, Message, Order, Report};
use ferry_wire::table::RoutingTable;
use ferry_wire::{CoordinatorId, NodeId, Time};

use crate::Outbox;
use crate::membership::Membership;

const OFFER_EVERY: Duration = Duration::from_millis(100);

pub struct FormerTable {
    pub(super) table: RoutingTable,
    /// The coordinator that spoke last.
    leader: CoordinatorId,
    offer_at: Time,
    is_asked_for: bool,
}

impl FormerTable {
    pub fn new(table: RoutingTable) -> Self {
        Self { table, leader: CoordinatorId(0), offer_at: Time::ZERO, is_asked_for: false }
    }

    /// Whether a tier that has this table may need it.
    pub(super) fn matters_to(&self, present: &RoutingTable) -> bool {
        present.identity != self.table.identity && !present.has_served()
    }

    pub fn handle_order(&mut self, from: CoordinatorId, order: &Order) {
        self.leader = from;
        match *order {
            Order::SendTable => self.is_asked_for = true,
            Order::Outlasted(lost) if lost == self.table.identity => self.offer_at = Time::NEVER,
            _ => {}
        }
    }

    pub(super) fn poll(&mut self, now: Time, membership: &Membership, out: &mut Outbox) -> Time {
        let mut send = |report| {
            out.messages.push((
                NodeId::Coordinator(self.leader),
                None,
                Message::Report(self.table.identity, report),
            ))
        };
        if std::mem::take(&mut self.is_asked_for) {
            send(Report::Table(self.table.clone().into()));
        }
        if now >= self.offer_at {
            self.offer_at = now + OFFER_EVERY;
            let mut history = Predecessor::reported_from(&self.table);
            // An old file may list switches that were forgotten long ago, and the leader would wait for them.
            history.switches.clear();
            if membership.identity().tier != self.table.identity.tier {
                if history.backend_ports.is_empty() {
                    return Time::NEVER;
                }
                // This tells the leader that no life of that tier speaks.
                history.lease = Duration::ZERO;
            }
            let (address, configured) = (membership.address(), Some(self.table.configured));
            send(Report::Introduction(Introduction { address, history, configured, silent_owners: None }));
        }
        self.offer_at
    }
}
