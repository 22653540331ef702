//! What a link learns from a worker's acknowledgements: which packets are processed, and which marks have arrived.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::api::LinkFault;
use ferry_wire::datagram::{Ack, Admit};

use super::Link;
use crate::path_mtu::Fabric;
use crate::timing::{STALL, Timing, before};

impl Link {
    /// False if it tells nothing new.
    pub fn handle_ack(&mut self, now: Time, bundle: u32, processed: u128, fabric: &mut Fabric) -> bool {
        let position = bundle.wrapping_sub(self.first.bundle) as usize;
        let before = (self.queued_packets, self.stored_bytes);
        if position < self.sent {
            let bundle = &mut self.bundles[position];
            // The worker has put them together, so any that it seemed to miss were only late.
            bundle.pieces = None;
            if let Some((bytes, address)) = bundle.repair_bytes.take().zip(self.address) {
                let to = (self.owner.into(), address);
                fabric.handle_repair(now, to, bytes, bundle.sent_at, |it| self.window.time_for(it));
            }
            if processed == Ack::SET_ASIDE && !std::mem::replace(&mut bundle.set_aside, true) {
                self.stored_before =
                    if self.set_aside_bytes == 0 { self.stored_bytes } else { self.stored_before };
                self.set_aside_bytes += bundle.entries.len();
                self.queued_packets -= bundle.pending.count_ones();
                self.admission.note_held(now, bundle.pending.count_ones());
            }
            self.forget(position, processed);
            self.trim();
        }
        before != (self.queued_packets, self.stored_bytes)
    }

    /// If the switch is `late`, it has stood still, and the ack may have waited for it as long. No poll has noticed yet.
    ///
    /// An ack of forwarded packets brings no new mark, but `has_news` of them. One with neither may be of any age.
    pub fn handle_mark(
        &mut self,
        (now, late): (Time, Duration),
        (mark, has_news): (u64, bool),
        admit: Option<Admit>,
        timing: &Timing,
    ) {
        self.catch_up.begin(now, late);
        let was_silent = self.is_silent_for(STALL, now, timing);
        let is_new = mark > self.arrived && mark <= self.mark;
        if is_new {
            if was_silent {
                self.catch_up.begin(now, now - self.quiet_since);
            }
            let sent_after = self.succession.date_mark(mark);
            let round_trip = before(now, late) - sent_after;
            self.fitness.note_round_trip(round_trip);
            self.admission.note_round_trip(round_trip);
            self.admission.note_way(round_trip.saturating_sub(timing.ack_delay));
            self.succession.handle_ack(sent_after, before(now, late), timing);
            self.window.handle_arrived(now, self.arrived..mark, timing);
            self.echoes.open(now, self.arrived..mark);
            self.settle_echoes(now);
            self.arrived = mark;
            self.quiet_since = now;
            self.review_retransmits(now);
        } else if mark < self.arrived {
            self.echoes.fill(now, &(mark..mark + 1));
            if self.window.handle_late(mark, self.payload_bytes.min(timing.payload_bytes), timing) {
                self.fitness.note(LinkFault::Reordering);
            }
        }
        // Only a new mark ends a silence. Any other ack may have been on its way since before its worker died.
        if is_new || has_news && !was_silent {
            self.handle_admit(now, admit);
            if timing.is_large && !self.has_ring() {
                self.admission.allow_for_acks(timing.busy_ack_delay / 2);
            }
        }
    }
}
