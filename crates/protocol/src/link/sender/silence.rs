//! What a link does when acknowledgements do not come: it probes the worker, and reports the trouble.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::api::LinkFault;
use ferry_wire::{Peer, Time, WorkerId};

use super::{Link, Turn};
use crate::link::fitness::LONGEST_BACKLOG;
use crate::timing::{STALL, Timing};

/// How soon a probe follows the last datagram before a lull, since nothing else would show that it was lost.
fn tail() -> Duration { Duration::from_millis(crate::knob!("FX_TAIL", 20)) }

impl Link {
    /// Asks a worker for an ack, if it owes one or must show that it lives, and returns when to do so next.
    pub(super) fn probe(&mut self, to: (Peer, SocketAddr), turn: &mut Turn) -> Time {
        let is_owed = self.arrived < self.mark;
        if !is_owed && !self.succession.may_have_successor(turn.now) {
            return Time::NEVER;
        }
        // Its relay may be stuck. One that stays so is fenced within two leases.
        if self.is_silent_for(STALL, turn.now, turn.timing) {
            turn.fabric.relays.bypass(self.owner.worker, turn.now + turn.timing.lease * 2);
        }
        if !is_owed || turn.now >= self.probe_at(turn.now, turn.timing) {
            self.probed_at = turn.now;
            crate::fx::add(if is_owed { "probes" } else { "silent" }, 1);
            // It takes a mark of its own, so that an ack of it shows that all before it has had its chance.
            self.advance_mark(1, turn);
            let header = self.header(turn);
            turn.out.push(to, |out| header.write(out));
        }
        self.probe_at(turn.now, turn.timing)
    }

    /// A link whose window is full stands idle if the last that it sent is lost, so its first probe comes early.
    fn probe_at(&self, now: Time, timing: &Timing) -> Time {
        let is_early = self.is_full_and_unprobed(timing);
        let wait = if is_early { self.window.echo_overdue_after(timing) } else { timing.probe_after() };
        let usual = self.quiet_since.max(self.probed_at) + wait;
        // Each bundle asks for an ack too. On crowded hosts acks are often late, and probes would crowd them further.
        let usual =
            if timing.is_large && !is_early { usual.max(self.flushed_at + tail()) } else { usual };
        // In a large tier the usual wait is over 64 ms, because acks are gathered for that long.
        // A link that has come to doubt its owner sends nothing more either, until a probe is answered.
        let is_tail = self.probed_at < self.flushed_at
            && (!self.has_unsent() || self.succession.may_have_successor(now));
        if is_tail { usual.min(self.tail_probe_at(timing)) } else { usual }
    }

    /// An overloaded worker's next ack may be due before a probe could reach it. That probe would only draw a second one,
    /// so it waits for the first.
    fn tail_probe_at(&self, timing: &Timing) -> Time {
        let at = self.flushed_at + tail();
        let is_ack_sooner = self.quiet_since + timing.busy_ack_delay <= at;
        if timing.is_large && self.admission.is_overloaded() && is_ack_sooner {
            at + timing.busy_ack_delay
        } else {
            at
        }
    }

    /// Until that probe, a datagram now and then does its work. Unlike a probe, it wastes no room on a full link.
    pub(super) fn one_more_at(&self, timing: &Timing) -> Time {
        if self.is_full_and_unprobed(timing) {
            self.window.one_more_at(self.quiet_since, timing)
        } else {
            Time::NEVER
        }
    }

    fn is_full_and_unprobed(&self, timing: &Timing) -> bool {
        self.probed_at <= self.quiet_since && self.mark - self.arrived >= self.window.bytes(timing)
    }

    /// Whether a packet has been the oldest here for so long that neither a loss nor a move explains it.
    pub fn is_stalled(&self, now: Time, timing: &Timing) -> bool {
        let (bundle, since) = self.oldest;
        self.address.is_some() && bundle == self.first.bundle && now - since >= timing.silence()
    }

    /// How the network to its worker falls short, if it does. A switch asks this with each report.
    pub fn review_fitness(&mut self, now: Time, timing: &Timing) -> Vec<(WorkerId, LinkFault)> {
        let has_more = self.has_unsent() || self.admission.waiting_bytes() > 0;
        // After a stall or a cut the first answers are late. Only on a long path are they all.
        let is_far = self.fitness.take_shortest_round_trip() >= Some(timing.silence() / 2);
        if is_far || has_more && now - self.oldest_accepted() > LONGEST_BACKLOG {
            self.fitness.note(LinkFault::Slow);
        }
        // A worker that is behind is the limit itself, and its socket may overflow.
        let is_disturbed = self.address.is_none()
            || self.has_ring()
            || self.admission.is_behind()
            || !is_far && (self.is_behind(now, timing) || self.succession.may_have_successor(now));
        self.fitness.review(now, is_disturbed).map(|fault| (self.owner.worker, fault)).collect()
    }

    /// Counted from when two probes would have drawn an answer.
    pub(super) fn is_silent_for(&self, span: Duration, now: Time, timing: &Timing) -> bool {
        self.arrived < self.mark && now - self.quiet_since >= timing.probe_after() * 2 + span
    }

    /// Whether what it stores is a backlog, which must stay paced if it goes to another link.
    pub fn is_behind(&self, now: Time, timing: &Timing) -> bool {
        self.is_silent_for(STALL, now, timing) || self.catch_up.is_surging(now)
    }
}
