//! The packets that a link keeps until they are processed: how much they take, and how they are handed to another link or forgotten.

use ferry_flows::prefetch::{self, LINE_BYTES};
use ferry_wire::Time;
use ferry_wire::datagram::{ENTRY_BYTES, Label, Origin, Stamp};

use super::{Bundle, Link, Turn};
use crate::link::store::RetransmitBuffer;
use crate::timing::Timing;

/// A bundle may be as long as a jumbo frame, whatever the MTU.
const JUMBO_BYTES: usize = 8800;
/// The queue keeps room for this many, however idle it is.
const KEPT_BUNDLES: usize = 64;

/// See [`Link::older_than`].
#[derive(Default)]
pub struct Older {
    pub bundles: usize,
    pub packets: usize,
    /// When the oldest packet of the latest bundle came.
    pub last_at: Time,
}

impl Link {
    /// With the packets that wait for their numbers.
    #[inline]
    pub fn stored_bytes(&self) -> usize {
        self.stored_bytes + self.admission.waiting_bytes() + self.side.as_ref().map_or(0, |side| side.bytes())
    }

    /// A link whose worker holds packets may go beyond its own limit, since an abort takes time to arrive.
    /// The move may complete first, so one that has taken those packets over may too.
    #[inline]
    pub fn is_full(&self, store: &RetransmitBuffer) -> bool {
        let stored = self.stored_bytes();
        stored >= store.limit(stored) && (stored >= store.share(stored) || !self.may_borrow())
    }

    #[cold]
    fn may_borrow(&self) -> bool {
        self.set_aside_bytes > 0
            || self.side.as_ref().is_some_and(|side| side.has_moved_packets())
            || self.bundles.front().is_some_and(|bundle| bundle.by_datagram)
            || self.is_from_another && self.taken_over.oldest() <= self.mixed_until
            || self.admission.oldest() < self.mixed_until
    }

    pub(super) fn has_unsent(&self) -> bool {
        self.open.count > 0 || self.sent < self.bundles.len()
    }

    /// Where the next packet will be stored.
    #[inline]
    pub fn prefetch_room(&self) {
        prefetch::stretch(&self.open.entries, self.open.entries.len(), 3 * LINE_BYTES);
    }

    /// How long the payload of a bundle may be. One that exceeds the MTU leaves in equal [pieces](super::pieces), which make
    /// a single trip through the kernel at each end (GSO and GRO), so it costs little more than one jumbo frame does.
    /// A path that has been losing datagrams gets one bundle in each, so that a loss holds up no other. So does
    /// a link whose buffer is filling, since its packets should not wait for a longer bundle to fill, and one
    /// that [sends short datagrams](Self::sends_short_datagrams).
    pub(super) fn longest_bundle(&self, &Turn { timing, store, .. }: &Turn) -> usize {
        let is_sound = self.payload_bytes >= timing.payload_bytes
            && self.window.bytes(timing) == timing.window_bytes
            && self.stored_bytes <= store.limit(self.stored_bytes) / 4
            && !self.sends_short_datagrams(timing);
        if is_sound {
            timing.payload_bytes.max(JUMBO_BYTES)
        } else {
            timing.payload_bytes.min(self.payload_bytes).min(self.longest_for_ring())
        }
    }

    pub(super) fn close(&mut self) {
        self.gathers_until = Time::ZERO;
        if self.open.count > 0 {
            let next = Bundle { entries: self.spares.take(), ..Bundle::default() };
            self.bundles.push_back(std::mem::replace(&mut self.open, next));
        }
    }

    /// Oldest first.
    pub(super) fn stored(&self) -> impl Iterator<Item = &Bundle> {
        self.bundles.iter().chain([&self.open]).filter(|bundle| bundle.pending != 0)
    }

    /// Stores a packet that another link has given up.
    pub fn take_over(
        &mut self,
        now: Time,
        accepted_at: Time,
        is_unsent: bool,
        label: Label,
        packet: &[u8],
        timing: &Timing,
    ) {
        if let Some(side) = self.side_queue_of(label.slot) {
            return side.push_numbered(accepted_at, is_unsent, label, packet);
        }
        self.store(accepted_at, is_unsent, label, packet, timing);
        if !is_unsent {
            self.succession.expose(accepted_at);
        }
        // That was only the oldest of its bundle.
        self.open.accepted_by = Stamp(Stamp::of(accepted_at).0 + 1).earliest();
        self.mixed_until = now;
        self.note_taken_over(accepted_at);
    }

    /// The packet that it has just stored may be older than those before it.
    pub(super) fn note_taken_over(&mut self, accepted_at: Time) {
        self.taken_over.push(self.origin(self.bundles.len()).bundle, accepted_at);
        self.is_from_another = true;
    }

    /// Offers each unprocessed packet to `take`, oldest first, with the times between which it came and whether it is surely unsent.
    /// Forgets those that it takes. It passes over the first `put_off` bundles, which must be [older](Self::older_than) ones.
    pub fn give_up(&mut self, put_off: usize, mut take: impl FnMut([Time; 2], bool, Label, &[u8]) -> bool) {
        self.close();
        let mut take = |bundle: &Bundle| {
            let taken = bundle.unprocessed().filter(|&(label, packet)| {
                take([bundle.accepted_at, bundle.accepted_by], bundle.is_unsent, label, packet)
            });
            taken.fold(0, |bits, (label, _)| bits | label.bit())
        };
        for position in put_off..self.bundles.len() {
            if position == self.sent {
                self.give_up_in_ring(&mut take);
            }
            let taken = take(&self.bundles[position]);
            self.forget(position, taken);
        }
        if self.sent == self.bundles.len() {
            self.give_up_in_ring(&mut take);
        }
        self.trim();
    }

    /// The first bundles of a fenced owner's link, as far as all their packets came before then.
    pub fn older_than(&self, at: Time) -> Older {
        let came_by = |bundle: &Bundle| bundle.accepted_at.max(bundle.accepted_by);
        let bundles = self.bundles.iter().take_while(|it| self.ring.is_none() && came_by(it) < at);
        bundles.fold(Older::default(), |older, bundle| Older {
            bundles: older.bundles + 1,
            packets: older.packets + bundle.pending.count_ones() as usize,
            last_at: older.last_at.max(bundle.accepted_at),
        })
    }

    /// Offers `take` the packets of one bundle after another, oldest first, and stops after one of which it leaves any.
    pub fn give_up_oldest(&mut self, mut take: impl FnMut(Label, &[u8]) -> bool) {
        for position in 0..self.bundles.len() {
            let taken = self.bundles[position].unprocessed().filter(|&(label, packet)| take(label, packet));
            self.forget(position, taken.fold(0, |bits, (label, _)| bits | label.bit()));
            if self.bundles[position].pending != 0 {
                break;
            }
        }
        self.trim();
    }

    pub(super) fn forget(&mut self, position: usize, packets: u128) {
        let bundle = &mut self.bundles[position];
        match (bundle.pending & packets).count_ones() {
            forgotten if bundle.set_aside => self.admission.note_released(forgotten),
            forgotten => self.queued_packets -= forgotten,
        }
        bundle.pending &= !packets;
        if bundle.pending == 0 && !bundle.entries.is_empty() {
            self.stored_bytes -= bundle.entries.len();
            self.set_aside_bytes -= if bundle.set_aside { bundle.entries.len() } else { 0 };
            self.spares.put(std::mem::take(&mut bundle.entries));
        }
    }

    pub(super) fn trim(&mut self) {
        self.gathers_until = Time::ZERO;
        while self.bundles.pop_front_if(|bundle| bundle.pending == 0).is_some() {
            self.taken_over.pop(|last| last == self.first.bundle);
            self.first = self.origin(1);
            self.sent = self.sent.saturating_sub(1);
        }
        // An empty link sends no probe, so a lost ack would pass for a silence when it is next used.
        if self.bundles.is_empty() {
            self.arrived = self.mark;
        }
    }

    /// Lets go of the room that a backlog took. Returns how many bytes were freed since the last call.
    pub fn shrink(&mut self) -> usize {
        self.bundles.shrink_to(KEPT_BUNDLES.max(self.bundles.len() * 2));
        self.spares.shrink() + self.admission.shrink()
    }

    pub(super) fn origin(&self, position: usize) -> Origin {
        Origin { bundle: self.first.bundle.wrapping_add(position as u32), ..self.first }
    }
}

impl Bundle {
    pub(super) fn unprocessed(&self) -> impl Iterator<Item = (Label, &[u8])> {
        let mut entries = &self.entries[..];
        std::iter::from_fn(move || Label::read_entry(&mut entries).ok())
            .filter(|(label, _)| self.pending & label.bit() != 0)
    }

    pub(super) fn is_whole(&self) -> bool {
        self.pending.count_ones() == u32::from(self.count)
    }

    pub(super) fn unprocessed_bytes(&self) -> usize {
        match self.is_whole() {
            true => self.entries.len(),
            false => self.unprocessed().map(|(_, packet)| ENTRY_BYTES + packet.len()).sum(),
        }
    }

    pub(super) fn write_unprocessed(&self, out: &mut Vec<u8>) {
        if self.is_whole() {
            out.extend_from_slice(&self.entries);
        } else {
            self.unprocessed().for_each(|(label, packet)| label.write_entry(out, packet));
        }
    }
}
