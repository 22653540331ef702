//! When the tier may have lost packets, and which packets it owed a flow. A packet that it loses keeps its flow alive
//! all the same. In return a quarantine may last for one timeout after any loss.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::Time;

use super::Checker;
use crate::traffic::{CLIENT, Class, Sent};

#[derive(Clone, Copy)]
pub struct Loss {
    pub began: Time,
    pub ended: Time,
}

#[derive(Default)]
pub struct Losses {
    pub spans: Vec<Loss>,
    /// Since when the router may have had no route.
    unrouted: Option<Time>,
    /// While the log says that the router may be sending to a switch that some worker has never known.
    unlisted_route: Option<Loss>,
    /// For each UDP flow or echo, when each packet that should renew it was sent, and by which end.
    renewals: BTreeMap<usize, Vec<(Time, usize)>>,
}

impl Losses {
    pub fn note(&mut self, began: Time, ended: Time) {
        match self.spans.last_mut().filter(|last| (last.began..=last.ended).contains(&began)) {
            Some(last) => last.ended = last.ended.max(ended),
            None => self.spans.push(Loss { began, ended }),
        }
    }

    /// With the time for which the router may have had no route.
    pub fn all(&self, now: Time) -> impl Iterator<Item = Loss> {
        self.spans
            .iter()
            .copied()
            .chain(self.unlisted_route)
            .chain(self.unrouted.map(|began| Loss { began, ended: now }))
    }

    pub fn note_unlisted_route(&mut self, now: Time, ended: Time) {
        self.unlisted_route.get_or_insert(Loss { began: now, ended }).ended = ended;
    }

    pub fn end_unlisted_route(&mut self, by: Time) {
        if let Some(Loss { began, ended }) = self.unlisted_route.take() {
            self.note(began, ended.min(by));
        }
    }

    pub fn renewals(&self, flow: usize) -> impl Iterator<Item = (Time, usize)> {
        self.renewals.get(&flow).into_iter().flatten().copied()
    }
}

impl Checker {
    /// A host has sent a packet, and its router has kept to the hold time.
    pub fn sent(&mut self, now: Time, &Sent { flow, from, .. }: &Sent) {
        if !flow.tcp && (from == CLIENT || flow.class() != Class::Query) {
            self.silences.losses.renewals.entry(flow.number).or_default().push((now, from));
        }
    }

    /// The router may take its hold time to use a switch. The one that has been ready for longest has been so `for_long`.
    pub fn follow_router(&mut self, now: Time, for_long: Option<Duration>) {
        let (takes, losses) = (self.silences.router_leaves_within, &mut self.silences.losses);
        if for_long.is_none_or(|it| it <= takes) {
            losses.unrouted.get_or_insert(now);
        } else if let Some(began) = losses.unrouted.take() {
            losses.note(began, now);
        }
    }

    /// A switch or its host has dropped a packet, which may have been of any flow.
    pub fn dropped(&mut self, now: Time) {
        let (silent_since, lease) = (self.silences.unheard_since(now), self.setup.config.timing.lease);
        // In format 9 it tells of that by holding the watermark: for a lease, or for as long again as it was stalled.
        let held_for = match now < self.silences.unreported_until {
            true => (now - silent_since).min(self.silences.router_leaves_within).max(lease) * 5 / 4,
            false => Duration::ZERO,
        };
        self.silences
            .losses
            .note(Time::ZERO + (silent_since - Time::ZERO).saturating_sub(lease), now + held_for);
    }

    /// When the router must have left the last switch that has gone, and taken up one that is back.
    pub fn losses_end(&self, now: Time) -> Time {
        self.silences
            .losses
            .all(now + self.silences.router_leaves_within)
            .map(|it| it.ended)
            .fold(self.silences.forgotten_ones_left_at(), Time::max)
    }

    /// A switch that has had SIGTERM will stop before the router must have left it.
    pub(super) fn stops_early(&mut self, now: Time, after: Duration) {
        if after < self.setup.config.timing.router_leaves_within() {
            self.silences.losses.note(now, now + self.silences.router_leaves_within);
        }
    }
}
