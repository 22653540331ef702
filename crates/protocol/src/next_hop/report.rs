//! What a worker tells the coordinators about its next hops.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::format::FORMAT_10;
use ferry_wire::message::{MAX_SILENT_NEXT_HOPS, News, NextHopSilence};
use ferry_wire::{Network, Time};

use super::hop::{Hop, SIDES};
use super::{NextHops, PATHS_PER_HOP};
use crate::membership::Membership;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// A change is reported at once. But a report looks at every next hop, so for each of them it puts off the next by this much.
const REST_EACH: Duration = Duration::from_micros(10);
/// A link is reported to be full for this long after it has dropped a packet. TCP may take seconds to fill it again.
const FULL_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Report {
    pub due_at: Time,
    /// None until the first report.
    rests_until: Option<Time>,
    /// The next hops before this index are known to be alive or silent.
    known: usize,
    /// When each next hop's link last dropped a packet, if that was lately.
    full_at: BTreeMap<SocketAddr, Time>,
}

impl Report {
    pub fn configure(&mut self) {
        self.known = 0;
    }
}

impl NextHops {
    /// Takes the position of each next hop with each network that it leads to.
    pub(super) fn configure_sides(&mut self, uses: &[(usize, Network)]) {
        self.hops.iter_mut().for_each(|hop| hop.sides = Default::default());
        for &(position, network) in uses {
            let side = if network.named_tenant().is_some() { SIDES - 1 } else { network.side() as usize };
            self.hops[position / PATHS_PER_HOP].sides[side] = true;
        }
    }

    pub fn note_full(&mut self, now: Time, via: SocketAddr) {
        if self.report.full_at.insert(via, now).is_none() {
            self.report.due_at = now;
        }
    }

    /// Whether the link to this next hop has lately dropped a packet.
    pub fn is_full(&self, via: SocketAddr) -> bool {
        self.report.full_at.contains_key(&via)
    }

    /// Reports if it is time to, and returns when it next is.
    pub(super) fn poll_report(&mut self, now: Time, membership: &mut Membership) -> Time {
        let report = &mut self.report;
        // A new worker gets no slots until its first report, which waits until it knows of every next hop.
        if report.rests_until.is_none() {
            report.known += self.hops[report.known..].iter().take_while(|hop| hop.is_known()).count();
            if report.known < self.hops.len() {
                return Time::NEVER;
            }
        }
        let due_at = report.due_at.max(report.rests_until.unwrap_or(Time::ZERO));
        if now < due_at {
            return due_at;
        }
        (report.due_at, report.rests_until) =
            (now + REPORT_EVERY, Some(now + REST_EACH * self.hops.len() as u32));
        report.full_at.retain(|_, at| now - *at < FULL_FOR);
        let (silent, sparing) =
            (self.first_that(Hop::is_silent), self.first_that(|hop| hop.paths[0].is_sparing()));
        let history = |hop: &Hop| NextHopSilence {
            has_lasted: now - hop.liveness_changed_at,
            answered_ago: hop.answered_freely_at.map(|at| now - at),
        };
        let (mut silences, mut answering) = Default::default();
        if membership.table().format >= FORMAT_10 {
            silences = silent.iter().filter_map(|&via| self.hop(via)).map(history).collect();
            if sparing.len() == MAX_SILENT_NEXT_HOPS {
                answering = self.best_of_each_side();
            }
        }
        membership.tell_coordinators(News::NextHops {
            silences,
            answering,
            silent,
            sparing,
            full: self.report.full_at.keys().copied().take(MAX_SILENT_NEXT_HOPS).collect(),
            late: self.first_that(Hop::is_late),
        });
        self.report.due_at
    }

    /// A full list cannot show that a side still has a next hop that answers.
    fn best_of_each_side(&self) -> Vec<(SocketAddr, bool)> {
        let best = |side: usize| {
            let answering =
                self.hops.iter().filter(|hop| hop.sides[side] && hop.is_known() && !hop.is_silent());
            answering.map(|hop| (hop.via, !hop.paths[0].is_sparing())).max_by_key(|&(_, can_spare)| can_spare)
        };
        (0..SIDES).filter_map(best).collect()
    }

    fn first_that(&self, is_named: impl Fn(&Hop) -> bool) -> Vec<SocketAddr> {
        let in_order = self.positions.values().map(|first| &self.hops[first / PATHS_PER_HOP]);
        in_order.filter(|hop| is_named(hop)).map(|hop| hop.via).take(MAX_SILENT_NEXT_HOPS).collect()
    }
}
