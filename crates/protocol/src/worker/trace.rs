//! What a worker says of a packet that it is only [asked about](ferry_wire::trace).

use std::time::Duration;

use ferry_flows::Verdict;
use ferry_wire::survey::Sight;
use ferry_wire::trace::{Hop, Mapping, Probe, Translation};
use ferry_wire::{Network, SlotId};

use super::{Handler, State};

impl Handler<'_> {
    pub(super) fn trace(&mut self, slot: SlotId, from: Network, probe: &Probe) -> Sight {
        let State { slots, cx, lease, .. } = &mut *self.state;
        let Some(owned) = slots.get(slot).filter(|_| lease.holds(self.now)) else { return Sight::NotHere };
        if !owned.flows.may_trace(cx) {
            return Sight::NotHere;
        }
        // Each packet sets these for itself.
        slots.show_room(slot, cx);
        [cx.age, cx.age_doubt, cx.age_excess] = [Duration::ZERO; 3];
        let packet = probe.packet();
        let (verdict, mapping) = match cx.policy.classify(from, &packet) {
            Ok(lookup) => owned.flows.trace(&lookup, &packet, cx),
            Err(reason) => (Verdict::Discard(reason), None),
        };
        let egress = match (verdict, mapping) {
            (Verdict::Reply(_, reason) | Verdict::Discard(reason), _) => Err(reason.name()),
            (Verdict::Forward(_), Some((mapping, exit))) => self.state.way_out(slot, exit, mapping, probe),
            (Verdict::Forward(_), None) => return Sight::NotHere,
        };
        Sight::Translated(Box::new(Translation {
            mapping: mapping.map(|(mapping, _)| mapping),
            reason: egress.as_ref().err().map(|&reason| reason.into()),
            egress: egress.ok().flatten(),
            answered: matches!(verdict, Verdict::Reply(..)),
        }))
    }
}

impl State {
    fn way_out(
        &self,
        slot: SlotId,
        exit: Network,
        Mapping { source, destination, .. }: Mapping,
        probe: &Probe,
    ) -> Result<Option<Hop>, &'static str> {
        self.hand_overs.check_exit(exit, &Probe { source, destination, ..probe.clone() }.packet())?;
        let via = Some(self.egress.next_hop(exit, slot, destination.ip())?.ip());
        Ok(self.cx.policy.routes.hop(exit, destination.ip()).map(|hop| Hop { via, ..hop }))
    }
}
