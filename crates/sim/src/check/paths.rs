//! How long a source may wait for its next hops: `hold_deadline` from when its last packets left, whatever they do.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::{Epoch, NodeId, Time};

use super::Checker;
use crate::ms;

/// A source that took longer to send must give up rather than lengthen the pause any further.
const LONGEST_SENDING: Duration = ms(5);

/// For each hold that is open: when its source first polled again, and so had sent all that came before it.
pub type Holds = BTreeMap<(NodeId, Epoch), Option<Time>>;

impl Checker {
    /// A node is about to be polled. The time is by its own clock.
    pub fn note_poll(&mut self, node: NodeId, when: Time) {
        for (_, sent_at) in self.holds.range_mut((node, Epoch(0))..).take_while(|(key, _)| key.0 == node) {
            sent_at.get_or_insert(when);
        }
    }

    /// Forgets a hold, and says how much longer than the deadline it may have been if it waited only for barrier pings.
    pub(super) fn time_to_send(&mut self, source: NodeId, epoch: Epoch, held_at: Time) -> Duration {
        let sent_at = self.holds.remove(&(source, epoch)).flatten();
        sent_at.map_or(Duration::ZERO, |sent_at| (sent_at - held_at).min(LONGEST_SENDING))
    }
}
