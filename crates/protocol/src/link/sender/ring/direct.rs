//! A link that stores nothing outside its ring writes new packets straight into it, with no bundle in between.
//!
//! That saves a copy, and the cache misses of the bundle's buffer. Such packets are published at the end of the turn like any
//! others, and are taken back like any others if the link has to spill.

use ferry_flows::prefetch;
use ferry_wire::Time;
use ferry_wire::datagram::{HEADER_BYTES, Label, RUN_BYTES};

use super::RingLink;
use crate::link::sender::{LONGEST_BUNDLE, Link, TIMEOUT};
use crate::link::store::RetransmitBuffer;
use crate::ring::RunLimits;
use crate::timing::{LONG_STALL, Timing};

/// On a host that keeps a tick, neither end finds a ring in its cache. An ordinary store would first fetch the line that it is
/// about to write over. With no tick the worker reads the line within microseconds, and does find it in a cache.
#[inline]
fn bypasses_cache(timing: &Timing) -> bool {
    !timing.tick.is_zero()
}

impl Link {
    /// The fields that lead to its open bundle and to its ring.
    #[inline]
    pub fn prefetch_pointers(&self) {
        prefetch::lines(self, 2);
        prefetch::whole(&self.ring);
    }

    /// The beginnings of both its memories.
    #[inline]
    pub fn prefetch_ring(&self) {
        self.ring.iter().for_each(|ring| ring.writer.prefetch_headers());
    }

    /// Where so many more bytes of entries are likely to be stored.
    #[inline]
    pub fn prefetch_room_for(&self, bytes: usize, timing: &Timing) {
        match self.ring.as_ref().filter(|ring| !ring.is_spilling) {
            Some(_) if bypasses_cache(timing) => {}
            Some(ring) => ring.writer.prefetch_room(bytes),
            None => self.prefetch_room(),
        }
    }

    /// Whether all that it stores is in its ring or parked, and nothing calls for a spill or a retransmit.
    #[inline]
    fn is_all_in_ring(&self, now: Time) -> bool {
        self.ring.as_ref().is_some_and(|ring| {
            let is_troubled = self.succession.may_have_successor(now) || self.catch_up.is_surging(now);
            let is_disturbed = is_troubled || ring.is_spilling || ring.is_full || ring.is_wanted;
            let is_all_here = ring.writer.bytes() + ring.parked.bytes == self.stored_bytes();
            !is_disturbed && self.address.is_some() && is_all_here && now < ring.parked.first_due
        })
    }

    /// Collects the worker's receipts, and returns whether the window, the store and the ring then all have room for so many
    /// packets of so many bytes. If so, [`Self::write_to_ring`] may follow.
    #[inline]
    pub fn make_room_in_ring(
        &mut self,
        now: Time,
        (packets, bytes): (u32, usize),
        (store, timing): (&RetransmitBuffer, &Timing),
    ) -> bool {
        let was_written = self.has_unpublished();
        if !self.is_all_in_ring(now) || !was_written && self.collect(now, store, timing).is_err() {
            return false;
        }
        self.is_all_in_ring(now)
            && self.stored_bytes + bytes <= store.limit(self.stored_bytes)
            && self.admission.has_room(self.queued_packets + packets - 1, || std::time::Duration::MAX)
            && !self.admission.is_flooded()
            && self.ring.as_ref().is_some_and(|ring| {
                let is_heard = ring.writer.is_empty() || now < ring.progress_at + LONG_STALL;
                is_heard && ring.writer.has_room(packets, bytes)
            })
    }

    /// Stores the packets for which it has just made room, each with when it arrived.
    #[inline(never)] // Its loop needs all the registers.
    pub fn write_to_ring<'a>(
        &mut self,
        now: Time,
        (count, bytes): (u32, usize),
        packets: impl Iterator<Item = (Time, Label, &'a [u8])>,
        timing: &Timing,
    ) {
        let ring = self.ring.as_mut().expect("it has made room in one");
        if ring.writer.is_empty() {
            ring.progress_at = now;
        }
        // A run becomes a bundle if it is taken back, so it has a bundle's limits.
        let limits = RunLimits {
            bytes: self.bundle_bytes - HEADER_BYTES - RUN_BYTES,
            span: self.admission.is_behind().then(|| LONGEST_BUNDLE + timing.linger),
        };
        let newest = match bypasses_cache(timing) {
            true => ring.writer.stream(limits, packets),
            false => ring.writer.extend(limits, packets),
        };
        self.succession.expose(newest);
        self.stored_bytes += bytes;
        self.queued_packets += count;
        debug_assert_eq!(self.stored_bytes, ring.writer.bytes() + ring.parked.bytes);
    }

    /// Whether packets have been written straight into its ring in this turn.
    #[inline]
    pub fn has_unpublished(&self) -> bool {
        self.ring.as_ref().is_some_and(|ring| ring.writer.has_unpublished())
    }

    /// Takes the place of [`Self::poll`] if publishing those is all that there is to do, and then returns when to poll.
    #[inline]
    pub fn publish(&mut self, now: Time) -> Option<Time> {
        if !(self.has_unpublished() && self.is_all_in_ring(now)) {
            return None;
        }
        let RingLink { writer, parked, .. } = self.ring.as_mut()?;
        writer.tell_pressed(false);
        writer.publish(self.admission.demand(now, self.queued_packets, writer.oldest_accepted()), (0, 0));
        Some((now + TIMEOUT).min(parked.first_due).min(self.admission.expire_held(now)))
    }
}
