//! A router that checks the switches' health, and leaves one that fails within `timing.router_hold_time`.
//!
//! Only the seeds of [`Wider::SilentSwitches`] have it. In the others the hosts go on sending to a switch that has failed,
//! so that every fault meets traffic, and no fault outlasts the hold time.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::{NodeId, SwitchId, Time};

use super::World;
use super::streams::Stream;
use crate::Wider;
use crate::traffic::Sent;

#[derive(Default)]
pub struct Router {
    /// By their own last word.
    ready: BTreeSet<SwitchId>,
    /// Since when each has failed its health check, and when the router leaves it.
    failing: BTreeMap<SwitchId, (Time, Time)>,
}

impl Router {
    pub fn note_readiness(&mut self, id: SwitchId, is_ready: bool) {
        _ = if is_ready { self.ready.insert(id) } else { self.ready.remove(&id) };
    }
}

impl World {
    pub fn is_ready(&self, id: SwitchId) -> bool {
        let node = &self.nodes[self.position(NodeId::Switch(id))];
        node.process.is_some() && !node.frozen && self.router.ready.contains(&id)
    }

    pub(super) fn check_health(&mut self) {
        if !self.setup.has(Wider::SilentSwitches) {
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
    pub(super) fn route(&self, sent: Sent) -> Option<Sent> {
        let is_routed =
            |id: &SwitchId| self.router.failing.get(id).is_none_or(|&(_, leaves_at)| self.now < leaves_at);
        if is_routed(&sent.switch) {
            return Some(sent);
        }
        let routed = Vec::from_iter(self.setup.switches().filter(is_routed));
        Some(Sent { switch: routed[sent.flow.number.checked_rem(routed.len())?], ..sent })
    }
}
