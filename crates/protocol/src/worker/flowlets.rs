//! Order across a move with no help from the next hop, as in flowlet switching: a flow may change paths once
//! it has been quiet for longer than they can differ. The source releases at once, and says which flows are
//! not quiet yet. The destination keeps back the packets of just those.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use ferry_wire::packet::ipv4;
use ferry_wire::{Side, SlotId, Time};
use xxhash_rust::xxh3::xxh3_64;

type Packets = Vec<(Side, Vec<u8>)>;

#[derive(Default)]
pub struct Flowlets {
    /// For each slot that is moving away, when each of its flows last sent.
    sent: BTreeMap<SlotId, HashMap<u32, Time>>,
    /// The flows that must wait, and the same in the order in which they may go on.
    waits: HashMap<(SlotId, u32), Time>,
    kept: BTreeMap<(Time, SlotId, u32), Packets>,
    pub now: Time,
}

impl Flowlets {
    pub fn watch(&mut self, slots: &[SlotId]) {
        self.sent.extend(slots.iter().map(|&slot| (slot, HashMap::new())));
    }

    pub fn unwatch(&mut self, slots: &[SlotId]) {
        slots.iter().for_each(|slot| drop(self.sent.remove(slot)));
    }

    /// Each flow that has sent within the guard, and what is left of that.
    pub fn recent(&self, now: Time, slots: &[SlotId], guard: Duration) -> Vec<(SlotId, u32, Duration)> {
        let flows = slots.iter().filter_map(|slot| self.sent.get_key_value(slot));
        let left = flows
            .flat_map(|(&slot, flows)| flows.iter().map(move |(&flow, &at)| (slot, flow, at + guard - now)));
        left.filter(|(.., left)| !left.is_zero()).collect()
    }

    pub fn keep_back(&mut self, now: Time, recent: &[(SlotId, u32, Duration)]) {
        for &(slot, flow, left) in recent {
            let until = *self.waits.entry((slot, flow)).or_insert(now + left);
            self.kept.entry((until, slot, flow)).or_default();
        }
    }

    #[inline(always)]
    pub fn is_idle(&self) -> bool {
        self.sent.is_empty() && self.kept.is_empty()
    }

    /// False if the packet is kept back.
    pub fn passes(&mut self, side: Side, slot: SlotId, packet: &[u8]) -> bool {
        let Ok((ip, _, payload)) = ipv4::split(packet) else { return true };
        let ports = payload.first_chunk().copied().unwrap_or_default();
        let ends = [ip.source().octets(), ip.destination().octets(), ports];
        let flow = xxh3_64(ends.as_flattened()) as u32;
        if let Some(&until) = self.waits.get(&(slot, flow)) {
            self.kept.entry((until, slot, flow)).or_default().push((side, packet.to_vec()));
            return false;
        }
        self.sent.get_mut(&slot).map(|flows| flows.insert(flow, self.now));
        true
    }

    /// The packets of one flow whose wait is over.
    pub fn pop(&mut self, now: Time) -> Option<(SlotId, Packets)> {
        let ((_, slot, flow), packets) =
            self.kept.first_entry().filter(|first| first.key().0 <= now)?.remove_entry();
        self.waits.remove(&(slot, flow));
        Some((slot, packets))
    }

    /// Most waits end with nothing kept, so they are ended a millisecond's worth at a time.
    pub fn wake(&self) -> Time {
        self.kept.keys().next().map_or(Time::NEVER, |&(until, ..)| until + Duration::from_millis(1))
    }
}
