//! A switch that has restarted into a restored history offers its leader the table that was on its disk.
//!
//! If no node has outlived the log, only such files show what has changed hands since the backup. A restored history deals out
//! its slots a lease after its switches have joined, so the leader has that long to compare them.
//!
//! A tier that was founded anew needs only the ports from which the old one's backends may still answer.

mod state;

use ferry_wire::Time;
use ferry_wire::table::RoutingTable;

pub use self::state::FormerTable;
use super::Switch;
use crate::Outbox;

impl Switch {
    /// After [`Self::load`]: the table with which an earlier process left its tier. Nothing is recovered from that.
    pub fn load_former_table(&mut self, table: RoutingTable) {
        self.former_table.get_or_insert_with(|| FormerTable::new(table).into());
    }

    /// Offers the table once the switch has joined, and drops it once nobody needs it. Returns when to call it again.
    pub(super) fn poll_former_table(&mut self, now: Time, out: &mut Outbox) -> Time {
        let Some(mut former) = self.former_table.take_if(|_| self.life.is_some()) else { return Time::NEVER };
        if !former.matters_to(self.membership.table()) {
            return Time::NEVER;
        }
        let wake = former.poll(now, &self.membership, out);
        self.former_table = (wake != Time::NEVER).then_some(former);
        wake
    }
}
