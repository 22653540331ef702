//! A switch that has restarted into a restored history offers its leader the table that was on its disk.
//!
//! If no node has outlived the log, only such files show what has changed hands since the backup. A restored history deals out
//! its slots a lease after its switches have joined, so the leader has that long to compare them.
//!
//! A tier that was founded anew needs only the ports from which the old one's backends may still answer.
//!
//! The switch may restart again before the leader has what it needs. So its disk keeps the last table that served, beside the new one.

mod state;

use ferry_wire::Time;
use ferry_wire::table::RoutingTable;

pub use self::state::FormerTable;
use super::Switch;
use crate::Outbox;

impl Switch {
    /// After [`Self::load`]: the table with which an earlier process left its tier. Nothing is recovered from that.
    pub fn load_former_table(&mut self, table: RoutingTable) {
        if !self.former_tables.iter().any(|later| later.table.has_served()) {
            self.former_tables.push(FormerTable::new(table));
        }
    }

    /// Offers the tables once the switch has joined, and drops each once nobody needs it. Returns when to call it again.
    pub(super) fn poll_former_table(&mut self, now: Time, out: &mut Outbox) -> Time {
        let (membership, mut wake) = (&self.membership, Time::NEVER);
        if self.life.is_some() {
            self.former_tables.retain_mut(|former| {
                let is_needed = former.matters_to(membership.table());
                let due = if is_needed { former.poll(now, membership, out) } else { Time::NEVER };
                wake = wake.min(due);
                due != Time::NEVER
            });
        }
        wake
    }
}
