//! A worker that stands still, or has no lease, keeps the packets that it has translated, and sends them when it can. Their flows
//! must then still be there for the answers, so it renews those before it does anything else.

use ferry_flows::Context;
use ferry_wire::Time;

use crate::next_hop::egress::Egress;
use crate::next_hop::unlogged::translated_before_stop;
use crate::slots::Slots;

pub struct LateSends {
    /// When it could last send, or last renewed the flows.
    settled_at: Time,
    /// The translated packets that its driver has yet to send or drop.
    with_driver: usize,
}

impl LateSends {
    pub fn new(now: Time) -> Self {
        Self { settled_at: now, with_driver: 0 }
    }

    /// In a turn under a lease, it has given the driver so many packets.
    pub fn note_flush(&mut self, now: Time, packets: usize) {
        self.settled_at = now;
        self.with_driver += packets;
    }

    #[inline]
    pub fn note_settled(&mut self, packets: usize) {
        self.with_driver = self.with_driver.saturating_sub(packets);
    }

    /// Call it whenever `cx.now` has advanced, before any flow can be found to have timed out.
    #[inline]
    pub fn renew_flows(&mut self, egress: &Egress, slots: &mut Slots, cx: &Context) {
        let Some(translated) = translated_before_stop(self.settled_at, cx.now) else { return };
        self.settled_at = cx.now;
        if self.with_driver > 0 || egress.has_packets() {
            for slot in Vec::from_iter(slots.owned()) {
                slots.change(slot, |flows| flows.renew_for_late_sends(&translated, cx.now, &cx.policy));
            }
        }
    }
}
