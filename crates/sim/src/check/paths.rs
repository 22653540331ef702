//! What a worker's markers have shown it, which is all that may lengthen its holds.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::datagram::{Header, read_value};
use ferry_wire::marker::Marker;
use ferry_wire::{Owner, Time};

use super::Checker;
use crate::{Branch, ms};

/// For each life of a worker.
pub type RoundTrips = BTreeMap<Owner, Answers>;

#[derive(Clone, Copy, Default)]
pub struct Answers {
    slowest: Duration,
    ever_silent: bool,
}

impl Checker {
    /// A worker reads a datagram. The time is by its own clock.
    pub fn note_datagram(&mut self, when: Time, payload: &[u8]) {
        if let Ok((Header::Marker, body)) = Header::read(payload)
            && let Ok(Marker { from, sent_at, .. }) = read_value(body)
        {
            let answers = self.round_trips.entry(from).or_default();
            answers.slowest = answers.slowest.max(when - sent_at);
        }
    }

    pub(super) fn note_silence(&mut self, worker: Owner) {
        self.branches.reach(Branch::NextHopSilent);
        self.round_trips.entry(worker).or_default().ever_silent = true;
    }

    /// For a hold that waits only for its markers.
    pub(super) fn longest_hold(&self, source: Owner) -> Duration {
        let Answers { slowest, ever_silent } = self.round_trips.get(&source).copied().unwrap_or_default();
        let hold = self.loosest.hold_deadline + slowest.min(ms(150));
        let hold = if ever_silent { hold.max(self.loosest.hold_deadline / 2 + ms(20)) } else { hold };
        if slowest > ms(20) { hold.max(ms(40)) } else { hold.min(ms(40)) }
    }
}
