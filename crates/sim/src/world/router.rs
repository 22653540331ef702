//! A router that checks the switches' health, and leaves one that fails within `timing.router_hold_time`.
//!
//! Only the seeds of [`Wider::SilentSwitches`] and of [outages](crate::outages) have it. In the others the hosts go on sending to a switch that has failed,
//! so that every fault meets traffic, and no fault outlasts the hold time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::{NodeId, SwitchId, Time};

use super::World;
use super::streams::Stream;
use crate::Wider;
use crate::traffic::Sent;
use crate::transcript::Detail;

#[derive(Default)]
pub struct Router {
    /// By their own last word.
    ready: BTreeSet<SwitchId>,
    /// Since when each has failed its health check, and when the router leaves it.
    failing: BTreeMap<SwitchId, (Time, Time)>,
    /// No router has had a route to any other.
    ever_ready: BTreeSet<SwitchId>,
    /// When each last got a packet while it was ready.
    used_at: BTreeMap<SwitchId, Time>,
    /// Since when each has passed its health check without a break, unless it has been a route from the tier's start.
    passing_since: BTreeMap<SwitchId, Option<Time>>,
    first_ready_at: Option<Time>,
}

impl Router {
    /// For how long the one of these switches has been ready that has been so for longest.
    fn ready_for(&mut self, now: Time, ready: &[SwitchId]) -> Option<Duration> {
        // This runs at every event, and they seldom change.
        if !self.passing_since.keys().eq(ready) {
            self.passing_since.retain(|id, _| ready.contains(id));
            for &id in ready {
                let is_first = now - *self.first_ready_at.get_or_insert(now) < crate::ms(100);
                self.passing_since.entry(id).or_insert((!is_first).then_some(now));
            }
        }
        self.passing_since.values().map(|since| since.map_or(Duration::MAX, |it| now - it)).max()
    }

    pub fn note_readiness(&mut self, id: SwitchId, is_ready: bool) {
        self.ever_ready.extend(is_ready.then_some(id));
        _ = if is_ready { self.ready.insert(id) } else { self.ready.remove(&id) };
    }
}

impl World {
    pub fn is_ready(&self, id: SwitchId) -> bool {
        let node = &self.nodes[self.position(NodeId::Switch(id))];
        node.process.is_some() && !node.frozen && self.router.ready.contains(&id)
    }

    fn has_router(&self) -> bool {
        self.setup.has(Wider::SilentSwitches) || self.setup.outages
    }

    pub(super) fn check_health(&mut self) {
        let ready = Vec::from_iter(self.router.ready.iter().copied().filter(|&id| self.is_ready(id)));
        let ready_for = self.router.ready_for(self.now, &ready);
        self.checker.follow_router(self.now, ready_for);
        if !self.has_router() {
            return;
        }
        let hold_time = self.setup.config.timing.router_hold_time;
        for id in self.setup.switches() {
            if self.is_ready(id) {
                self.router.failing.remove(&id);
                continue;
            }
            let at = self.position(NodeId::Switch(id));
            let (now, dice) = (self.now, self.dice.of(Stream::Router(at)));
            let mut delay = || if dice.percent(70) { hold_time } else { dice.up_to(hold_time) };
            let &mut (since, _) = self.router.failing.entry(id).or_insert_with(|| (now, now + delay()));
            self.checker.switch_fails_health_check(now, id, now - since);
        }
    }

    /// Sends a packet elsewhere if the router has left its switch. With no switch left, it is dropped.
    pub(super) fn route(&mut self, sent: Sent) -> Option<Sent> {
        let routed = self.next_switch(sent);
        if let Some(Sent { switch, .. }) = routed.filter(|it| self.is_ready(it.switch)) {
            self.router.used_at.insert(switch, self.now);
        }
        let hold_time = self.setup.config.timing.router_hold_time * 9 / 10;
        let keeps_to_hold_time = self.has_router()
            && routed.is_none_or(|it| self.router.ever_ready.contains(&it.switch))
            || self.router.used_at.get(&sent.switch).is_some_and(|&at| self.now - at < hold_time);
        if keeps_to_hold_time {
            self.say(
                Detail::Packets,
                format_args!("a host sends {sent:?}, by way of {:?}", routed.map(|it| it.switch)),
            );
            self.checker.sent(self.now, &sent);
        }
        routed
    }

    fn next_switch(&self, sent: Sent) -> Option<Sent> {
        let is_routed =
            |id: &SwitchId| self.router.failing.get(id).is_none_or(|&(_, leaves_at)| self.now < leaves_at);
        if is_routed(&sent.switch) {
            return Some(sent);
        }
        let routed = Vec::from_iter(self.setup.switches().filter(is_routed));
        Some(Sent { switch: routed[sent.flow.number.checked_rem(routed.len())?], ..sent })
    }
}
