//! What a worker has learned about one next hop: whether it answers pings, whether it does so in time for a hold, and
//! whether it drops some.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::barrier_ping::BarrierPing;

use super::path::{Path, SILENT_AFTER};
use crate::LIVENESS_PROBE_PORT;
use crate::timing::before;

pub const PATHS_PER_HOP: usize = LIVENESS_PROBE_PORT + 1;
/// A next hop is *late* once so many answers in a row have taken longer than a hold can wait. A router whose processor is
/// busy answers only some pings in time, and a retry does help there.
const LATE_AFTER: u8 = 16;
/// So many are enough if it has never answered in time.
const LATE_AT_FIRST_AFTER: u8 = 3;
/// For this long after it has dropped a ping and answered the repeat, a next hop is taken to limit its answers.
const LIMITS_FOR: Duration = Duration::from_secs(60);

pub struct Hop {
    pub via: SocketAddr,
    /// In the order of their ports. The first says whether the next hop is silent.
    pub paths: [Path; PATHS_PER_HOP],
    /// The path to each of its [further routers](super::health), by their VNIs.
    pub routers: BTreeMap<u32, Path>,
    /// How far apart their probes must be, for all that is known of its limit on pings. None before the first.
    pub router_gap: Option<Duration>,
    /// One path's copies of a ping find an address for all, so no other path sends any until then.
    pub copied_until: Time,
    /// Whether nothing has been answered since the last copies. More would then most likely only use up answers.
    pub are_copies_unanswered: bool,
    pub probed_at: Option<Time>,
    /// When it last fell silent, or answered again.
    pub liveness_changed_at: Time,
    pub limits_until: Time,
    /// The same, but for what an outage explains. After one, no router gets its flows back until it has been probed.
    pub limits_routers_until: Time,
    /// It has just come back from being down, and until then its routers may answer repeats of pings that were lost meanwhile.
    pub recovers_until: Time,
    pub alive_elsewhere_until: Time,
    pub given_up_until: Time,
    /// How many more slow answers in a row make it late.
    slow_answers_left: u8,
}

impl Hop {
    pub fn new(via: SocketAddr) -> Self {
        Self {
            via,
            paths: Default::default(),
            routers: BTreeMap::new(),
            router_gap: None,
            copied_until: Time::ZERO,
            are_copies_unanswered: false,
            probed_at: None,
            liveness_changed_at: Time::ZERO,
            limits_until: Time::ZERO,
            limits_routers_until: Time::ZERO,
            recovers_until: Time::ZERO,
            alive_elsewhere_until: Time::ZERO,
            given_up_until: Time::ZERO,
            slow_answers_left: LATE_AT_FIRST_AFTER,
        }
    }

    pub fn is_silent(&self) -> bool {
        self.paths[0].silent
    }

    /// Whether it has answered a probe, or has failed to for long enough.
    pub fn is_known(&self) -> bool {
        self.is_silent() || self.paths[0].answered > 0
    }

    pub fn is_late(&self) -> bool {
        self.slow_answers_left == 0 && !self.is_silent()
    }

    pub fn is_worth_a_retry(&self, now: Time, was_answering: bool) -> bool {
        let may_answer = was_answering || !self.is_silent() || now < self.alive_elsewhere_until;
        may_answer && self.slow_answers_left > 0 && now >= self.given_up_until
    }

    /// When it was last seen to have dropped a ping.
    pub fn dropped_at(&self) -> Time {
        before(self.limits_until, LIMITS_FOR)
    }

    /// An answer that is quicker than the wait for it has been is that to a repeat.
    pub fn note_whether_dropped(&mut self, now: Time, round_trip: Duration, unanswered_for: Duration) {
        if round_trip < unanswered_for {
            self.limits_until = now + LIMITS_FOR;
            if unanswered_for < SILENT_AFTER && now >= self.recovers_until {
                self.limits_routers_until = self.limits_until;
            }
        }
    }

    pub fn note_answer(&mut self, now: Time, barrier_ping: &BarrierPing, wait_in_hold: Duration) {
        let round_trip = now - barrier_ping.sent_at;
        self.slow_answers_left =
            if round_trip < wait_in_hold { LATE_AFTER } else { self.slow_answers_left.saturating_sub(1) };
        self.note_whether_dropped(now, round_trip, self.paths[usize::from(barrier_ping.port)].unanswered_for);
        (self.are_copies_unanswered, self.alive_elsewhere_until) = (false, Time::ZERO);
        self.paths.iter_mut().for_each(|path| path.note_next_hop_answers(now, barrier_ping));
    }
}
