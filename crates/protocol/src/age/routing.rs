//! Which switches the router must have left, as far as a worker can tell.
//!
//! The router leaves a switch that is silent or not ready within its hold time. A switch that is cut off from this worker
//! alone [becomes unready](crate::readiness), so silence here is as good as silence everywhere. Three things start the time
//! afresh: the switch says that it is ready, [another node says so](crate::readiness::gossip), or this worker hears no switch at all.
//!
//! A partition is the exception. The leader can lease workers on one side of it while most voters lease those on the other,
//! and the switches of both sides then stay ready. So the time does not run while some slot's owner is missing and may hold a lease.

use std::time::Duration;

use ferry_wire::{SwitchId, Time};

use super::clocks::FASTEST;
use crate::timing::Timing;

/// A switch that the router had left is waited for again once a partition has seemed possible for this long. A leader that
/// dies together with an instance is replaced sooner.
const PARTITION_LEASES: u32 = 2;

#[derive(Default)]
pub struct Routing {
    /// By [`position`]. The switch `None` stands for any that has joined without this worker's knowing.
    routes: Vec<Option<Route>>,
    /// Since when every renewal has left a partition possible.
    partitioned_since: Option<Time>,
}

fn position(switch: Option<SwitchId>) -> usize {
    switch.map_or(0, |id| id.index() + 1)
}

#[derive(Clone, Copy)]
struct Route {
    /// The switch may have been ready as late as this.
    ready_at: Time,
    /// Once the hold time has passed since then, when it did.
    left_by: Option<Time>,
    /// While `ready_at` is only when this worker first knew of the switch: for how long before that it had not been ready.
    /// That may be longer than this host has been up.
    unready_before: Option<Duration>,
}

impl Route {
    fn unready_for(&self, now: Time) -> Duration {
        (now - self.ready_at).saturating_add(self.unready_before.unwrap_or_default())
    }
}

impl Routing {
    /// The router may still be sending to this switch. Returns whether it had been taken to have left.
    pub fn note_ready(&mut self, now: Time, switch: SwitchId) -> bool {
        self.routes.get_mut(position(Some(switch))).and_then(Option::as_mut).is_some_and(|route| {
            (route.ready_at, route.unready_before) = (now, None);
            route.left_by.take().is_some()
        })
    }

    /// Takes what one switch's renewal says about a partition. A whole round of them must agree.
    pub fn note_partition(&mut self, now: Time, is_possible: bool, timing: &Timing) {
        self.partitioned_since = is_possible.then(|| self.partitioned_since.unwrap_or(now));
        let lasted = now - self.partitioned_since.unwrap_or(now);
        if lasted > timing.lease_round() {
            let restarts = |it: &&mut Route| it.left_by.is_none() || lasted > timing.lease * PARTITION_LEASES;
            for route in self.routes.iter_mut().flatten().filter(restarts) {
                *route = Route { ready_at: now, left_by: None, unready_before: None };
            }
        }
    }

    /// The switches that have not been ready for over `least`, and for how long. A move's offer has these.
    pub fn unready(&self, now: Time, least: Duration) -> Vec<(SwitchId, Duration)> {
        let routes = self.routes.iter().skip(1).zip(0..=u16::MAX);
        let spans = routes.filter_map(|(route, id)| Some((SwitchId(id), route.as_ref()?.unready_for(now))));
        spans.filter(|&(_, span)| span > least).collect()
    }

    /// Takes a source's word for the time before this worker knew of a switch, unless it has since had cause to wait itself.
    pub fn note_unready_elsewhere(&mut self, now: Time, unready: &[(SwitchId, Duration)]) {
        for &(switch, span) in unready {
            if let Some(Some(route)) = self.routes.get_mut(position(Some(switch)))
                && let Some(before) = &mut route.unready_before
            {
                *before = span.div_f64(FASTEST).saturating_sub(now - route.ready_at).max(*before);
            }
        }
    }

    /// None while the router may still send to it.
    pub fn left_by(&self, switch: Option<SwitchId>) -> Option<Time> {
        self.routes.get(position(switch))?.as_ref()?.left_by
    }

    /// When the router leaves it, unless it is ready again.
    pub fn leaves_by(&self, now: Time, switch: SwitchId, timing: &Timing) -> Time {
        let route = self.routes.get(position(Some(switch))).copied().flatten();
        let unready_for = route.map_or(Duration::ZERO, |it| it.unready_for(now));
        route
            .and_then(|it| it.left_by)
            .unwrap_or(now + timing.router_leaves_within.saturating_sub(unready_for))
    }

    /// For how long the router has surely sent it nothing. None while it may still.
    pub fn unrouted_for(&self, now: Time, switch: Option<SwitchId>, timing: &Timing) -> Option<Duration> {
        self.routes.get(position(switch))?.as_ref()?.unready_for(now).checked_sub(timing.router_leaves_within)
    }

    /// Forgets the switches that are no longer listed.
    pub fn retain(&mut self, is_listed: impl Fn(SwitchId) -> bool) {
        for (route, id) in self.routes.iter_mut().skip(1).zip(0..=u16::MAX) {
            route.take_if(|_| !is_listed(SwitchId(id)));
        }
    }

    /// Takes a switch's watermark, and whether this worker has lately heard no switch. A switch that is new to this worker
    /// may have been ready until now.
    pub fn review(
        &mut self,
        now: Time,
        switch: Option<SwitchId>,
        watermark: Time,
        is_deaf: bool,
        timing: &Timing,
    ) {
        self.routes.resize(self.routes.len().max(position(switch) + 1), None);
        let route = self.routes[position(switch)].get_or_insert(Route {
            ready_at: now,
            left_by: None,
            unready_before: Some(Duration::ZERO),
        });
        let is_unknown = is_deaf && route.left_by.is_none();
        route.unready_before.take_if(|_| is_unknown || watermark > Time::ZERO);
        route.ready_at = if is_unknown { now } else { route.ready_at.max(watermark) };
        let wait = timing.router_leaves_within.saturating_sub(route.unready_before.unwrap_or_default());
        route.left_by = Some(route.ready_at + wait).filter(|&at| at <= now);
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::table::RoutingTable;

    use super::*;

    /// Its host has been up for a second.
    #[test]
    fn a_new_worker_knows_that_the_router_has_left_a_switch_that_died_long_ago() {
        let timing = Timing::new(&RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let (now, switch) = (Time::ZERO + Duration::from_secs(1), SwitchId(0));
        let has_left = [false, true].map(|is_said_to_be_ready| {
            let mut routing = Routing::default();
            routing.review(now, Some(switch), Time::ZERO, false, &timing);
            if is_said_to_be_ready {
                routing.note_ready(now, switch);
            }
            routing.note_unready_elsewhere(now, &[(switch, Duration::from_hours(1))]);
            routing.review(now, Some(switch), Time::ZERO, false, &timing);
            let unrouted_for = routing.unrouted_for(now, Some(switch), &timing);
            (routing.left_by(Some(switch)).is_some(), unrouted_for > Some(Duration::from_mins(50)))
        });
        assert_eq!(has_left, [(true, true), (false, false)]);
    }
}
