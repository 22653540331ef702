//! A flow's timeout, and its port's hold-down, are there to wait for answers. So they count from when its packet leaves.

use std::ops::RangeInclusive;

use ferry_wire::Time;
use ferry_wire::packet::Protocol;

use super::Slot;
use crate::Policy;
use crate::clock::Deadline;
use crate::context::before;

impl Slot {
    /// Packets that were translated in this time may not have left yet. Any flow that they can be of, and that was open at its
    /// end, is renewed as if its packet came now. TCP needs none of this: it sends again, and checks the numbers of an answer.
    #[cold]
    pub fn renew_for_late_sends(&mut self, translated: &RangeInclusive<Time>, now: Time, policy: &Policy) {
        let now_ns = self.clock.read_ns(now);
        let [from_ns, until_ns] = [translated.start(), translated.end()].map(|&it| before(now_ns, now - it));
        let places = Vec::from_iter(self.table.places(0, u32::MAX).0);
        for place in places {
            let record = self.table.get(place);
            let (protocol, deadline_ns) = (record.flow.kind.protocol(), record.deadline.as_ns());
            let lifetime_ns = record.lifetime_ns(protocol, &policy.waits);
            if protocol != Protocol::Tcp
                && deadline_ns >= until_ns.max(from_ns.saturating_add(lifetime_ns))
                && deadline_ns < now_ns.saturating_add(lifetime_ns)
                && !self.has_lapsed(place)
            {
                self.table.update(place, |record| record.deadline = Deadline::after(now_ns, lifetime_ns));
            }
        }
    }
}
