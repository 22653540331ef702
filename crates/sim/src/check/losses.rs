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
    /// While the router may have no route: since when, and since when some switch has been ready again.
    unrouted: Option<(Time, Option<Time>)>,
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
        self.spans.iter().copied().chain(self.unrouted.map(|(began, _)| Loss { began, ended: now }))
    }

    pub fn renewals(&self, flow: usize) -> impl Iterator<Item = (Time, usize)> {
        self.renewals.get(&flow).into_iter().flatten().copied()
    }

    fn router_returns(&mut self, now: Time) {
        if let Some((began, _)) = self.unrouted.take() {
            self.note(began, now);
        }
    }
}

impl Checker {
    /// A host has sent a packet, and its router has kept to the hold time.
    pub fn sent(&mut self, now: Time, &Sent { flow, from, .. }: &Sent) {
        if !flow.tcp && (from == CLIENT || flow.class() != Class::Query) {
            self.silences.losses.renewals.entry(flow.number).or_default().push((now, from));
        }
    }

    /// The router may take its hold time to use a switch again, unless a packet shows that it has.
    pub fn follow_router(&mut self, now: Time, has_ready_switch: bool) {
        let (takes, losses) = (self.silences.router_leaves_within, &mut self.silences.losses);
        match (&mut losses.unrouted, has_ready_switch) {
            (Some((began, _)), true) if *began == Time::ZERO => losses.router_returns(now),
            (Some((_, ready_at)), true) => {
                if now - *ready_at.get_or_insert(now) > takes {
                    losses.router_returns(now);
                }
            }
            (None, true) => {}
            (unrouted, false) => *unrouted = Some((unrouted.map_or(now, |it| it.0), None)),
        }
    }

    pub fn lists(&self, switch: ferry_wire::SwitchId) -> bool {
        self.cluster.table.switch(switch).is_some()
    }

    /// A packet goes to a switch that is ready.
    pub fn routed(&mut self, arrived_at: Time) {
        let losses = &mut self.silences.losses;
        if losses.unrouted.is_some_and(|(_, ready_at)| ready_at.is_some_and(|at| at < arrived_at)) {
            losses.router_returns(arrived_at);
        }
    }

    /// A switch or its host has dropped a packet, which may have been of any flow.
    pub fn dropped(&mut self, now: Time) {
        let began = self.silences.unheard_since(now);
        self.silences
            .losses
            .note(Time::ZERO + (began - Time::ZERO).saturating_sub(self.setup.config.timing.lease), now);
    }

    /// When the router must have left the last switch that has gone.
    pub fn losses_end(&self) -> Time {
        self.silences
            .losses
            .spans
            .iter()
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
