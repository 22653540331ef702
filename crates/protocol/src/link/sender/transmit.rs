//! When a link sends its bundles, and how it puts them into datagrams.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::datagram::{BASE_PAYLOAD_BYTES, HEADER_BYTES, Header, MAX_PACKETS, Origin, RUN_BYTES, Stamp};
use ferry_wire::{Peer, Time};

use super::{Link, Turn};
use crate::link::batching::{every_other_tick, next_flush, wrapping_us};
use crate::timing::Timing;

/// A worker that has been silent for less than this may only be far away, and its packets must not wait.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);

impl Link {
    /// Sends what is due, and returns when more may be.
    #[inline]
    pub fn poll(&mut self, turn: &mut Turn) -> Time {
        if turn.now < self.gathers_until && self.admission.waiting_bytes() == 0 {
            return self.gathers_until;
        }
        self.gathers_until = Time::ZERO;
        if turn.now >= self.fx_at {
            self.fx_at = turn.now + Duration::from_millis(250);
            let age = turn.now - self.oldest_accepted().min(self.admission.oldest());
            if age > Duration::from_millis(200) {
                crate::fx::line(format!("L {}>{} age={} queued={} unsent={} flight={} {} {} next={:?} catch={:?} succ={} gap={:?}/{:?}", self.first.switch.0, self.owner.worker, age.as_millis(), self.queued_packets, self.bundles.len() - self.sent, self.mark - self.arrived, self.window.fx(), self.admission.fx(turn.now), self.window.next_at - turn.now, self.catch_up.next_at - turn.now, self.succession.may_have_successor(turn.now), turn.gap, self.asked_gap));
            }
        }
        let wake = self.send(turn).min(self.admission.expire_held(turn.now));
        debug_assert!(self.arrived <= self.mark);
        debug_assert!(self.sent <= self.bundles.len() && self.set_aside_bytes <= self.stored_bytes);
        // A ring's receipts may have made room.
        if self.may_admit(turn.now) { turn.now } else { wake }
    }

    #[inline]
    fn send(&mut self, turn: &mut Turn) -> Time {
        let Some(address) = self.address.filter(|_| self.stored_bytes > 0) else { return Time::NEVER };
        let ring_wake = self.poll_ring(turn);
        if self.bundles.is_empty() && self.open.count == 0 {
            self.oldest = (self.first.bundle.wrapping_sub(1), turn.now);
            return ring_wake;
        }
        let to = (self.owner.into(), address);
        self.payload_bytes = turn.fabric.payload_bytes(to);
        self.bundle_bytes = self.longest_bundle(turn);
        if self.oldest.0 != self.first.bundle {
            (self.oldest, self.retransmit_at) = ((self.first.bundle, turn.now), turn.now);
        }
        if turn.now >= self.retransmit_at.min(self.one_more_at(turn.timing)).max(self.next_at()) {
            self.retransmit(to, turn);
        }
        let (switch, gap) = (self.first.switch, turn.gap.max(self.asked_gap));
        let flush = every_other_tick(self.flushed_at, switch, turn.timing)
            .filter(|_| self.ring.is_none())
            .unwrap_or_else(|| next_flush(self.flushed_at, gap, switch, turn.timing));
        let is_due = turn.now >= *flush.start();
        if is_due && self.is_ready(turn.now, turn.timing) {
            self.close();
        }
        let gathers = !is_due && turn.timing.is_large && self.is_datagram_part_filled();
        while !gathers && self.sent < self.bundles.len() && self.is_ready(turn.now, turn.timing) {
            self.stage(self.sent, to, turn);
            (self.sent, self.flushed_at) = (self.sent + 1, turn.now);
        }
        self.send_staged(to, turn);
        let flush_at = if self.is_ready(turn.now, turn.timing) { *flush.end() } else { Time::NEVER };
        let paced = Some(self.next_at()).filter(|&at| at > turn.now);
        let one_more_at =
            Some(self.one_more_at(turn.timing)).filter(|&at| at > turn.now).unwrap_or(Time::NEVER);
        let wake = paced
            .unwrap_or(self.retransmit_at.min(one_more_at))
            .min(self.probe(to, turn))
            .min(ring_wake)
            .min(flush_at);
        if gathers && flush_at < Time::NEVER && self.ring.is_none() {
            self.gathers_until = wake;
        }
        wake
    }

    /// A bundle is also closed when the [`Stamp`] changes, and when a slot leaves the link. That is no reason for a datagram.
    fn is_datagram_part_filled(&self) -> bool {
        let (mut bytes, mut packets) = (HEADER_BYTES, 0);
        self.bundles.range(self.sent..).chain([&self.open]).filter(|it| it.pending != 0).all(|bundle| {
            bytes += RUN_BYTES + bundle.entries.len();
            packets += usize::from(bundle.count);
            bundle.is_unsent && bytes <= self.bundle_bytes && packets <= MAX_PACKETS.into()
        })
    }

    /// A worker that is behind takes a datagram whole, while a move may be waiting. In a large tier one link's share of its time
    /// is short anyway, and more datagrams would put it further behind.
    pub(super) fn sends_short_datagrams(&self, timing: &Timing) -> bool {
        self.admission.is_behind() && !timing.is_large
    }

    /// Whether it has a bundle that has never been sent, and may send it.
    fn is_ready(&self, now: Time, timing: &Timing) -> bool {
        let next = self.bundles.get(self.sent).unwrap_or(&self.open);
        self.has_unsent()
            && !self.waits_for_ring(next)
            && self.address.is_some()
            && self.may_send(now, timing)
            && !self.succession.may_have_successor(now.min(next.accepted_by))
    }

    /// When the pace of its backlog and that of its window both allow another datagram.
    pub(super) fn next_at(&self) -> Time {
        self.catch_up.next_at.max(self.window.next_at)
    }

    /// What a silent worker is sent is likely to be lost, or to go stale in its socket.
    pub(super) fn may_send(&self, now: Time, timing: &Timing) -> bool {
        (self.mark - self.arrived < self.window.bytes(timing) || now >= self.one_more_at(timing))
            && now >= self.next_at()
            && self.succession.is_heard(now)
            && !self.is_silent_for(LONGEST_ROUND_TRIP, now, timing)
    }

    /// Adds what is unprocessed of a bundle to the next datagram, and first sends that if it has no room. A quiet link's
    /// bundles have a packet each, and what a hold or a ring has gathered of those could overflow a socket.
    pub(super) fn stage(&mut self, position: usize, to: (Peer, SocketAddr), turn: &mut Turn) {
        if self.bundles[position].pending == 0 {
            return;
        }
        let bytes = RUN_BYTES + self.bundles[position].unprocessed_bytes();
        let room =
            if self.sends_short_datagrams(turn.timing) { BASE_PAYLOAD_BYTES } else { self.payload_bytes };
        if HEADER_BYTES + turn.runs.len() + bytes > room {
            self.send_staged(to, turn);
        }
        let bundle = &self.bundles[position];
        let origin = Origin { arrived: Stamp::of(bundle.accepted_at), ..self.origin(position) };
        origin.write_run(turn.runs, |out| bundle.write_unprocessed(out));
        self.succession.expose(bundle.accepted_at);
        self.bundles[position].is_unsent = false;
        let is_sent = if HEADER_BYTES + bytes > self.payload_bytes {
            self.send_pieces(position, to, turn)
        } else {
            self.advance_mark(bytes, turn);
            self.bundles[position].pieces = None;
            true
        };
        let bundle = &mut self.bundles[position];
        if !is_sent {
            // The rest is due as soon as the window allows.
            (bundle.mark, bundle.sent_at) = (0, Time::ZERO);
            if self.window.next_at > turn.now {
                self.retransmit_at = self.retransmit_at.min(self.window.next_at);
            }
            return;
        }
        (bundle.mark, bundle.sent_at) = (self.mark, turn.now);
        bundle.first_sent_at.get_or_insert(turn.now);
        let share = bundle.entries.len() as f64 / (self.stored_bytes + self.admission.waiting_bytes()) as f64;
        self.catch_up.spend_bundle(turn.now, bundle.pending.count_ones(), share, bundle.accepted_at);
        turn.counts.bundled_packets += u64::from(bundle.pending.count_ones());
    }

    pub(super) fn send_staged(&self, to: (Peer, SocketAddr), turn: &mut Turn) {
        if !turn.runs.is_empty() {
            turn.counts.bundles += 1;
            let header = self.header(turn);
            turn.out.push(to, |out| {
                header.write(out);
                out.append(turn.runs);
            });
        }
    }

    pub(super) fn advance_mark(&mut self, bytes: usize, turn: &Turn) {
        if self.arrived == self.mark {
            self.quiet_since = turn.now;
        }
        self.mark += bytes as u64;
        self.succession.note_mark(turn.now, self.mark, turn.timing);
        self.window.spend(turn.now, bytes, self.mark, self.is_window_filling(turn.timing), turn.timing);
    }

    pub(super) fn header(&self, turn: &Turn) -> Header {
        Header::Bundle {
            mark: self.mark,
            strain: self.strain(turn),
            demand: self.demand(turn.now),
            sent_us: wrapping_us(turn.now),
        }
    }

    pub(super) fn is_window_filling(&self, timing: &Timing) -> bool {
        self.mark - self.arrived > self.window.bytes(timing) / 2
    }
}
