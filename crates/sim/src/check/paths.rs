//! What the answers to a worker's markers have shown it, which is all that may lengthen its holds.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::datagram::{Header, read_value};
use ferry_wire::marker::Marker;
use ferry_wire::{Epoch, Owner, Time};

use super::Checker;
use crate::ms;

/// For each life of a worker and each next hop.
pub type RoundTrips = BTreeMap<Owner, BTreeMap<SocketAddr, Answers>>;

pub struct Answers {
    first_at: Time,
    slowest: Duration,
}

impl Checker {
    /// A worker reads a datagram. The time is by its own clock.
    pub fn note_datagram(&mut self, when: Time, payload: &[u8]) {
        if let Ok((Header::Marker, body)) = Header::read(payload)
            && let Ok(Marker { from, via, sent_at, .. }) = read_value(body)
        {
            let first = Answers { first_at: when, slowest: Duration::ZERO };
            let answers = self.round_trips.entry(from).or_default().entry(via).or_insert(first);
            answers.slowest = answers.slowest.max(when - sent_at);
        }
    }

    /// Whether a source has held for a whole guard, and had no answer from this next hop before it began.
    pub fn has_kept_a_blind_guard(&self, epoch: Epoch, via: SocketAddr, when: Time) -> bool {
        let (Some(of), Some(held_at)) = (self.move_of(epoch), self.held_at(epoch)) else { return false };
        let answered = self.round_trips.get(&of.source).and_then(|hops| hops.get(&via));
        when - held_at >= self.loosest.guard && answered.is_none_or(|answered| answered.first_at > held_at)
    }

    /// For a hold that waits only for its markers.
    pub(super) fn longest_hold(&self, source: Owner) -> Duration {
        let round_trips = self.round_trips.get(&source).into_iter().flat_map(BTreeMap::values);
        let round_trip = round_trips.map(|answers| answers.slowest).max().unwrap_or_default();
        let hold = self.loosest.hold_deadline + round_trip.min(ms(150));
        if round_trip > ms(20) { hold.max(ms(40)) } else { hold.min(ms(40)) }
    }
}
