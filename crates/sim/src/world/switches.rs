//! The supervisor of the switches, and the router in front of them.

use std::time::Duration;

use ferry_wire::{NodeId, SwitchId, Time};

use super::node::Role;
use super::{Happening, World};
use crate::ms;
use crate::transcript::Detail;

/// The longest drain timeout that an operator sets, however slow the router is.
pub const DRAIN_TIMEOUT: Duration = ms(2000);
/// Otherwise it is so much longer than the router takes.
const DRAIN_MARGIN: Duration = ms(200);

/// What becomes of a switch that has had SIGTERM.
#[derive(Clone, Copy, Debug)]
pub struct Stop {
    /// How long the router takes to send its traffic elsewhere. It never leaves the last switch.
    pub routed_around_after: Duration,
    /// From its exit. Without this it is idle until it is added again.
    pub restart_after: Option<Duration>,
}

impl World {
    /// Starts an idle switch.
    pub fn add_switch(&mut self, id: SwitchId) {
        self.say(Detail::Causes, format_args!("switch {id} is added"));
        assert!(self.idle_switches.remove(&id), "it runs already");
        let at = self.position(NodeId::Switch(id));
        self.nodes[at].due = self.now;
    }

    /// Does nothing to a switch that is down.
    pub fn terminate_switch(&mut self, id: SwitchId, stop: Stop) {
        self.terminate_switch_within(
            id,
            stop,
            Some(DRAIN_TIMEOUT.min(stop.routed_around_after + DRAIN_MARGIN)),
        );
    }

    /// The same with this drain timeout, or with the default.
    pub fn terminate_switch_within(&mut self, id: SwitchId, stop: Stop, timeout: Option<Duration>) {
        self.say(Detail::Causes, format_args!("SIGTERM to switch {id}: {stop:?}, {timeout:?}"));
        let at = self.position(NodeId::Switch(id));
        if let Some(process) = &mut self.nodes[at].process
            && let Role::Switch(switch) = &mut process.role
        {
            let reading = process.clock.read(self.now);
            switch.leave(reading, timeout);
            let drains_for = timeout.unwrap_or(self.setup.config.timing.router_leaves_within());
            let exits_by = process.clock.when(reading + drains_for + self.setup.config.timing.lease * 5);
            self.checker.switch_terminated(self.now, id, drains_for);
            self.stopping_switches.entry(id).or_insert((stop, exits_by));
            self.schedule(self.now + stop.routed_around_after, Happening::RouteAround(id));
        }
    }

    /// One of its host's links goes down or comes up. That cuts it off from no other node.
    pub fn set_link(&mut self, id: SwitchId, is_up: bool) {
        self.say(Detail::Causes, format_args!("a link of switch {id} is up: {is_up}"));
        let at = self.position(NodeId::Switch(id));
        if let Some(process) = &mut self.nodes[at].process
            && let Role::Switch(switch) = &mut process.role
        {
            switch.handle_links(process.clock.read(self.now), true, !is_up);
        }
    }

    pub fn stays_for_its_vote(&self, id: SwitchId) -> bool {
        let process = self.nodes[self.position(NodeId::Switch(id))].process.as_ref();
        process.is_some_and(|it| matches!(&it.role, Role::Switch(switch) if switch.stays_for_its_vote()))
    }

    pub(super) fn route_to(&mut self, id: SwitchId) {
        if !self.traffic.switches.contains(&id) {
            self.traffic.switches.retain(|id| !self.idle_switches.contains(id));
            self.traffic.switches.push(id);
        }
    }

    pub(super) fn route_around(&mut self, id: SwitchId) {
        let is_unready = self.stopping_switches.contains_key(&id) || self.idle_switches.contains(&id);
        if is_unready && self.traffic.switches.len() > 1 {
            self.traffic.switches.retain(|&other| other != id);
        }
    }

    /// Ends the process of a switch that has left.
    pub(super) fn reap_switch(&mut self, at: usize) {
        let node = &self.nodes[at];
        let (NodeId::Switch(id), Some(process)) = (node.id, &node.process) else { return };
        if !matches!(&process.role, Role::Switch(switch) if switch.has_left()) {
            return;
        }
        let (Stop { restart_after, .. }, _) = self.stopping_switches.remove(&id).expect("it had SIGTERM");
        self.checker.switch_exits(self.now, id, &self.nodes);
        let node = &mut self.nodes[at];
        (node.process, node.due) = (None, restart_after.map_or(Time::NEVER, |after| self.now + after));
        self.drop_unsynced_writes(at);
        self.idle_switches.extend(restart_after.is_none().then_some(id));
        self.say(Detail::Steps, format_args!("switch {id} exits"));
    }

    pub(super) fn leave_idle_switches_off(&mut self) {
        for &id in &self.idle_switches {
            let at = self.position(NodeId::Switch(id));
            self.nodes[at].due = Time::NEVER;
        }
    }
}
