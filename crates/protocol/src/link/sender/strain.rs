//! What a link asks of its worker as its buffer fills: acknowledgements at once, and then an end to any hold.

use ferry_wire::datagram::Strain;

use super::{Link, Turn};
use crate::link::store::RetransmitBuffer;

impl Link {
    /// A store that was full before a hold, or is full of what the worker has yet to come to, is not the hold's doing.
    pub fn is_pressed(&self, store: &RetransmitBuffer) -> bool {
        let quarter = store.limit(self.stored_bytes) / 4;
        let by_holds = self.set_aside_bytes.min(self.stored_bytes.saturating_sub(self.stored_before));
        self.stored_bytes > 2 * quarter && by_holds > quarter
    }

    /// An abort takes a round trip, in which as much comes again as is now on its way. If the two leave no room for a
    /// hold, the worker must be told before it begins one. What is on its way to a worker that is behind is only its queue.
    fn has_no_room_for_abort(&self, store: &RetransmitBuffer) -> bool {
        let needed = self.set_aside_bytes + 2 * (self.mark - self.arrived) as usize;
        needed > store.share(self.stored_bytes) / 4 * 3 && !self.admission.is_behind()
    }

    pub(super) fn strain(&self, turn: &Turn) -> Strain {
        let quarter = turn.store.limit(self.stored_bytes) / 4;
        if self.catch_up.is_surging(turn.now) {
            Strain::Surging
        } else if self.is_pressed(turn.store) || self.has_no_room_for_abort(turn.store) {
            Strain::Pressed
        } else if self.stored_bytes > quarter
            || self.is_window_filling(turn.timing)
            || self.admission.wants_acks(self.queued_packets)
            || self.side.is_some() && !self.admission.is_behind()
        {
            Strain::Filling
        } else {
            Strain::None
        }
    }
}
