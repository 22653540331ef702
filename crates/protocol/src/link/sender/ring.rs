//! A link whose worker is on the same host sends through a [ring](crate::ring), for as long as the ring keeps up.
//!
//! Whatever is unusual goes by datagram, under the rules that every link has:
//!
//! - **A link spills** when its ring is full, when the worker has long read nothing, or when it has a long backlog to pace.
//!   It takes back all that is unread. Once that trouble is over, what it still stores goes into the ring again.
//! - **A worker with no time to spare keeps its rings**, and what does not fit waits in the store. Datagrams cost it
//!   more, so on those it might never catch up.
//! - **Packets that the worker has set aside** are parked here. As a rule they have been forwarded, and the flip soon sends
//!   them to their new owner, which has had them already. If it does not come, they are sent again by datagram.

mod direct;

use std::collections::VecDeque;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::datagram::{BASE_PAYLOAD_BYTES, Strain};
use ferry_wire::table::Version;

use super::{Bundle, Link, TIMEOUT, Turn};
use crate::link::store::RetransmitBuffer;
use crate::ring::{Closed, Progress, Ring, Run, Writer};
use crate::timing::{LONG_STALL, RETRANSMIT_SET_ASIDE, Timing};

/// A link goes back to its ring once this much of its traffic is left on the way by datagram.
const IN_SOCKET: Duration = Duration::from_millis(12);
/// How soon a link whose ring or window was full looks for room again.
const REFILL_AFTER: Duration = Duration::from_micros(200);

pub struct RingLink {
    writer: Writer,
    is_spilling: bool,
    /// It spills, but sends nothing new, and goes back to the ring once the worker has nearly run out of datagrams.
    is_returning: bool,
    /// Whether bundles wait for room in it.
    is_full: bool,
    /// When the worker last read something, or was first given something to read or a lap to confirm.
    progress_at: Time,

    parked: Parked,
    /// Whether a worker has asked for them, and so for those that have yet to be collected too.
    is_wanted: bool,
}

/// Bundles that the worker has set aside. Every turn asks for their size and the two times, and the bundles are seldom in the cache.
struct Parked {
    /// Each with when it is sent again, in that order.
    bundles: VecDeque<(Time, Bundle)>,
    bytes: usize,
    first_due: Time,
    oldest_accepted: Time,
}

impl Parked {
    fn of(bundles: VecDeque<(Time, Bundle)>) -> Self {
        let first_due = bundles.front().map_or(Time::NEVER, |&(due, _)| due);
        let oldest_accepted =
            bundles.iter().map(|(_, bundle)| bundle.accepted_at).fold(Time::NEVER, Time::min);
        let bytes = bundles.iter().map(|(_, bundle)| bundle.entries.len()).sum();
        Self { bundles, bytes, first_due, oldest_accepted }
    }

    fn push(&mut self, due: Time, bundle: Bundle) {
        let due = self.bundles.back().map_or(due, |&(last, _)| due.max(last));
        self.bytes += bundle.entries.len();
        self.first_due = self.first_due.min(due);
        self.oldest_accepted = self.oldest_accepted.min(bundle.accepted_at);
        self.bundles.push_back((due, bundle));
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut VecDeque<(Time, Bundle)>) -> T) -> T {
        let result = change(&mut self.bundles);
        *self = Self::of(std::mem::take(&mut self.bundles));
        result
    }
}

impl Link {
    /// Whether it has no ring, or one that the worker has let go of.
    pub fn lacks_ring(&mut self, now: Time) -> bool {
        self.ring
            .as_mut()
            .is_none_or(|ring| !ring.writer.is_confirmed() && now - ring.progress_at >= LONG_STALL)
    }

    pub fn has_ring(&self) -> bool {
        self.ring.as_ref().is_some_and(|ring| !ring.is_spilling)
    }

    /// Whether its timers decide how fast it sends: it is spacing out datagrams, or it looks for room in a full ring or window.
    pub fn is_paced(&self, now: Time) -> bool {
        match self.ring.as_ref().filter(|ring| !ring.is_spilling) {
            Some(ring) => ring.is_full || self.has_waiting(),
            None => self.next_at() > now,
        }
    }

    /// A worker with no time to spare keeps its rings, so no bundle for it may be too long for one.
    pub(super) fn longest_for_ring(&self) -> usize {
        let ring = self.ring.as_ref().filter(|_| self.admission.is_behind());
        ring.map_or(usize::MAX, |ring| (ring.writer.capacity_bytes() / 2).max(BASE_PAYLOAD_BYTES))
    }

    /// Whether this bundle is to go by the ring, once there is room.
    pub(super) fn waits_for_ring(&self, bundle: &Bundle) -> bool {
        self.ring.as_ref().is_some_and(|ring| !ring.is_spilling || ring.is_returning) && bundle.suits_ring()
    }

    pub fn open_ring(&mut self, now: Time, ring: Ring) {
        self.close_ring(now);
        let parked = Parked::of(VecDeque::new());
        self.ring = Writer::new(ring).map(|writer| RingLink {
            writer,
            is_spilling: true,
            is_returning: false,
            is_full: false,
            progress_at: now,

            parked,
            is_wanted: false,
        });
    }

    /// Shows the worker that the switch has a routing table. Otherwise a source would learn that only with its next lease from
    /// here. It would tell of its [releases](crate::slots::releases) until then, and the link would spill while it waited for that.
    pub fn tell_version(&self, version: Version) {
        self.ring.iter().for_each(|ring| ring.writer.tell_version(version));
    }

    pub fn close_ring(&mut self, now: Time) {
        self.spill(now);
        self.ring = None;
    }

    #[inline]
    pub fn prefetch_receipts(&self) {
        self.ring.iter().for_each(|ring| ring.writer.prefetch_receipts());
    }

    /// See [`Writer::needs_waking`].
    #[inline]
    pub fn needs_waking(&mut self) -> bool {
        self.ring.as_mut().is_some_and(|ring| ring.writer.needs_waking())
    }

    pub(super) fn oldest_in_ring(&self) -> Time {
        self.ring
            .as_ref()
            .map_or(Time::NEVER, |ring| ring.parked.oldest_accepted.min(ring.writer.oldest_accepted()))
    }

    #[inline]
    pub(super) fn oldest_unread_in_ring(&self) -> Time {
        self.ring.as_ref().map_or(Time::NEVER, |ring| ring.writer.oldest_accepted())
    }

    /// Goes before [`Self::give_up`], which would otherwise copy and look through runs that the worker has processed.
    pub fn collect_receipts(&mut self, now: Time, store: &RetransmitBuffer, timing: &Timing) {
        // The next poll finds the same error, and closes the ring.
        self.collect(now, store, timing).ok();
    }

    /// Like [`Self::give_up`], which calls it.
    pub(super) fn give_up_in_ring(&mut self, mut take: impl FnMut(&Bundle) -> u128) {
        let Some(ring) = &mut self.ring else { return };
        let keep = |(_, bundle): &mut (_, Bundle)| {
            let taken = take(bundle);
            self.admission.note_released(taken.count_ones());
            bundle.pending &= !taken;
            self.stored_bytes -= if bundle.pending == 0 { bundle.entries.len() } else { 0 };
            bundle.pending != 0
        };
        ring.parked.change(|bundles| bundles.retain_mut(keep));
        ring.writer.forget(|run| take(&run.into()));
    }

    /// Returns when to look at the ring again.
    #[inline]
    pub(super) fn poll_ring(&mut self, turn: &mut Turn) -> Time {
        let now = turn.now;
        if self.collect(now, turn.store, turn.timing) == Err(Closed) {
            turn.counts.closed_rings += 1;
            self.close_ring(now);
        }
        let may_have_successor = self.succession.may_have_successor(now);
        let may_resume = !self.has_ring()
            && !may_have_successor
            && !self.is_behind(now, turn.timing)
            && !self.catch_up.is_under_way(now);
        let Some(ring) = &mut self.ring else { return Time::NEVER };
        let may_wait_for_room = ring.is_full || self.admission.is_behind();
        if ring.is_spilling {
            let may_resume = may_resume && ring.writer.is_confirmed();
            let fits = self.stored_bytes <= ring.writer.capacity_bytes() / 4;
            ring.is_returning = may_resume && may_wait_for_room;
            // The last that are on their way by datagram go into the ring too, or the worker would run out of work.
            if !(may_resume && fits
                || ring.is_returning && span(self.bundles.range(..self.sent)) <= IN_SOCKET)
            {
                return Time::NEVER;
            }
        }
        if ring.is_spilling {
            self.admission.note_short_path(Duration::ZERO);
        }
        let from = if ring.is_spilling || ring.is_full { 0 } else { self.sent };
        (ring.is_spilling, ring.is_returning) = (false, false);
        if ring.writer.is_empty() {
            ring.progress_at = now;
        }
        let (silent_since, is_silent) = (ring.progress_at, now >= ring.progress_at + LONG_STALL);
        let is_troubled = is_silent || may_have_successor || self.catch_up.is_surging(now);
        let is_full = !is_troubled && !self.fill_ring(from, turn);
        // A bundle may be longer than the whole ring.
        let will_have_room = self.ring.as_ref().is_some_and(|ring| !ring.writer.is_empty());
        if is_troubled || is_full && !(may_wait_for_room && will_have_room) {
            turn.counts.spills += 1;
            self.spill(now);
            if is_silent {
                // The silence goes on, as if a probe had been out all this time.
                (self.mark, self.quiet_since) = (self.mark + 1, silent_since);
            }
            return Time::NEVER;
        }
        let (demand, waiting) = (self.demand(now), if is_full { self.waiting_for_room() } else { (0, 0) });
        let is_pressed = self.sent > 0 && self.strain(turn) == Strain::Pressed;
        let Some(ring) = &mut self.ring else { return Time::NEVER };
        ring.is_full = is_full;
        ring.writer.tell_pressed(is_pressed);
        ring.writer.publish(demand, waiting);
        let unpark_at = ring.parked.first_due;
        let look_after = if is_full || demand.is_waiting { REFILL_AFTER } else { TIMEOUT };
        if ring.writer.is_empty() { unpark_at } else { unpark_at.min(now + look_after) }
    }

    /// How many bundles, and of how many bytes. They may be far too many to go over at each poll.
    #[cold]
    fn waiting_for_room(&self) -> (usize, usize) {
        let Some(ring) = &self.ring else { return (0, 0) };
        let parked = ring.parked.bundles.iter().map(|(_, bundle)| bundle);
        let others = self.bundles.range(..self.sent).filter(|bundle| !bundle.suits_ring()).chain(parked);
        let elsewhere = ring.writer.bytes() + others.map(|bundle| bundle.entries.len()).sum::<usize>();
        (self.bundles.len() - self.sent + 1, self.stored_bytes - elsewhere)
    }

    /// Frees what the worker has processed, parks what it has set aside, and sends on what has been parked for long enough.
    #[inline]
    fn collect(&mut self, now: Time, store: &RetransmitBuffer, timing: &Timing) -> Result<(), Closed> {
        let Some(ring) = &mut self.ring else { return Ok(()) };
        let mut is_wanted = std::mem::take(&mut ring.is_wanted);
        // It may have been set aside just after the last look.
        let due = ring.progress_at + RETRANSMIT_SET_ASIDE;
        let Progress { bytes, packets, admit } = ring.writer.collect(|run, wanted_at_once| {
            if run.pending != 0 {
                is_wanted |= wanted_at_once;
                self.stored_bytes += run.entries.len();
                self.admission.note_held(now, run.pending.count_ones());
                // Any wait before that counts too, as long as the packets can still come within a pause.
                let last_chance = run.accepted_at + RETRANSMIT_SET_ASIDE;
                ring.parked.push(if now < last_chance { due.min(last_chance) } else { due }, run.into());
            }
        })?;
        let has_parked = !ring.parked.bundles.is_empty();
        if bytes > 0 {
            self.succession.expect_releases(ring.writer.releases());
            self.succession.handle_ack(ring.progress_at, ring.progress_at, timing);
            ring.progress_at = now;
            (self.stored_bytes, self.queued_packets) =
                (self.stored_bytes - bytes, self.queued_packets - packets);
            self.handle_admit(now, admit);
        }
        if has_parked {
            // Forwarded packets use up the window until they are acknowledged, and only what has gone by datagram ever is.
            is_wanted |= self.admission.is_starving_worker();
            // Only what has gone by datagram counts towards the call for an abort.
            let is_filling = self.stored_bytes > store.limit(self.stored_bytes) / 4;
            self.unpark(if is_wanted || is_filling { Time::NEVER } else { now });
        }
        Ok(())
    }

    /// Has the next poll send all that the worker has set aside so far.
    pub(super) fn want_parked(&mut self) {
        self.ring.iter_mut().for_each(|ring| ring.is_wanted = true);
    }

    /// Those that are due by then.
    fn unpark(&mut self, by: Time) {
        let Some(ring) = self.ring.as_mut().filter(|ring| ring.parked.first_due <= by) else { return };
        let due: Vec<_> = ring.parked.change(|bundles| {
            let due = bundles.partition_point(|&(due, _)| due <= by);
            bundles.drain(..due).map(|(_, bundle)| Bundle { by_datagram: true, ..bundle }).collect()
        });
        self.admission.note_released(due.iter().map(|bundle| bundle.pending.count_ones()).sum());
        self.stored_bytes -= due.iter().map(|bundle| bundle.entries.len()).sum::<usize>();
        self.put_back(due);
    }

    /// Moves the stored bundles from this position on into the ring. False if they do not all fit.
    #[inline]
    fn fill_ring(&mut self, from: usize, turn: &mut Turn) -> bool {
        for position in from..self.bundles.len() {
            let (Some(ring), bundle) = (&mut self.ring, &self.bundles[position]) else { return false };
            if bundle.suits_ring() {
                let (bytes, packets) = (bundle.unprocessed_bytes(), bundle.pending.count_ones());
                if !ring.writer.push(bundle.accepted_at, || bundle.unprocessed()) {
                    self.trim();
                    return false;
                }
                self.succession.expose(bundle.accepted_at);
                turn.counts.ring_packets += u64::from(packets);
                (self.stored_bytes, self.queued_packets) =
                    (self.stored_bytes + bytes, self.queued_packets + packets);
                self.forget(position, u128::MAX);
            }
        }
        if !self.bundles.is_empty() {
            self.trim();
        }
        let (Some(ring), open) = (&mut self.ring, &mut self.open) else { return false };
        if open.count > 0 {
            if !ring.writer.push(open.accepted_at, || open.unprocessed()) {
                return false;
            }
            self.succession.expose(open.accepted_at);
            turn.counts.ring_packets += u64::from(open.count);
            open.entries.clear();
            (open.count, open.pending) = (0, 0);
            // The ring now counts what that bundle had taken over, and no acknowledgement will ever name the bundle.
            let number = self.first.bundle.wrapping_add(self.bundles.len() as u32);
            let before = (!self.bundles.is_empty()).then_some(number.wrapping_sub(1));
            self.taken_over.retract(|last| last == number, before);
        }
        true
    }

    /// Has all that the ring holds go by datagram.
    #[cold]
    fn spill(&mut self, now: Time) {
        let Some(ring) = self.ring.as_mut().filter(|ring| !ring.is_spilling) else { return };
        (ring.is_spilling, ring.is_full, ring.progress_at) = (true, false, now);
        let (unread, Progress { bytes, packets, .. }) = ring.writer.take_back();
        (self.stored_bytes, self.queued_packets) = (self.stored_bytes - bytes, self.queued_packets - packets);
        self.put_back(unread.into_iter().filter(|run| run.pending != 0).map(Bundle::from).collect());
        self.unpark(Time::NEVER);
    }

    /// Stores bundles ahead of those that have never been sent, which are younger.
    fn put_back(&mut self, bundles: Vec<Bundle>) {
        let Some(oldest) = bundles.iter().map(|bundle| bundle.accepted_at).min() else { return };
        for bundle in bundles.into_iter().rev() {
            self.stored_bytes += bundle.entries.len();
            self.queued_packets += bundle.pending.count_ones();
            self.bundles.insert(self.sent, bundle);
        }
        self.is_from_another &= !self.taken_over.is_empty();
        self.taken_over.insert(self.origin(self.bundles.len() - 1).bundle, oldest);
    }
}

/// How much of a link's traffic these bundles are, of those that could go by ring.
fn span<'a>(bundles: impl DoubleEndedIterator<Item = &'a Bundle>) -> Duration {
    let mut times = bundles.filter(|bundle| bundle.suits_ring()).map(|bundle| bundle.accepted_at);
    times.next().zip(times.next_back()).map_or(Duration::ZERO, |(first, last)| last - first)
}

impl From<Run> for Bundle {
    fn from(Run { entries, count, pending, accepted_at }: Run) -> Self {
        Self { entries, count, pending, accepted_at, ..Self::default() }
    }
}

impl Bundle {
    #[inline]
    fn suits_ring(&self) -> bool {
        self.pending != 0 && !self.by_datagram && !self.set_aside
    }
}
