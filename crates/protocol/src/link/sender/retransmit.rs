//! What a link sends again, and when.
//!
//! A bundle that the worker has reported missing is *lost*, and goes again first. The bundles behind it have arrived, and
//! wait at the worker for their turn: to send those again would fill the link with what is of no use. So any other
//! bundle goes again only if it stays unprocessed once all that was lost before it has been made good.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::api::LinkFault;
use ferry_wire::datagram::HEADER_BYTES;
use ferry_wire::{Peer, Time};

use super::{Bundle, Link, TIMEOUT, Turn};
use crate::timing::{RETRANSMIT_SET_ASIDE, Timing};

/// The longest between two retransmits of a bundle that waits behind one that is stuck.
const LONGEST_BACK_OFF: Duration = Duration::from_secs(2);

impl Link {
    /// Takes these bundles for lost, without waiting for the ack of a later mark.
    pub fn handle_missed(&mut self, now: Time, after: u64, marks: u32, timing: &Timing) {
        let datagram_bytes = self.payload_bytes.min(timing.payload_bytes);
        let is_heavy = self.window.handle_missed(
            after..after.saturating_add(marks.into()),
            self.mark,
            datagram_bytes,
            timing,
        );
        crate::fx::add("missed", 1);
        if is_heavy {
            crate::fx::add("halved", 1);
            self.fitness.note(LinkFault::Lossy);
        }
        let is_missed = |mark: u64| mark > after && mark - after <= marks.into();
        for bundle in self.bundles.iter_mut().take(self.sent) {
            if bundle.pieces.as_mut().is_some_and(|pieces| pieces.miss(is_missed)) || is_missed(bundle.mark) {
                bundle.mark = 0;
            }
        }
        self.review_retransmits(now);
    }

    /// Makes all that it has sent due again, and starts the back-off afresh. That doubled all through the hold, and
    /// so many bundles at once may overflow a socket.
    pub fn handle_retransmit(&mut self, now: Time) {
        for bundle in self.bundles.iter_mut().take(self.sent) {
            (bundle.mark, bundle.sent_at, bundle.first_sent_at) = (0, Time::ZERO, None);
            bundle.pieces = None;
        }
        self.review_retransmits(now);
        self.want_parked();
    }

    /// Has the next poll look for bundles to send again.
    pub(super) fn review_retransmits(&mut self, now: Time) {
        (self.retransmit_at, self.gathers_until) = (now, Time::ZERO);
    }

    /// Returns the mark up to which every ack has had its chance, and when that will next rise.
    pub(super) fn settle_echoes(&mut self, now: Time) -> (u64, Time) {
        while self.echoes.poll_lost(now).is_some() {}
        self.echoes.in_doubt(now).map_or((self.arrived, Time::NEVER), |(gap, due)| (gap.start, due))
    }

    pub(super) fn retransmit(&mut self, to: (Peer, SocketAddr), turn: &mut Turn) {
        let settled;
        (settled, self.retransmit_at) = self.settle_echoes(turn.now);

        // A busy worker takes long to work off what came out of turn. While it advances, copies would only fill its socket.
        let line_moves_until = match self.admission.is_behind() {
            true => self.oldest.1 + least_timeout(turn.timing) * 4,
            false => Time::ZERO,
        };
        let mut is_behind_loss = false;
        for position in 0..self.sent {
            let timeout = self.timeout(position, turn.timing);
            let bundle = &mut self.bundles[position];
            if bundle.pending == 0 {
                continue;
            }
            // A pause leaves no time to wait for an ack that may have been overtaken.
            let last_chance = if bundle.mark > self.arrived { Time::NEVER } else { bundle.last_chance() };
            let (is_lost, is_on_its_way) =
                (bundle.mark == 0, bundle.mark > settled && turn.now < last_chance);
            bundle.excused_until = match (is_lost, is_behind_loss) {
                (true, _) => Time::ZERO,
                (false, true) => Time::NEVER,
                (false, false) => bundle.excused_until.min(turn.now + least_timeout(turn.timing)),
            };
            is_behind_loss |= is_lost || is_on_its_way && bundle.repair_bytes.is_some();
            if is_on_its_way {
                self.retransmit_at = self.retransmit_at.min(last_chance);
                continue;
            }
            if let Some(pieces) = bundle.pieces.as_ref().filter(|_| is_lost)
                && let Some(sent_at) = pieces.sent_at(self.arrived)
            {
                turn.fabric.handle_repair(turn.now, to, pieces.bytes, sent_at, |it| self.window.time_for(it));
            }
            let excused_until = bundle.excused_until.min(bundle.sent_at + LONGEST_BACK_OFF);
            let is_in_line = position > 0 && !is_lost && !bundle.set_aside;
            let excused_until = if is_in_line { excused_until.max(line_moves_until) } else { excused_until };
            let due = (bundle.sent_at + timeout).max(excused_until).min(last_chance);
            let due = due.max(self.window.next_at).max(self.catch_up.next_at);
            if due > turn.now {
                self.retransmit_at = self.retransmit_at.min(due);
            } else if self.may_send(turn.now, turn.timing) {
                if let Bundle { repair_bytes: Some(bytes), mark: 0, sent_at, .. } = self.bundles[position] {
                    turn.fabric.handle_failed_repair(turn.now, to, bytes, sent_at);
                }
                self.stage(position, to, turn);
                let bundle = &mut self.bundles[position];
                let bytes = bundle.pieces.as_ref().map_or(HEADER_BYTES + turn.runs.len(), |it| it.bytes);
                bundle.repair_bytes = is_lost.then_some(bytes);
                if bundle.mark != 0 {
                    turn.counts.resent_packets += u64::from(bundle.pending.count_ones());
                }
                turn.fabric.handle_retransmit(turn.now, to, bytes);
                turn.fabric.relays.bypass(self.owner.worker, turn.now + turn.timing.probe_after());
            }
        }
        self.send_staged(to, turn);
    }

    /// How long after it was last sent a bundle is sent again, which doubles each time. One that is lost is left to the window.
    /// The oldest backs off little: if it is dropped just as a hold ends, it must still arrive within the bound on a pause. While it
    /// is stuck, the rest are likely to be waiting for it, and there may be a whole store of them: so they back off far.
    fn timeout(&self, position: usize, timing: &Timing) -> Duration {
        let Bundle { mark, sent_at, first_sent_at, .. } = self.bundles[position];
        let least = least_timeout(timing);
        let stuck_for = (sent_at - self.oldest.1).min(LONGEST_BACK_OFF);
        if mark == 0 {
            return least;
        }
        let most = if position == 0 { least * 4 } else { stuck_for.max(least * 16) };
        most.min(least + (sent_at - first_sent_at.unwrap_or(sent_at)))
    }
}

fn least_timeout(timing: &Timing) -> Duration {
    TIMEOUT + timing.short_ack_delay * 2
}

impl Bundle {
    /// When it must be sent again to come within a pause, whatever its back-off. Never, once it has been.
    fn last_chance(&self) -> Time {
        let at = self.accepted_at + RETRANSMIT_SET_ASIDE;
        if self.set_aside && self.sent_at < at { at } else { Time::NEVER }
    }
}
